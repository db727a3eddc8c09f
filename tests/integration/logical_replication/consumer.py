"""A pgoutput consumer on the replication client of psycopg2."""

import io
import select
import time

import psycopg2
from psycopg2.extras import LogicalReplicationConnection

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, amount int);
    SELECT create_distributed_table('items', 'id');
    INSERT INTO items VALUES (1, 10), (2, 20);
    CREATE PUBLICATION changes FOR ALL TABLES"""


def fetch_slot_column(session, column):
    return session.fetch_value(
        f"SELECT {column} FROM pg_replication_slots WHERE database = current_database()"
    )


def format_lsn(lsn):
    return "%X/%X" % divmod(lsn, 1 << 32)


def read_integer(stream, size):
    return int.from_bytes(stream.read(size), "big")


def read_string(stream):
    return b"".join(iter(lambda: stream.read(1), b"\0")).decode()


def read_tuple(stream):
    return tuple(
        stream.read(read_integer(stream, 4)).decode() if stream.read(1) == b"t" else None
        for _ in range(read_integer(stream, 2))
    )


class Consumer:
    """Reads the publication "changes" from a slot that has the name of the database."""

    def __init__(self, server, coordinator_index=0, **options):
        parameters = server.get_connection_parameters(coordinator_index) | options
        parameters["dsn"] = parameters.pop("conninfo", None)
        self.connection = psycopg2.connect(
            connection_factory=LogicalReplicationConnection, **parameters
        )
        self.cursor = self.connection.cursor()
        self.slot_name = server.database_name
        self.table_names = {}
        self.column_names = {}
        self.type_names = []
        # The table name of each Relation message.
        self.described_names = []
        self.end_lsn = 0

    def create_slot(self):
        """Returns the name of the exported snapshot."""
        self.cursor.create_replication_slot(self.slot_name, output_plugin="pgoutput")
        return self.cursor.fetchone()[2]

    def start_stream(self, start_lsn=0, publication_name="changes"):
        options = {"proto_version": "1", "publication_names": publication_name}
        self.cursor.start_replication(
            self.slot_name, start_lsn=start_lsn, options=options, status_interval=1
        )

    def confirm_transactions(self):
        self.cursor.send_feedback(flush_lsn=self.end_lsn, force=True)

    def read_message(self):
        deadline = time.monotonic() + 60
        while not (message := self.cursor.read_message()):
            assert time.monotonic() < deadline, "no message has arrived in 60 s"
            select.select([self.cursor], [], [], 0.1)
        return message

    def read_relation(self, relation_oid, stream):
        _, self.table_names[relation_oid] = read_string(stream), read_string(stream)
        self.described_names.append(self.table_names[relation_oid])
        stream.read(1)
        self.column_names[relation_oid] = []
        for _ in range(read_integer(stream, 2)):
            _, name, _ = stream.read(1), read_string(stream), stream.read(8)
            self.column_names[relation_oid].append(name)

    def decode_row(self, relation_oid, values):
        return values

    def read_transaction(self):
        """Returns a tuple of the message type, the table name and the rows for each change."""
        changes = []
        while (message := self.read_message()).payload[:1] != b"C":
            stream = io.BytesIO(message.payload)
            message_type, number = stream.read(1).decode(), read_integer(stream, 4)
            if message_type == "R":
                self.read_relation(number, stream)
            elif message_type == "Y":
                self.type_names.append(tuple(stream.read().decode().split("\0")[:2]))
            elif message_type == "T":
                stream.read(1)
                changes += [("T", self.table_names[read_integer(stream, 4)]) for _ in range(number)]
            elif message_type in "IUD":
                rows = [self.decode_row(number, read_tuple(stream))
                        for _ in iter(lambda: stream.read(1), b"")]
                changes.append((message_type, self.table_names[number], *rows))
        self.end_lsn = message.data_start
        return changes

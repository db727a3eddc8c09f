"""A copy of tables that is built from a slot's snapshot and stream."""

import itertools
import time
from collections import Counter, defaultdict

import psycopg2

from harness.promises import check_promise
from integration.logical_replication.consumer import Consumer


def read_rows(connection, table_name):
    with connection.cursor().copy(f"COPY {table_name} TO STDOUT") as copy:
        return Counter(copy.rows())


class Mirror:
    """The tables must have REPLICA IDENTITY FULL. An insertion into `markers` ends a read."""

    def __init__(self, server, table_names):
        self.server = server
        self.consumer = Consumer(server)
        snapshot_name = self.consumer.create_slot()
        with server.open_connection() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
            tables = {name: read_rows(connection, name) for name in table_names}
        self.tables = defaultdict(Counter, tables)
        self.end_lsn = 0
        self.transaction_count = 0
        self.consumer.start_stream()

    def read_transaction(self):
        """After a failure, resumes at `end_lsn` on either of the first two coordinators."""
        deadline = time.monotonic() + 120
        for attempt in itertools.count():
            try:
                if attempt > 0:
                    self.consumer = Consumer(self.server, attempt % 2)
                    self.consumer.start_stream(self.end_lsn)
                self.consumer.cursor.send_feedback(flush_lsn=self.end_lsn)
                return self.consumer.read_transaction()
            except psycopg2.Error as error:
                is_transient = error.pgcode in (None, "08007", "40001", "55006", "57P01")
                if not is_transient or time.monotonic() > deadline:
                    raise
                self.consumer.connection.close()
                time.sleep(0.2)

    def apply_until_marker(self, check_tables=lambda tables: None):
        while not self.tables.pop("markers", None):
            for message_type, table_name, *rows in self.read_transaction():
                table = self.tables[table_name]
                if message_type == "T":
                    table.clear()
                if message_type in "UD":
                    row_count = table.pop(rows[0], 0)
                    check_promise(row_count > 0, f"{table_name} lacks the old row {rows[0]}")
                    table.update([rows[0]] * (row_count - 1))
                if message_type in "UI":
                    table[rows[-1]] += 1
            check_promise(self.consumer.end_lsn > self.end_lsn, "the LSN has not increased")
            self.end_lsn = self.consumer.end_lsn
            self.transaction_count += 1
            check_tables(self.tables)

    def check_table(self, connection, table_name):
        expected_rows, rows = read_rows(connection, table_name), self.tables[table_name]
        missing_rows, extra_rows = list(expected_rows - rows), list(rows - expected_rows)
        check_promise(
            rows == expected_rows,
            f"{table_name} lacks {len(missing_rows)} rows such as {missing_rows[:2]}, "
            f"and has {len(extra_rows)} extra rows such as {extra_rows[:2]}",
        )

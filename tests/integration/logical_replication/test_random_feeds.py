"""Slots on Tessera and on PostgreSQL send the same net effect for each seeded transaction."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

import psycopg
import pytest

from harness.postgres_database import PostgresDatabase
from harness.postgres_server import run_postgres_server
from harness.promises import check_equal
from harness.seeds import list_seeds
from harness.session import Session
from integration.logical_replication.consumer import Consumer
from integration.logical_replication.feed_workload import (
    KEY_COLUMN_NAMES, TABLE_NAMES, FeedWorkload,
)

TRANSACTION_COUNT = 25
MARKER_SCHEMA = """CREATE TABLE markers (id int); CREATE PUBLICATION markers FOR TABLE markers;
                   CREATE UNLOGGED TABLE attempts (id int)"""
PUBLISHED_TABLES_QUERY = """
    SELECT pubname, tablename, attnames::text, rowfilter FROM pg_publication_tables
    ORDER BY pubname, tablename"""


@dataclass
class NetEffect:
    """What one transaction sends under one table name, after its last truncation."""

    is_truncated: bool = False
    # By identity, the number of new rows minus that of old rows.
    row_counts: Counter = field(default_factory=Counter)
    # By identity, the new row of the last change, unless that is a deletion.
    last_rows: dict = field(default_factory=dict)


class EffectConsumer(Consumer):
    def decode_row(self, relation_oid, values):
        return tuple(zip(self.column_names[relation_oid], values))

    def read_effects(self, has_full_identity):
        """Returns the NetEffect of the next transaction for each table name."""
        effects = defaultdict(NetEffect)
        for action, name, *rows in self.read_transaction():
            if action == "T":
                effects[name] = NetEffect(is_truncated=True)
                continue
            is_keyed = not has_full_identity and name in (*TABLE_NAMES, "renamed")
            keys = [tuple(item for item in row if not is_keyed or item[0] in KEY_COLUMN_NAMES)
                    for row in rows]
            if action in "UD":
                effects[name].row_counts[keys[0]] -= 1
                effects[name].last_rows.pop(keys[0], None)
            if action in "UI":
                effects[name].row_counts[keys[-1]] += 1
                if is_keyed:
                    effects[name].last_rows[keys[-1]] = rows[-1]
        return effects


@pytest.fixture(scope="module", name="logical_postgres")
def start_logical_postgres():
    with run_postgres_server(wal_level="logical") as server:
        yield server


@pytest.fixture(name="oracle")
def create_postgres_database(logical_postgres):
    oracle = PostgresDatabase(logical_postgres.uri)
    oracle.start_server()
    yield oracle
    oracle.admin.run_query("""SELECT pg_terminate_backend(active_pid, 60000)
                              FROM pg_replication_slots""")
    oracle.stop_server()


def execute_statement(session, statement):
    """In COPY, the rows follow the semicolon and are separated by spaces."""
    if not statement.startswith("COPY"):
        session.run_query(statement)
        return
    command, rows = statement.split("; ")
    with session.connection.cursor().copy(command) as copy:
        copy.write(rows.replace(" ", "\n"))


def try_statement(session, statement, keeps_effect=True):
    """Runs `statement` in a savepoint, and returns whether it has succeeded."""
    # PostgreSQL can omit a TRUNCATE from a subtransaction that has not written anything.
    session.run_query("SAVEPOINT attempt; INSERT INTO attempts DEFAULT VALUES")
    try:
        execute_statement(session, statement)
    except psycopg.Error:
        session.run_query("ROLLBACK TO attempt")
        return False
    session.run_query("RELEASE attempt" if keeps_effect else "ROLLBACK TO attempt")
    return True


def run_statement(session, oracle_session, statement):
    """A statement that PostgreSQL refuses is rolled back on both servers."""
    print(f"{' '.join(statement.split())};")
    if statement.endswith(" step"):
        for target in (session, oracle_session):
            target.run_query(statement)
    elif "distribute" in statement:
        try_statement(session, statement)
    elif try_statement(oracle_session, statement):
        execute_statement(session, statement)
    else:
        print("-- refused")
        try_statement(session, statement, keeps_effect=False)


def compare_effects(effects, expected_effects, transaction_index):
    for name in sorted({*effects, *expected_effects}):
        effect, expected = effects[name], expected_effects[name]
        effect.row_counts.subtract(expected.row_counts)
        differences = [item for item in effect.row_counts.items() if item[1] != 0]
        differences += expected.last_rows.items() - effect.last_rows.items()
        label = f"transaction {transaction_index} of {name}"
        check_equal((label, effect.is_truncated, differences), (label, expected.is_truncated, []))


@pytest.mark.parametrize("seed", list_seeds(4))
def test_feed_equals_that_of_postgres(database, oracle, seed):
    """FEED-1: with partitions, subsets, triggers, savepoints and DDL in the same transactions."""
    workload = FeedWorkload(seed)
    database.session_type = oracle.session_type = Session
    sessions = [server.open_session() for server in (database, oracle)]
    for statement in [*workload.generate_schema(), MARKER_SCHEMA]:
        print(f"{' '.join(statement.split())};")
        for session in sessions:
            session.run_query(statement)
    consumers = [EffectConsumer(server) for server in (database, oracle)]
    for consumer in consumers:
        consumer.cursor.execute(f"""SELECT pg_create_logical_replication_slot(
            '{consumer.slot_name}', 'pgoutput', temporary => {seed % 2 == 0})""")
    first_index = workload.generator.choice([0, 0, 5])
    for index in range(TRANSACTION_COUNT):
        print(f"BEGIN; -- {index}")
        for session, consumer in zip(sessions, consumers):
            if index == first_index:
                consumer.cursor.execute(f"""SELECT pg_replication_slot_advance(
                    '{consumer.slot_name}', pg_current_wal_lsn())""")
            session.run_query(f"BEGIN; INSERT INTO markers VALUES ({index})")
        for statement in workload.generate_transaction():
            run_statement(*sessions, statement)
        for session in sessions:
            session.run_query("COMMIT")
    for consumer in consumers:
        consumer.start_stream(publication_name=",".join([*workload.publication_names, "markers"]))
    for index in range(first_index, TRANSACTION_COUNT):
        effects = [consumer.read_effects(workload.has_full_identity) for consumer in consumers]
        compare_effects(*effects, index)
    check_equal(*(session.run_query(PUBLISHED_TABLES_QUERY) for session in sessions))
    for name in TABLE_NAMES:
        query = f"SELECT id, year, month, amount, note FROM {name} ORDER BY 1, 2, 3, 4, 5"
        check_equal(*(session.try_query(query).rows for session in sessions))

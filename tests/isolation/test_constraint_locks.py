"""Behavior whose timing or victim differs from PostgreSQL's, which scenarios cannot compare."""

from collections.abc import Iterator
from contextlib import ExitStack

import psycopg
import pytest

from client_session import (
    CREATE_ITEMS, DISTRIBUTE_ITEMS, LOAD_ITEMS, RESULT_TIMEOUT_SECONDS, Session,
)
from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster

BEGIN_SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE"
UPDATE_ROW = "UPDATE items SET value = value + 1 WHERE owner = {} AND id = 1"
LOCK_STATEMENTS = {
    "session": "SELECT pg_advisory_lock({})",
    "transaction": "SELECT pg_advisory_xact_lock({})",
    "row": UPDATE_ROW,
}


@pytest.fixture
def sessions(shared_cluster: LocalCluster) -> Iterator[list[Session]]:
    with ExitStack() as cleanup:
        result = []
        for index in range(3):
            parameters = shared_cluster.get_connection_parameters(index % 2)
            result.append(Session(psycopg.connect(autocommit=True, **parameters)))
            cleanup.callback(result[-1].close_session)
        for statement in (CREATE_ITEMS, DISTRIBUTE_ITEMS, LOAD_ITEMS):
            result[0].connection.execute(statement)
        yield result


def run_cycle(sessions: list[Session], held: list[str], requested: list[str]) -> list[str | None]:
    """Returns the statuses of the requests, each of which waits for the other session."""
    for session, statement in zip(sessions, held):
        session.connection.execute("BEGIN")
        session.connection.execute(statement)
    futures = [
        session.start_statement(statement) for session, statement in zip(sessions, requested)
    ]
    wait_until(lambda: any(future.done() for future in futures))
    victim = sessions[[future.done() for future in futures].index(True)]
    # An error releases no session-level lock.
    victim.connection.execute("ROLLBACK")
    victim.connection.execute("SELECT pg_advisory_unlock_all()")
    return [future.result(RESULT_TIMEOUT_SECONDS).status for future in futures]


@pytest.mark.parametrize("first_kind", LOCK_STATEMENTS)
@pytest.mark.parametrize("second_kind", ["session", "transaction"])
def test_cycle_with_advisory_locks_has_one_victim(
    sessions: list[Session], first_kind: str, second_kind: str
) -> None:
    held = [LOCK_STATEMENTS[first_kind].format(1), LOCK_STATEMENTS[second_kind].format(2)]
    assert run_cycle(sessions, held, held[::-1]).count("40P01") == 1


@pytest.mark.parametrize("held", [
    "SELECT * FROM items WHERE owner = 1 FOR SHARE", "LOCK TABLE items IN SHARE MODE",
])
def test_cycle_of_upgrades_has_one_victim(sessions: list[Session], held: str) -> None:
    assert run_cycle(sessions, [held] * 2, [UPDATE_ROW.format(1)] * 2).count("40P01") == 1


def test_increments_conflict_only_with_share_locks(sessions: list[Session]) -> None:
    first, second, third = sessions
    first.connection.execute("ALTER TABLE items ALTER value SET (escrow = true)")
    lock_row = "SELECT value FROM items WHERE owner = 1 AND id = 1 FOR {} NOWAIT"
    third.connection.execute("BEGIN")
    third.connection.execute(lock_row.format("KEY SHARE"))
    for session in (first, second):
        session.connection.execute(BEGIN_SERIALIZABLE)
        assert session.run_statement(UPDATE_ROW.format(1)).status == "UPDATE 1"
    assert third.run_statement(lock_row.format("SHARE")).status == "55P03"
    assert [session.run_statement("COMMIT").status for session in (first, second)] == ["COMMIT"] * 2
    assert first.run_statement(lock_row.format("SHARE")).rows == [(12,)]


@pytest.mark.parametrize("read, write, expected_status", [
    ("SELECT * FROM items WHERE owner = 1 AND id >= 2", "INSERT INTO items VALUES (1, 0, 0)",
     "COMMIT"),
    ("SELECT * FROM items WHERE owner = 1 AND id >= 2", "INSERT INTO items VALUES (1, 3, 0)",
     "40001"),
    ("INSERT INTO items VALUES (1, 1, 0) ON CONFLICT DO NOTHING",
     "DELETE FROM items WHERE owner = 1", "40001"),
    ("SELECT 1 / (value - 10) FROM items WHERE owner = 1", UPDATE_ROW.format(1), "40001"),
    ("SELECT * FROM items WHERE owner = 1", "TRUNCATE items", "40001"),
])
def test_serializable_commit_validates_its_reads(
    sessions: list[Session], read: str, write: str, expected_status: str
) -> None:
    reader, writer, _ = sessions
    writer.connection.execute("DROP TABLE IF EXISTS parts; CREATE TABLE parts (id int)")
    reader.connection.execute(f"{BEGIN_SERIALIZABLE}; SAVEPOINT s")
    reader.run_statement(read)
    reader.connection.execute("ROLLBACK TO s; INSERT INTO parts VALUES (1)")
    writer.connection.execute(f"{BEGIN_SERIALIZABLE}; {write}; COMMIT")
    assert reader.run_statement("COMMIT").status == expected_status

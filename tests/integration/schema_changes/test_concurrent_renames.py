"""Statements that overlap a rename of their sequence or table (DDL-3, DDL-6, LOCK-2, SQL-1)."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import fetch_value, run_statement

SETUP = """CREATE SEQUENCE s; CREATE SEQUENCE b START 100;
CREATE TABLE orders (id bigint DEFAULT nextval('s'), note text);
CREATE VIEW next_id AS SELECT nextval('s');
CREATE VIEW reset_id AS SELECT setval('s', 7);
CREATE VIEW next_ids AS SELECT nextval('s') AS s, nextval('b') AS b FROM generate_series(1, 2);
CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY);
CREATE TABLE child (id int REFERENCES parent); INSERT INTO parent VALUES (1)"""
LOCK_SEQUENCE = "BEGIN; ALTER SEQUENCE s CACHE 1"
RENAME = "ALTER SEQUENCE s RENAME TO z"
SWAP = f"{RENAME}; ALTER SEQUENCE b RENAME TO s; ALTER SEQUENCE z RENAME TO b"


def run_schedule(database, steps):
    """Runs each (session index, statement) until it ends or blocks, and returns the results.

    A statement that ends with END must unblock all earlier ones.
    """
    monitor, *connections = (database.open_connection() for _ in range(4))
    monitor.execute(SETUP)
    for connection in connections:
        connection.execute("SET statement_timeout = '60s'")
    futures = {}

    def is_finished_or_blocked(future):
        return future.done() or fetch_value(monitor, f"SELECT pg_blocking_pids({futures[future]})")

    with ThreadPoolExecutor(len(connections)) as executor:
        for index, statement in steps:
            future = executor.submit(run_statement, connections[index], statement)
            futures[future] = connections[index].info.backend_pid
            if statement.endswith("END"):
                wait(futures)
            wait_until(lambda: is_finished_or_blocked(future), timeout_seconds=30)
    return [future.result() for future in futures]


def test_insert_beside_sequence_swap_deadlocks(database):
    """A default neither locks nor advances the sequence that has taken its sequence's name."""
    steps = [
        (0, LOCK_SEQUENCE),
        (1, "BEGIN; INSERT INTO orders DEFAULT VALUES"),
        (0, f"{SWAP}; END"),
        (2, "SELECT nextval('s')"),
    ]
    check_equal(run_schedule(database, steps), ["ok", "ok", "ok", [(100,)]])


def test_waiter_keeps_renamed_sequence(database):
    """nextval keeps its lock on a sequence that has been renamed during the wait."""
    steps = [
        (0, f"BEGIN; {SWAP}"),
        (1, "BEGIN; SELECT nextval('s')"),
        (0, "END"),
        (2, "SET lock_timeout = '100ms'; ALTER SEQUENCE b CACHE 1"),
    ]
    check_equal(run_schedule(database, steps), ["ok", "ok", "ok", "55P03"])


@pytest.mark.parametrize("prefix", ["SELECT", "BEGIN; INSERT INTO other VALUES (1)"])
@pytest.mark.parametrize("ddl", [RENAME, SWAP], ids=["rename", "swap"])
@pytest.mark.parametrize(
    "statement, expected_rows",
    [
        ("TABLE next_ids", [(1, 100), (2, 101)]),
        ("INSERT INTO orders TABLE next_id RETURNING id", [(1,)]),
        ("INSERT INTO orders DEFAULT VALUES RETURNING id", [(1,)]),
    ],
)
def test_nextval_waits_for_sequence_rename(database, prefix, ddl, statement, expected_rows):
    """A view or a default keeps its sequence if nextval has waited for a rename."""
    steps = [(1, prefix), (0, LOCK_SEQUENCE), (1, statement), (0, f"{ddl}; END")]
    check_equal(run_schedule(database, steps)[2:], [expected_rows, "ok"])


def test_setval_waits_for_sequence_swap(database):
    """setval in a view does not change the sequence that has taken its sequence's name."""
    steps = [(0, LOCK_SEQUENCE), (1, "TABLE reset_id"), (0, f"{SWAP}; END")]
    check_equal(run_schedule(database, [*steps, (2, "SELECT nextval('s')")])[3], [(100,)])


def test_nextval_literal_follows_name(database):
    """nextval('s') keeps the sequence that the name meant at the statement's start."""
    steps = [(0, f"BEGIN; {SWAP}"), (1, "SELECT nextval('s')"), (0, "END")]
    check_equal(run_schedule(database, steps)[1], [(1,)])


@pytest.mark.parametrize("ddl", [RENAME, SWAP], ids=["rename", "swap"])
def test_sequence_rename_before_first_nextval(database, ddl):
    """A view keeps its sequence if a rename commits between the statement's start and nextval."""
    query = """SELECT (SELECT nextval FROM next_id WHERE result IS NOT NULL)
        FROM (SELECT pg_advisory_xact_lock(1)::text AS result OFFSET 0) AS barrier"""
    steps = [(2, "BEGIN; SELECT pg_advisory_xact_lock(1)"), (1, query), (0, ddl), (2, "END")]
    check_equal(run_schedule(database, steps)[1], [(1,)])


@pytest.mark.parametrize("ddl", [RENAME, SWAP], ids=["rename", "swap"])
def test_literal_keeps_sequence_until_first_nextval(database, ddl):
    """Each call of nextval('s') uses the sequence that had the name at the statement's start."""
    query = """SELECT nextval('s') FROM generate_series(1, 2),
        (SELECT pg_advisory_xact_lock(1) OFFSET 0) AS barrier"""
    steps = [(2, "BEGIN; SELECT pg_advisory_xact_lock(1)"), (1, query), (0, ddl), (2, "END")]
    check_equal(run_schedule(database, steps)[1], [(1,), (2,)])


def test_renames_do_not_lock_users(database):
    """Renaming a sequence or a table does not wait for the tables and views that refer to it."""
    renames = f"SET lock_timeout = '2s'; {RENAME}; ALTER TABLE parent RENAME TO mother"
    steps = [
        (0, "BEGIN; LOCK orders, child; COMMENT ON VIEW next_id IS 'used'"),
        (1, renames),
        (0, "INSERT INTO child VALUES (1)"),
        (0, "INSERT INTO orders DEFAULT VALUES RETURNING id"),
    ]
    check_equal(run_schedule(database, steps), ["ok", "ok", "ok", [(1,)]])


def test_views_on_one_table_do_not_conflict(database):
    """CREATE VIEW waits neither for another view nor for an index, but DROP waits for it."""
    steps = [
        (0, "BEGIN; CREATE VIEW first AS TABLE other"),
        (1, "SET lock_timeout = '2s'; CREATE VIEW second AS TABLE other"),
        (1, "CREATE INDEX ON other (id); DROP VIEW second"),
        (2, "DROP TABLE other"),
        (0, "END"),
    ]
    check_equal(run_schedule(database, steps), ["ok", "ok", "ok", "2BP01", "ok"])


def test_child_insert_deadlocks_with_parent_rename(database):
    """An INSERT waits for a rename of the table that its foreign key references."""
    ddl = "ALTER TABLE parent RENAME TO z"
    steps = [(2, "BEGIN; TABLE parent"), (0, ddl), (1, "INSERT INTO child VALUES (1)"), (2, "END")]
    check_equal(run_schedule(database, steps), ["ok"] * 4)


def test_lock_table_keeps_renamed_table(database):
    """LOCK TABLE releases a table that has lost its name during the wait."""
    ddl = "BEGIN; ALTER TABLE parent RENAME TO z; ALTER TABLE other RENAME TO parent"
    steps = [(0, ddl), (1, "BEGIN; LOCK parent IN ACCESS SHARE MODE"), (0, "END")]
    check_equal(run_schedule(database, [*steps, (2, "BEGIN; LOCK z NOWAIT")]), ["ok"] * 4)


def test_view_waits_for_enum_change(database):
    """CREATE VIEW gets the version of its column's enum that a concurrent ALTER TYPE commits."""
    steps = [
        (0, "CREATE TYPE state AS ENUM ('new'); CREATE TABLE jobs AS SELECT 'new'::state"),
        (0, "BEGIN; ALTER TYPE state RENAME VALUE 'new' TO 'open'"),
        (1, "CREATE VIEW states AS TABLE jobs"),
        (0, "END"),
        (1, "TABLE states"),
    ]
    check_equal(run_schedule(database, steps)[2:], ["ok", "ok", [("open",)]])

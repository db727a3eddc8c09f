"""Schedules of two sessions have the results that they have in PostgreSQL 15."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import get_sqlstate

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE, cents int);
    CREATE TABLE payments (id int PRIMARY KEY, order_id int REFERENCES orders);
    INSERT INTO orders VALUES (1, 1, 0)"""
DISTRIBUTE = """
    SELECT create_distributed_table('orders', 'id');
    SELECT create_distributed_table('payments', 'id')"""
UPDATE_ORDER = "UPDATE orders SET cents = 5 WHERE id = 1"


@pytest.fixture(params=["postgres", "one_shard", "distributed"])
def layout(request):
    return request.param


@pytest.fixture
def server(request, layout):
    return request.getfixturevalue("postgres" if layout == "postgres" else "database")


@pytest.fixture
def connections(server, layout):
    with server.open_connection() as first, server.open_connection() as second:
        first.execute(SCHEMA)
        if layout == "distributed":
            first.execute(DISTRIBUTE)
        yield first, second
        first.execute("ROLLBACK")
        second.execute("ROLLBACK")
        first.execute("DROP TABLE payments, orders")


@pytest.mark.parametrize(
    "statement", ["SELECT FROM orders FOR KEY SHARE", "INSERT INTO payments VALUES (1, 1)"]
)
@pytest.mark.parametrize("write, expected", [
    (f"SELECT FROM orders FOR UPDATE; {UPDATE_ORDER}", "40001"),
    (f"SELECT FROM orders FOR NO KEY UPDATE; {UPDATE_ORDER}", "00000"),
    (f"{UPDATE_ORDER}; SELECT FROM orders FOR UPDATE", "00000"),
    ("SELECT FROM orders FOR UPDATE", "00000"),
    ("UPDATE orders SET code = 1, cents = 5", "00000"),
    ("INSERT INTO orders VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET cents = 5", "00000"),
])
def test_key_share_ignores_exclusive_update(connections, write, expected, statement):
    """SQL-1: under REPEATABLE READ, an update under FOR UPDATE counts as a change of the key."""
    writer, reader = connections
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders")
    writer.execute(write)
    check_equal(get_sqlstate(reader, statement), expected)


@pytest.mark.parametrize("layout", ["postgres", "one_shard"], indirect=True)
def test_key_share_ignores_evicted_update(connections):
    """SQL-1: the same for each of 3,000 rows that one transaction updates under FOR UPDATE."""
    writer, reader = connections
    writer.execute("INSERT INTO orders SELECT generate_series(2, 3000)")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE payments")
    writer.execute("SELECT FROM orders ORDER BY id FOR UPDATE; UPDATE orders SET cents = 5")
    check_equal(get_sqlstate(reader, "SELECT FROM orders WHERE id = 1 FOR KEY SHARE"), "40001")


@pytest.mark.parametrize("is_prepared", [False, True])
def test_failed_statement_fixes_no_snapshot(connections, is_prepared):
    """SQL-1: a first query that fails in binding fixes the transaction's snapshot."""
    writer, reader = connections
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s")
    with pytest.raises(psycopg.errors.UndefinedColumn):
        reader.execute("SELECT missing FROM orders", prepare=is_prepared)
    reader.execute("ROLLBACK TO s")
    writer.execute(UPDATE_ORDER)
    check_equal(reader.execute("SELECT cents FROM orders").fetchall(), [(0,)])


@pytest.mark.parametrize("connections", ["one_shard", "distributed"], indirect=True)
def test_unique_violation_without_wait(connections):
    """SQL-1: an INSERT waits for the writer of the row that has its secondary unique key."""
    writer, inserter = connections
    writer.execute(f"BEGIN; {UPDATE_ORDER}")
    query = f"SELECT pg_blocking_pids({inserter.info.backend_pid})"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(get_sqlstate, inserter, "INSERT INTO orders VALUES (7, 1, 0)")
        wait_until(lambda: future.done() or writer.execute(query).fetchone()[0])
        writer.execute("DELETE FROM orders WHERE id = 1; COMMIT")
    check_equal(future.result(), "00000")


@pytest.mark.parametrize("steps, is_conflict", [
    ("{update}; {lock}; SAVEPOINT s; {update}", False),
    ("{update}; {lock}; {update}", True),
    ("{lock}; SAVEPOINT s; {update}", True),
    ("{update}; COMMIT; BEGIN; {lock}; SAVEPOINT s; {update}", False),
    ("{update}; SAVEPOINT s; {lock}; {update}", True),
    ("{update}; SAVEPOINT s; {lock}; RELEASE s; {update}", False),
    ("{update}; SAVEPOINT s; SAVEPOINT t; {lock}; RELEASE t; {update}", False),
    ("{update}; {lock}; {update}; SAVEPOINT s; {update}", True),
    ("{update}; {lock}; SAVEPOINT s; {update}; ROLLBACK TO s; RELEASE s; {update}", False),
    ("{update}; SELECT FROM orders FOR SHARE; SAVEPOINT s; SAVEPOINT t; {update}; ROLLBACK TO t;"
     "ROLLBACK TO s; RELEASE s; {lock}; {update}", False),
    ("{update}; SELECT FROM orders FOR SHARE; SAVEPOINT s; {lock}; {update}", False),
    ("{update}; SAVEPOINT s; {lock}; ROLLBACK TO s; RELEASE s; {lock}; {update}", True),
])
def test_key_share_after_lock_in_other_subtransaction(connections, steps, is_conflict):
    """SQL-1: a second update does not inherit the lock mode of another subtransaction."""
    writer, reader = connections
    reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT cents FROM orders FOR KEY SHARE")
    statements = steps.format(update=UPDATE_ORDER, lock="SELECT FROM orders FOR UPDATE")
    writer.execute(f"BEGIN; {statements}; COMMIT")
    check_equal(reader.execute("FETCH ALL c").fetchall(), [(5 if is_conflict else 0,)])


def test_key_share_after_lock_shared_with_other_transaction(connections):
    """SQL-1: a second update has its own lock mode in a MultiXact with another transaction."""
    writer, reader = connections
    reader.execute("BEGIN; SELECT FROM orders FOR KEY SHARE")
    writer.execute(f"BEGIN; {UPDATE_ORDER}; SELECT FROM orders FOR SHARE")
    reader.execute("COMMIT; BEGIN; DECLARE c CURSOR FOR SELECT cents FROM orders FOR KEY SHARE")
    writer.execute(f"SELECT FROM orders FOR UPDATE; {UPDATE_ORDER}; COMMIT")
    check_equal(reader.execute("FETCH ALL c").fetchall(), [(0,)])


@pytest.mark.parametrize("first_lock, other_transaction, is_conflict", [
    ("{update}; SELECT FROM orders FOR SHARE", "SELECT FROM orders FOR KEY SHARE", False),
    ("{update}", "SELECT FROM orders FOR KEY SHARE", True),
    ("{key_share}", "SELECT FROM orders FOR NO KEY UPDATE", False),
    ("{key_share}", "{update}", True),
    ("{key_share}", "BEGIN; {update}; ROLLBACK", False),
    ("{key_share}", "BEGIN; {update}; SAVEPOINT s; {update}; ROLLBACK TO s; COMMIT", False),
])
def test_key_share_after_later_lock_of_other_transaction(
        server, connections, first_lock, other_transaction, is_conflict):
    """SQL-1: a lock or a rolled-back update makes that MultiXact, but no committed update."""
    writer, reader = connections
    statements = {"update": UPDATE_ORDER, "key_share": "SELECT FROM orders FOR KEY SHARE"}
    reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT cents FROM orders FOR KEY SHARE")
    writer.execute(UPDATE_ORDER)
    writer.execute("BEGIN; " + first_lock.format(**statements))
    with server.open_connection() as other:
        other.execute(other_transaction.format(**statements))
    writer.execute(f"SELECT FROM orders FOR UPDATE; {UPDATE_ORDER}; COMMIT")
    check_equal(reader.execute("FETCH ALL c").fetchall(), [(5 if is_conflict else 0,)])


@pytest.mark.parametrize("new_cents, postgres_rows, allows_failure", [
    pytest.param(0, [(1, 0)], False, id="unchanged"),
    pytest.param(5, [], True, id="matches_other_row"),
    pytest.param(7, [], True, id="matches_no_row"),
])
def test_locking_cursor_rechecks_in_operand(connections, new_cents, postgres_rows, allows_failure):
    """SQL-1: if an IN operand changes during its wait, FETCH gives PostgreSQL's rows or 40001."""
    writer, reader = connections
    writer.execute("INSERT INTO payments VALUES (0), (5)")
    reader.execute("""BEGIN; DECLARE c CURSOR FOR
        SELECT id, cents FROM orders WHERE cents IN (SELECT id FROM payments) FOR UPDATE""")
    writer.execute(f"BEGIN; UPDATE orders SET cents = {new_cents}")
    query = f"SELECT pg_blocking_pids({reader.info.backend_pid})"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(reader.execute, "FETCH ALL c")
        try:
            wait_until(lambda: writer.execute(query).fetchone()[0])
        finally:
            writer.execute("COMMIT")
    if not (allows_failure and isinstance(future.exception(), psycopg.errors.SerializationFailure)):
        check_equal(future.result().fetchall(), postgres_rows)

"""FOR KEY SHARE and foreign key checks of rows that have changed since the snapshot."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import run_statement

TAKE_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM orders"
INSERT_PAYMENT = "INSERT INTO payments VALUES (1, 9)"


@pytest.fixture
def connections(database):
    database.run_script("""
        CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE, cents int);
        CREATE TABLE payments (id int PRIMARY KEY, order_id int REFERENCES orders);
        CREATE SEQUENCE codes;
        INSERT INTO orders SELECT i, i, 100 FROM generate_series(1, 3000) i""")
    return [database.open_connection() for _ in range(3)]


def test_key_share_returns_half_of_transfer_after_eviction(connections):
    """P2: a query has both updates of a transfer or neither."""
    holder, reader, writer = connections

    def wait_for_blocker(blocker):
        query = f"SELECT pg_blocking_pids({reader.info.backend_pid})"
        wait_until(lambda: blocker.info.backend_pid in holder.execute(query).fetchone()[0])

    holder.execute("BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE")
    with ThreadPoolExecutor(1) as executor, holder, writer:
        query = "SELECT cents FROM orders WHERE id <= 3 ORDER BY id FOR KEY SHARE"
        future = executor.submit(reader.execute, query)
        wait_for_blocker(holder)
        writer.execute("UPDATE orders SET cents = 50 + 20 * id WHERE id IN (2, 3)")
        writer.execute("BEGIN; SELECT FROM orders WHERE id = 3 FOR UPDATE")
        holder.execute("COMMIT")
        wait_for_blocker(writer)
        holder.execute("""SELECT FROM orders WHERE id > 1500 FOR UPDATE;
            UPDATE orders SET cents = 2 WHERE id > 1500""")
        # The commit evicts the entries before it releases its locks.
        writer.execute("SELECT FROM orders WHERE id = 3000 FOR SHARE")
    check_equal(sum(cents for (cents,) in future.result()), 300)


@pytest.mark.parametrize("waits_for_locks", [True, False])
def test_foreign_key_accepts_one_of_many_reinserted_rows(connections, waits_for_locks):
    """ISO-6: a payment does not attach to another order with the same id."""
    writer, reader, _ = connections
    reader.execute(TAKE_SNAPSHOT)
    writer.execute("DELETE FROM orders WHERE id <= 1500")
    writer.execute("INSERT INTO orders SELECT i, i, 7 FROM generate_series(1, 1500) i")
    if waits_for_locks:
        writer.execute("SELECT FROM orders WHERE id = 9 FOR SHARE")
    check_equal(run_statement(reader, INSERT_PAYMENT), "40001")


@pytest.mark.parametrize(
    "statement, expected",
    [
        ("INSERT INTO orders VALUES (9, 9) ON CONFLICT (id) DO UPDATE SET code = 9", "40001"),
        ("UPDATE orders SET code = greatest(code, nextval('codes')) WHERE id = 9", "ok"),
    ],
    ids=["upsert", "nextval"],
)
def test_unchanged_key_has_other_lock_mode(connections, statement, expected):
    """SQL-1: the assignment of an equal key conflicts with a later check as in PostgreSQL."""
    writer, reader, _ = connections
    reader.execute(TAKE_SNAPSHOT)
    writer.execute(statement)
    check_equal(run_statement(reader, INSERT_PAYMENT), expected)


def test_foreign_key_fails_after_unrelated_key_changes(connections):
    """SQL-1: key changes of other orders give a payment no 40001."""
    writer, reader, _ = connections
    reader.execute(TAKE_SNAPSHOT)
    writer.execute("UPDATE orders SET cents = 2 WHERE id = 9")
    writer.execute("UPDATE orders SET id = -id WHERE id > 1000")
    writer.execute("SELECT FROM orders WHERE id = -3000 FOR SHARE")
    check_equal(run_statement(reader, INSERT_PAYMENT), "ok")


def test_lock_ignores_new_row_at_former_key(connections):
    """SQL-1: a lock of a deleted row does not conflict with the next row that has its key."""
    writer, reader, _ = connections
    reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT FROM orders WHERE id = 9 FOR UPDATE NOWAIT")
    writer.execute("DELETE FROM orders WHERE id = 9")
    writer.execute("BEGIN; INSERT INTO orders VALUES (9)")
    check_equal(run_statement(reader, "FETCH c"), [])


@pytest.mark.parametrize("reused_id", [9, -9], ids=["first_key", "second_key"])
def test_skip_locked_returns_row_whose_former_key_is_locked(connections, reused_id):
    """SQL-1: SKIP LOCKED returns a moved row that nobody has locked."""
    writer, reader, _ = connections
    reader.execute(
        "BEGIN; DECLARE c CURSOR FOR SELECT id FROM orders WHERE code = 9 FOR UPDATE SKIP LOCKED")
    writer.execute("UPDATE orders SET id = -9 WHERE id = 9")
    writer.execute("UPDATE orders SET id = -99 WHERE id = -9")
    writer.execute(f"BEGIN; INSERT INTO orders VALUES ({reused_id})")
    check_equal(reader.execute("FETCH c").fetchall(), [(-99,)])


def test_skip_locked_reports_deletion_of_row_whose_key_is_locked(connections):
    """ISO-1: REPEATABLE READ gives 40001 for a deleted row instead of skipping it."""
    writer, reader, _ = connections
    reader.execute(TAKE_SNAPSHOT)
    writer.execute("DELETE FROM orders WHERE id = 9")
    writer.execute("BEGIN; INSERT INTO orders VALUES (9)")
    query = "SELECT FROM orders WHERE id = 9 FOR UPDATE SKIP LOCKED"
    check_equal(run_statement(reader, query), "40001")

"""What a transaction learns under the locks that protect keys."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.placements import read_placements
from harness.promises import check_equal, check_promise
from harness.statements import get_sqlstate


@pytest.mark.parametrize("mode", ["KEY SHARE", "SHARE"], ids=["trigger", "control"])
def test_key_share_returns_part_of_commit(database, mode):
    """P2, SQL-1: a query that waited for a transfer sees both of its updates."""
    blocker, waiter, monitor = (database.open_connection() for _ in range(3))
    blocker.execute("CREATE TABLE accounts (id int PRIMARY KEY, cents int)")
    blocker.execute("INSERT INTO accounts VALUES (1, 10), (2, 10)")
    blocker.execute(
        "BEGIN; SELECT FROM accounts FOR UPDATE; UPDATE accounts SET cents = cents + 3 - 2 * id"
    )
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(waiter.execute, f"SELECT * FROM accounts ORDER BY id FOR {mode}")
        wait_until(lambda: monitor.execute("TABLE tessera_lock_waits").fetchall())
        blocker.execute("COMMIT")
        check_equal(future.result().fetchall(), [(1, 11), (2, 9)])


@pytest.mark.parametrize("timing", ["DEFERRABLE", ""], ids=["trigger", "control"])
def test_serializable_forgets_deferrable_key_check(database, timing):
    """ISO-3: an undone INSERT has read that its unique key is absent."""
    first, second = database.open_connection(), database.open_connection()
    first.execute(f"CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE {timing})")
    first.execute("CREATE TABLE offers (seat int)")
    first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    first.execute("SAVEPOINT probe; INSERT INTO tickets VALUES (1, 7); ROLLBACK TO probe")
    second.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    second.execute("TABLE offers; INSERT INTO tickets VALUES (2, 7); COMMIT")
    check_equal(get_sqlstate(first, "INSERT INTO offers VALUES (7); COMMIT"), "40001")


def test_repeated_key_check_reports_no_deleted_key(database):
    """ISO-3: a key that another transaction has deleted after the snapshot gives no 23505."""
    first, second = database.open_connection(), database.open_connection()
    first.execute("CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE)")
    first.execute("INSERT INTO tickets VALUES (1, 7)")
    first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")
    second.execute("DELETE FROM tickets")
    sqlstate = get_sqlstate(first, "SAVEPOINT probe; INSERT INTO tickets VALUES (2, 7)")
    check_promise(sqlstate in ("00000", "40001"), f"unexpected SQLSTATE {sqlstate}")


def test_key_share_ignores_writes_of_other_rows(database):
    """P2: a later DELETE of other rows does not expose part of a transfer to a waiting query."""
    blocker, waiter, writer = (database.open_connection() for _ in range(3))
    writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, cents int)")
    writer.execute("INSERT INTO accounts SELECT generate_series(1, 300), 100")
    blocker.execute("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
    query = "SELECT cents FROM accounts WHERE id <= 40 FOR KEY SHARE"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(waiter.execute, query)
        wait_until(lambda: writer.execute("TABLE tessera_lock_waits").fetchall())
        writer.execute("UPDATE accounts SET cents = cents + id - 21 WHERE id BETWEEN 2 AND 40")
        writer.execute("DELETE FROM accounts WHERE id > 220")
        blocker.execute("ROLLBACK")
        check_equal(future.result().fetchall(), [(100,)] * 40)


@pytest.mark.parametrize(
    "value", ["coalesce(code, nextval('codes'))", "CASE id WHEN 0 THEN nextval('codes') ELSE 1 END"]
)
def test_unchanged_key_does_not_wait_for_key_share(database, value):
    """LOCK-2: a conditional nextval that leaves the key unchanged takes the weaker row lock."""
    holder, writer = database.open_connection(), database.open_connection()
    holder.execute("CREATE SEQUENCE codes; CREATE TABLE orders (id int, code bigint UNIQUE)")
    holder.execute("INSERT INTO orders VALUES (1, 1)")
    holder.execute("BEGIN; SELECT FROM orders FOR KEY SHARE")
    writer.execute("SET lock_timeout = '3s'")
    check_equal(get_sqlstate(writer, f"UPDATE orders SET code = {value}"), "00000")
    holder.execute("ROLLBACK")


def test_key_share_returns_part_of_large_commit(database):
    """P2: a query that waited for a commit of 2,000 rows sees all of its updates."""
    blocker, waiter, monitor = (database.open_connection() for _ in range(3))
    blocker.execute("CREATE TABLE accounts (id int PRIMARY KEY, cents int)")
    blocker.execute("INSERT INTO accounts SELECT generate_series(1, 2000), 10")
    blocker.execute("BEGIN; SELECT FROM accounts FOR UPDATE; UPDATE accounts SET cents = 11")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(waiter.execute, "SELECT cents FROM accounts FOR KEY SHARE")
        wait_until(lambda: monitor.execute("TABLE tessera_lock_waits").fetchall())
        blocker.execute("COMMIT")
        check_equal(set(future.result().fetchall()), {(11,)})


def test_key_share_returns_part_of_spilled_commit(start_cluster):
    """P2: a query that waited for a commit of spilled rows sees all of its updates."""
    cluster = start_cluster(shards=1, workers=3, memory_mib=256)
    blocker, waiter, monitor = (cluster.open_connection() for _ in range(3))
    blocker.execute("CREATE TABLE accounts (id int PRIMARY KEY, cents int, note text)")
    blocker.execute("INSERT INTO accounts SELECT generate_series(1, 800), 10")
    blocker.execute("BEGIN; SELECT FROM accounts FOR UPDATE")
    blocker.execute("UPDATE accounts SET cents = 11, note = repeat('x', 60000)")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(waiter.execute, "SELECT cents FROM accounts FOR KEY SHARE")
        wait_until(lambda: monitor.execute("TABLE tessera_lock_waits").fetchall())
        blocker.execute("COMMIT")
        check_equal(set(future.result().fetchall()), {(11,)})


def test_key_share_of_unchanged_columns_needs_no_retry(database):
    """A cursor cannot run again. A large DELETE does not fail it if it reads only keys."""
    blocker, waiter, writer = (database.open_connection() for _ in range(3))
    writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, cents int)")
    writer.execute("INSERT INTO accounts SELECT generate_series(1, 2000), 10")
    blocker.execute("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
    waiter.execute("BEGIN; DECLARE ids CURSOR FOR SELECT id FROM accounts FOR KEY SHARE")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(waiter.execute, "FETCH ALL ids")
        wait_until(lambda: writer.execute("TABLE tessera_lock_waits").fetchall())
        writer.execute("UPDATE accounts SET cents = 11 WHERE id = 2")
        writer.execute("DELETE FROM accounts WHERE id > 2")
        # The read waits until the primary has applied the commit.
        writer.execute("TABLE accounts")
        blocker.execute("ROLLBACK")
        check_equal(future.result().fetchall(), [(1,), (2,)])
    waiter.execute("ROLLBACK")


def test_key_share_returns_part_of_commit_after_failover(start_cluster):
    """P2: a query sees all updates of a commit, although one shard has a new primary since."""
    cluster = start_cluster(shards=2, workers=3)
    blocker, waiter, writer = (cluster.open_connection() for _ in range(3))
    writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, cents int)")
    writer.execute("SELECT create_distributed_table('accounts', 'id')")
    writer.execute("INSERT INTO accounts SELECT generate_series(1, 20), 10")
    writer.execute("CREATE TABLE minimum_ids AS SELECT 0 AS id")
    blocker.execute("BEGIN; SELECT FROM minimum_ids FOR UPDATE")
    waiter.execute("SET statement_timeout = '60s'")
    query = "SELECT cents FROM accounts WHERE id > (TABLE minimum_ids FOR UPDATE) FOR KEY SHARE"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(waiter.execute, query)
        wait_until(lambda: writer.execute("TABLE tessera_lock_waits").fetchall())
        [(shard_id,)] = writer.execute("SELECT shard_id FROM tessera_lock_waits").fetchall()
        writer.execute("SELECT FROM accounts FOR UPDATE; UPDATE accounts SET cents = 11")
        cluster.kill_nodes(read_placements(writer)[1 - shard_id][0])
        wait_until(lambda: get_sqlstate(writer, "TABLE accounts") == "00000")
        blocker.execute("ROLLBACK")
        check_equal(set(future.result().fetchall()), {(11,)})


@pytest.mark.parametrize("statement", [
    "COMMIT; BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE",
    "COMMIT; BEGIN; DELETE FROM accounts WHERE id = 2",
    "SELECT FROM accounts WHERE id = 2 FOR UPDATE; COMMIT",
], ids=["other_lock", "undone_deletion", "later_lock"])
def test_key_share_returns_half_of_transfer(database, statement):
    """P2: an UPDATE lock that follows a transfer does not expose part of it to a waiting query."""
    blocker, waiter, writer = (database.open_connection() for _ in range(3))
    writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, cents int)")
    writer.execute("INSERT INTO accounts SELECT generate_series(1, 3), 100")
    blocker.execute("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
    query = "SELECT cents FROM accounts ORDER BY id FOR KEY SHARE"
    blocking_query = f"SELECT pg_backend_pid() = ANY (pg_blocking_pids({waiter.info.backend_pid}))"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(waiter.execute, query)
        wait_until(lambda: blocker.execute(blocking_query).fetchone()[0])
        writer.execute("BEGIN; UPDATE accounts SET cents = cents + 20 * id - 50 WHERE id > 1")
        writer.execute(statement)
        blocker.execute("ROLLBACK")
        wait_until(lambda: future.done() or writer.execute(blocking_query).fetchone()[0])
        writer.execute("ROLLBACK")
        check_equal(future.result().fetchall(), [(100,)] * 3)


@pytest.mark.parametrize("locked_row_count", [0, 4000])
def test_ordered_key_share_fails_after_large_commit(start_cluster, locked_row_count):
    """ISO-1: a large update of other rows gives a READ COMMITTED query no 40001."""
    cluster = start_cluster(shards=2, workers=3)
    blocker, waiter, writer = (cluster.open_connection() for _ in range(3))
    writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, cents int)")
    writer.execute("SELECT create_distributed_table('accounts', 'id')")
    writer.execute("INSERT INTO accounts SELECT generate_series(1, 5000), 10")
    blocker.execute("BEGIN; SELECT FROM accounts WHERE id = 200 FOR UPDATE")
    query = "SELECT * FROM accounts WHERE id <= 300 ORDER BY id FOR KEY SHARE"
    condition = f"id > {5000 - locked_row_count}"
    with ThreadPoolExecutor(1) as executor, blocker:
        future = executor.submit(get_sqlstate, waiter, query)
        wait_until(lambda: writer.execute("TABLE tessera_lock_waits").fetchall())
        writer.execute("UPDATE accounts SET cents = 11 WHERE id = 300")
        writer.execute(
            f"""SELECT FROM accounts WHERE {condition} FOR UPDATE;
            UPDATE accounts SET cents = 12 WHERE {condition}"""
        )
        blocker.execute("ROLLBACK")
        check_equal(future.result(), "00000")

"""Moves end, and leave their shard available."""

import itertools
import threading
import time

import pytest

from harness.concurrency import poll_until, start_thread
from harness.placements import read_placements
from harness.promises import check_promise, known_bug
from harness.statements import load_random_rows, try_statement

RECOVERY_TIMEOUT_SECONDS = 40


@pytest.mark.exclusive
def test_dead_move_target_disables_single_replica(start_cluster):
    """MOVE-4: with one replica, a move whose target dies rolls back, and the shard accepts writes.
    """
    cluster = start_cluster(shards=1, replicas=1, memory_mib=256)
    connection, writer, mover = (cluster.open_connection() for _ in range(3))
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    connection.execute("INSERT INTO accounts VALUES (1, 100), (2, 100)")
    replicas = read_placements(connection)[0][1]
    target = next(name for name in cluster.list_nodes("worker") if name not in replicas)
    writer.execute("BEGIN")
    writer.execute("UPDATE accounts SET balance = 0 WHERE id = 1")
    threading.Thread(
        target=try_statement, daemon=True, args=[mover, f"SELECT tessera_move_shard(0, '{target}')"]
    ).start()
    assert poll_until(
        lambda: connection.execute("SELECT phase FROM tessera_moves").fetchall()
        == [("transferring",)],
        15,
    ), "the move has not reached the phase transferring"
    cluster.kill_nodes(target)
    try_statement(writer, "ROLLBACK")
    time.sleep(12)
    outcomes = []

    def update_row():
        outcomes.append(try_statement(connection, "UPDATE accounts SET balance = 5 WHERE id = 2"))
        return outcomes[-1] is None

    has_recovered = poll_until(update_row, RECOVERY_TIMEOUT_SECONDS - 12, 1)
    moves = cluster.run_admin("moves", check=False).stdout
    check_promise(
        has_recovered,
        f"expected a write within {RECOVERY_TIMEOUT_SECONDS} s of the target's death; got "
        f"{outcomes[-1] or 'success'}, and the move is {'' if 'rolling' in moves else 'not '}"
        "rolling back",
    )


CLIENT_COUNT = 8
ROWS_PER_SECOND = 8000
ROWS_PER_STATEMENT = 500
COPY_MIB_PER_SECOND = 10
MOVE_TIMEOUT_SECONDS = 60


def run_client(connection, client_index, is_stopping, commit_times):
    first_id = client_index * ROWS_PER_STATEMENT
    statement = (
        f"UPDATE orders SET version = {{}} WHERE id >= {first_id} "
        f"AND id < {first_id + ROWS_PER_STATEMENT}"
    )
    interval_seconds = CLIENT_COUNT * ROWS_PER_STATEMENT / ROWS_PER_SECOND
    start_time = time.monotonic()
    while not is_stopping.wait(max(0, start_time + interval_seconds - time.monotonic())):
        start_time = time.monotonic()
        if try_statement(connection, statement.format(len(commit_times))) is None:
            commit_times.append(time.monotonic())


@pytest.mark.exclusive
def test_move_never_converges_under_batches(start_cluster):
    """F2: a move ends while the shard takes 8,000 writes/s in statements of 500 rows."""
    cluster = start_cluster(shards=1, memory_mib=256)
    workers = cluster.list_nodes("worker")
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, payload bytea)")
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, payload bytea, version int)")
    load_random_rows(connection, "documents", 6000)
    load_random_rows(connection, "orders", CLIENT_COUNT * ROWS_PER_STATEMENT, payload_size=600)
    target = next(name for name in workers if name not in read_placements(connection)[0][1])
    cluster.kill_nodes(target)
    cluster.start_node(target, copy_mib_per_second=COPY_MIB_PER_SECOND)
    time.sleep(1)
    assert cluster.wait_for_catch_up(), "the replicas have not caught up"

    is_stopping, commit_times = threading.Event(), []
    for client_index in range(CLIENT_COUNT):
        threading.Thread(
            target=run_client,
            daemon=True,
            args=[cluster.open_connection(), client_index, is_stopping, commit_times],
        ).start()
    time.sleep(2)
    connection.execute(f"SET statement_timeout = '{MOVE_TIMEOUT_SECONDS}s'")
    start_time, start_count = time.monotonic(), len(commit_times)
    sqlstate = try_statement(connection, f"SELECT tessera_move_shard(0, '{target}')")
    duration_seconds = time.monotonic() - start_time
    write_rate = (len(commit_times) - start_count) * ROWS_PER_STATEMENT / duration_seconds
    is_stopping.set()
    check_promise(
        sqlstate is None,
        f"expected the move to end within {MOVE_TIMEOUT_SECONDS} s; got"
        f" {sqlstate or 'success'} after {duration_seconds:.0f} s and"
        f" {cluster.read_metric(target, 'shard_copies_total'):.0f} copies, at"
        f" {write_rate:.0f} writes/s",
    )


FAILBACK_TIMEOUT_SECONDS = 15


@pytest.mark.exclusive
def test_overlapping_long_transactions_prevent_failback(start_cluster):
    """REP-5: a primary returns beside transactions of 8 s that always overlap."""
    cluster = start_cluster(shards=1, workers=3, memory_mib=256)
    connection, *writers = (cluster.open_connection() for _ in range(3))
    connection.execute("CREATE TABLE events (id int)")
    primary = read_placements(connection)[0][0]
    cluster.kill_nodes(primary)
    assert poll_until(lambda: read_placements(connection)[0][0] != primary, 30)
    assert poll_until(lambda: try_statement(connection, "DELETE FROM events") is None, 30)
    is_stopping = threading.Event()

    def renew_transactions():
        for writer in itertools.cycle(writers):
            if is_stopping.wait(4):
                return
            writer.execute("COMMIT; BEGIN; INSERT INTO events VALUES (1)")

    for writer in writers:
        writer.execute("BEGIN; INSERT INTO events VALUES (1)")
    load = start_thread(renew_transactions)
    cluster.start_node(primary)
    has_returned = poll_until(
        lambda: read_placements(connection)[0][0] == primary, FAILBACK_TIMEOUT_SECONDS
    )
    is_stopping.set()
    load.result()
    check_promise(
        has_returned, f"expected {primary} to be the primary within {FAILBACK_TIMEOUT_SECONDS} s"
    )


@pytest.mark.exclusive
@known_bug
def test_row_lock_wait_prevents_failback(start_cluster):
    """REP-5: a primary returns while a transaction waits for a row lock of an idle one."""
    cluster = start_cluster(shards=1, workers=3, memory_mib=256)
    connection, holder, waiter = (cluster.open_connection() for _ in range(3))
    connection.execute("CREATE TABLE events (id int PRIMARY KEY)")
    primary = read_placements(connection)[0][0]
    cluster.kill_nodes(primary)
    assert poll_until(lambda: try_statement(connection, "DELETE FROM events") is None, 30)
    holder.execute("BEGIN; INSERT INTO events VALUES (2)")
    insertion = start_thread(try_statement, waiter, "INSERT INTO events VALUES (1), (2)")
    cluster.start_node(primary)
    has_returned = poll_until(
        lambda: read_placements(connection)[0][0] == primary, FAILBACK_TIMEOUT_SECONDS
    )
    holder.execute("ROLLBACK")
    assert insertion.result() is None
    check_promise(
        has_returned, f"expected {primary} to be the primary within {FAILBACK_TIMEOUT_SECONDS} s"
    )


@pytest.mark.exclusive
@pytest.mark.parametrize(
    "holding_statement, waiting_statement",
    [
        ("LOCK events IN EXCLUSIVE MODE", "INSERT INTO events VALUES (1)"),
        ("SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_lock(1)"),
        ("INSERT INTO events VALUES (1)", "CREATE INDEX CONCURRENTLY ON events (id)"),
    ],
    ids=["table", "advisory", "concurrent_index"],
)
def test_failback_restarts_lock_timeout(start_cluster, holding_statement, waiting_statement):
    """LOCK-1: a lock wait ends after lock_timeout, also during a failback."""
    cluster = start_cluster(shards=1, workers=3, memory_mib=256)
    waiter, holder = (cluster.open_connection() for _ in range(2))
    waiter.execute("CREATE TABLE events (id int)")
    primary = read_placements(waiter)[0][0]
    cluster.kill_nodes(primary)
    assert poll_until(lambda: try_statement(waiter, "DELETE FROM events") is None, 30)
    holder.execute(f"BEGIN; {holding_statement}")
    waiter.execute("SET lock_timeout = '10s'; SET statement_timeout = '35s'")
    cluster.start_node(primary)
    start_time = time.monotonic()
    sqlstate = try_statement(waiter, waiting_statement)
    duration_seconds = time.monotonic() - start_time
    check_promise(
        sqlstate == "55P03" and duration_seconds < 12,
        f"expected 55P03 after 10 s; got {sqlstate} after {duration_seconds:.1f} s; "
        f"primary returned: {read_placements(waiter)[0][0] == primary}",
    )


@pytest.mark.exclusive
def test_move_reduces_zone_spread(start_cluster):
    """REP-15: a move keeps the replicas in three zones, or is refused."""
    cluster = start_cluster(shards=1, memory_mib=256)
    connection = cluster.open_connection()
    primary, replicas = read_placements(connection)[0]
    followers = [name for name in replicas if name != primary]
    target = next(name for name in cluster.list_nodes("worker") if name not in replicas)
    zones = {primary: "a", followers[0]: "b", followers[1]: "c", target: "b"}
    cluster.kill_nodes(*zones)
    for name, zone in zones.items():
        cluster.start_node(name, zone=zone)
    time.sleep(1)
    assert cluster.wait_for_catch_up(), "the replicas have not caught up"
    connection.execute(f"SELECT tessera_move_shard(0, '{primary}')")
    sqlstate = try_statement(connection, f"SELECT tessera_move_shard(0, '{target}')")
    replica_zones = sorted(zones[name] for name in read_placements(connection)[0][1])
    check_promise(
        len(set(replica_zones)) == 3,
        f"expected replicas in 3 zones; got {replica_zones} after a move with the result "
        f"{sqlstate or 'success'}",
    )

"""Errors and locks of statements whose shards change their primary."""

import time

import pytest

from harness.concurrency import poll_until, start_thread
from harness.placements import find_keys, read_replica_roles
from harness.promises import check_promise
from harness.session import retry_query


@pytest.mark.namespaces
def test_move_fails_read_committed_update(start_partitioned_cluster):
    """ISO-1: a move and a key change in another table do not fail a READ COMMITTED UPDATE."""
    cluster = start_partitioned_cluster(workers=3, shards=4)
    session, holder, writer = (cluster.open_session() for _ in range(3))
    for table in ("accounts", "sessions", "gates"):
        session.run_query(
            f"CREATE TABLE {table} (id bigint PRIMARY KEY, value int);"
            f"SELECT create_distributed_table('{table}', 'id')"
        )
    gate_key, moved_key, other_key = (
        find_keys(session.connection, "accounts", shard_id, 1)[0] for shard_id in (1, 2, 3)
    )
    session.run_query(
        f"INSERT INTO accounts VALUES ({moved_key}, 0), ({other_key}, 0);"
        f"INSERT INTO sessions VALUES ({moved_key}, 0);"
        f"INSERT INTO gates VALUES ({gate_key}, 1)"
    )
    holder.run_query(f"BEGIN; SELECT * FROM gates WHERE id = {gate_key} FOR UPDATE")
    update = start_thread(
        writer.try_query,
        f"""
        UPDATE accounts SET value = value + 1 WHERE id IN ({moved_key}, {other_key})
        AND (SELECT value FROM gates WHERE id = {gate_key} FOR UPDATE) = 1 RETURNING value""",
    )
    time.sleep(1)
    assert not update.done(), "the UPDATE did not wait for the row of `gates`"
    session.run_query("SET lock_timeout = '5s'")
    session.run_query(f"UPDATE accounts SET value = 10 WHERE id = {moved_key}")
    session.run_query(
        f"BEGIN; DELETE FROM sessions WHERE id = {moved_key};"
        f"INSERT INTO sessions VALUES ({moved_key}, 1); COMMIT"
    )
    session.run_query(
        f"SELECT tessera_move_shard(2, '{read_replica_roles(session.connection, 2)[1][0]}')"
    )
    holder.run_query("COMMIT")
    result = update.result(20)
    check_promise(
        sorted(result.rows or []) == [(1,), (11,)], f"expected the values 1 and 11; got {result}"
    )


CREATE_INDEX = "CREATE UNIQUE INDEX CONCURRENTLY orders_code ON orders (code)"
OUTAGE_SECONDS = 60


@pytest.mark.namespaces
def test_concurrent_index_error_hides_commit(start_partitioned_cluster):
    """TX-1: if CREATE INDEX CONCURRENTLY gives 40001 during an outage, its retry succeeds."""
    cluster = start_partitioned_cluster(workers=5, shards=5)
    session, writer, builder = (cluster.open_session() for _ in range(3))
    session.run_query(
        "CREATE TABLE orders (id bigint PRIMARY KEY, code int);"
        "SELECT create_distributed_table('orders', 'id');"
        "INSERT INTO orders SELECT n, n FROM generate_series(1, 1000) n"
    )
    writer.run_query("BEGIN; UPDATE orders SET code = -1 WHERE id = 1")
    build = start_thread(builder.try_query, CREATE_INDEX)
    time.sleep(1)
    assert not build.done(), "the index build did not wait for the writer"
    killed_names = ["worker-4", "worker-5"]
    cluster.kill_nodes(*killed_names)
    writer.try_query("ROLLBACK")
    poll_until(build.done, OUTAGE_SECONDS)
    cluster.restart_nodes(*killed_names)
    time.sleep(1)
    assert cluster.wait_for_catch_up(30), "the shards did not recover"
    result = build.result(30)
    indexes = retry_query(
        session,
        "SELECT indexrelid::regclass::text, indisvalid, indisready FROM pg_index"
        " WHERE indrelid = 'orders'::regclass AND NOT indisprimary",
        10,
    )
    print(f"first attempt: {result}; indexes: {indexes}")
    retry = retry_query(builder, CREATE_INDEX, 20) if result.sqlstate == "40001" else None
    check_promise(
        retry is None or retry.sqlstate is None,
        f"expected no 40001, or a successful retry; got {result}, and from the retry {retry}",
    )


TIMEOUT_SECONDS = 20


@pytest.mark.namespaces
def test_lost_advisory_lock_allows_nextval(start_partitioned_cluster):
    """LOCK-11, LOCK-10: a partitioned session gets only errors once another session has its
    advisory lock.
    """
    cluster = start_partitioned_cluster(workers=3, shards=1)
    first, second = cluster.open_session(), cluster.open_session(1)
    first.run_query("CREATE SEQUENCE tickets")
    # The coordinator's reserved range grows with the rate of the calls.
    first.run_query("SELECT count(nextval('tickets')) FROM generate_series(1, 50000)")
    first.run_query("SELECT pg_advisory_lock(1), nextval('tickets')")
    primary = read_replica_roles(second.connection, 0)[0]
    successful_start_times, end_time = [], time.monotonic() + TIMEOUT_SECONDS

    def call_nextval():
        while time.monotonic() < end_time:
            start_time = time.monotonic()
            result = first.try_query("SELECT nextval('tickets')")
            if result.sqlstate or result.elapsed_seconds > 0.1:
                print(f"nextval: {result}")
            if result.sqlstate not in (None, "40001"):
                return result
            if result.sqlstate is None:
                successful_start_times.append(start_time)
            time.sleep(0.01)
        return "no end of the session"

    caller = start_thread(call_nextval)
    time.sleep(0.5)
    cluster.block_links(["coordinator-1"], cluster.list_nodes())
    cluster.kill_nodes(primary)
    second.run_query("SET lock_timeout = '10s'")
    acquisition = retry_query(second, "SELECT pg_advisory_lock(1)", 10)
    lock_time = time.monotonic() if acquisition.sqlstate is None else float("inf")
    print(f"second session: {acquisition}")
    print(f"first session: {caller.result(TIMEOUT_SECONDS + 10)}")
    delays = [start - lock_time for start in successful_start_times if start > lock_time]
    check_promise(
        not delays,
        "expected no nextval of the first session after the second has the lock; "
        f"got {len(delays)} values, up to {max(delays, default=0):.2f} s later",
    )

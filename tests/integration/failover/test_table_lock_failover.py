"""A table lock beside the failover of a shard that the waiting statement does not write."""

import signal
import time

import pytest

from harness.concurrency import poll_until, start_thread
from harness.placements import find_keys
from harness.promises import check_promise
from harness.session import retry_query

SHARD_COUNT = 64
ROW_SHARD = 5
MAX_ATTEMPT_COUNT = 6
# This is slow for the rows of shard 0, so the link can fail between the probe and the request.
CONDITION = "length(md5(repeat('x', weight))) + weight + number < 100"
PROBE_SECONDS = 0.5


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_failover_lets_write_miss_share_holder(start_partitioned_cluster):
    """LOCK-7, LOCK-8: a delayed DELETE precedes the holder of a SHARE lock, follows it, or fails.
    """
    cluster = start_partitioned_cluster(workers=3, shards=SHARD_COUNT, coordinators=3)
    writer = cluster.open_session()
    holder, session = (cluster.open_session(1) for _ in range(2))
    session.run_query(
        """
        CREATE TABLE items (owner_id bigint, number int, weight int,
                            PRIMARY KEY (owner_id, number));
        SELECT create_distributed_table('items', 'owner_id')"""
    )
    [key], [slow_key] = (
        find_keys(session.connection, "items", shard_id, 1) for shard_id in (ROW_SHARD, 0)
    )
    slow_row_count = 0
    delete_statement = f"DELETE FROM items WHERE {CONDITION}"
    while min(writer.try_query(delete_statement).elapsed_seconds for _ in range(2)) < PROBE_SECONDS:
        session.run_query(
            f"INSERT INTO items SELECT {slow_key}, {slow_row_count} + n, 100000"
            " FROM generate_series(1, 500) n"
        )
        slow_row_count += 500
        assert slow_row_count < 50_000, "the filter stays fast"
    for _ in range(MAX_ATTEMPT_COUNT):
        # The advisory lock's shard depends on a transaction id, so worker-2 gets most primaries.
        for shard_id in range(SHARD_COUNT):
            name = {ROW_SHARD: "worker-1", 0: "worker-3"}.get(shard_id, "worker-2")
            session.run_query(f"SELECT tessera_move_shard({shard_id}, '{name}')")
        session.run_query(
            f"DELETE FROM items WHERE owner_id = {key};INSERT INTO items VALUES ({key}, 1, 0)"
        )
        # This keeps the holder's home shard away from worker-2.
        holder.run_query(f"SELECT tessera_next_xact_id('items', {key})")
        time.sleep(2)
        deletion = start_thread(writer.try_query, delete_statement)
        time.sleep(0.2)
        cluster.block_links(["coordinator-1"], ["worker-1"])
        time.sleep(PROBE_SECONDS + 0.3)
        cluster.signal_nodes(signal.SIGSTOP, "coordinator-3")
        holding = start_thread(
            holder.try_query,
            f"""
            BEGIN; LOCK TABLE items IN SHARE MODE;
            INSERT INTO items SELECT {key}, 10 + count(*), 0 FROM items WHERE owner_id = {key};
            COMMIT""",
        )
        time.sleep(0.15)
        cluster.kill_nodes("worker-2")
        time.sleep(0.35)
        cluster.signal_nodes(signal.SIGCONT, "coordinator-3")
        is_holder_first = poll_until(holding.done, 0.6)
        cluster.heal_network()
        deletion_result, holder_result = deletion.result(20), holding.result(20)
        holder.try_query("ROLLBACK")
        rows = retry_query(
            session, f"SELECT number FROM items WHERE owner_id = {key} ORDER BY 1", 10
        ).rows
        print(
            f"the holder ended first: {is_holder_first}; DELETE: {deletion_result}; "
            f"holder: {holder_result}; rows: {rows}"
        )
        # Row 11 means that the holder has counted row 1, which the DELETE has then removed alone.
        if rows == [(11,)]:
            break
        cluster.restart_nodes(*cluster.list_exited_nodes())
        time.sleep(1)
        cluster.wait_for_catch_up(20)
    check_promise(
        rows != [(11,)],
        f"expected the rows [10] or [], or row 1 after an error of the DELETE; got {rows}",
    )

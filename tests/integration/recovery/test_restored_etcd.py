"""A restore of etcd beside a partition."""

import itertools
import random
import threading
import time

import pytest

from harness.concurrency import start_thread
from harness.placements import read_replica_roles
from harness.promises import check_promise
from harness.session import retry_query

WRITER_COUNT = 2
SYNC_DELAY_MILLISECONDS = 50


def insert_rows(session, row_ids, acknowledged_ids, stop_event):
    while not stop_event.is_set():
        row_id = next(row_ids)
        if session.try_query(f"INSERT INTO orders VALUES ({row_id})").sqlstate is None:
            acknowledged_ids.add(row_id)
        time.sleep(random.uniform(0, 0.02))


@pytest.mark.namespaces
def test_restored_etcd_repeats_epoch(start_partitioned_cluster, disk_faults):
    """P1, REP-7: if etcd is restored to before a failover while the controllers reach only the old
    primary, every acknowledged row stays and no worker exits.
    """
    cluster = start_partitioned_cluster(workers=3, shards=1)
    session = cluster.open_session()
    session.run_query(
        "CREATE TABLE orders (id bigint PRIMARY KEY);"
        "SELECT create_distributed_table('orders', 'id')"
    )
    writer_sessions = [cluster.open_session() for _ in range(WRITER_COUNT)]
    old_primary, followers = read_replica_roles(session.connection, 0)
    assert cluster.wait_for_catch_up(20), "the replicas did not catch up"
    cluster.save_etcd_snapshot()
    cluster.kill_nodes(old_primary)
    assert retry_query(session, "SELECT count(*) FROM orders", 20).rows, "no failover"
    print(f"failover from {old_primary} to {read_replica_roles(session.connection, 0)[0]}")

    cluster.kill_nodes("etcd-1")
    cluster.block_links(
        cluster.list_nodes("controller"), followers + cluster.list_nodes("coordinator")
    )
    time.sleep(3)
    cluster.restore_etcd_snapshot()
    cluster.restart_nodes("etcd-1")
    time.sleep(6)
    acknowledged_ids, stop_event, row_ids = set(), threading.Event(), itertools.count(1)
    writers = [
        start_thread(insert_rows, writer_session, row_ids, acknowledged_ids, stop_event)
        for writer_session in writer_sessions
    ]
    cluster.restart_nodes(old_primary)
    cluster.set_sync_delay(old_primary, SYNC_DELAY_MILLISECONDS)
    time.sleep(8)
    cluster.set_sync_delay(old_primary, 0)
    stop_event.set()
    print(f"exited during the partition: {cluster.list_exited_nodes()}")
    cluster.heal_network()
    time.sleep(5)
    exited_names = cluster.list_exited_nodes()
    for name in exited_names:
        failures = [line for line in cluster.read_log(name).splitlines() if "check failed" in line]
        print(f"{name}: {failures[:1]}")
    cluster.restart_nodes(*exited_names)
    print(f"`admin wait` succeeded: {cluster.wait_for_catch_up(20)}")
    for writer in writers:
        writer.result(30)

    # Each replica is read as the primary, because the replicas can have diverged.
    missing_counts = {}
    for name in cluster.list_nodes("worker"):
        retry_query(session, f"SELECT tessera_move_shard(0, '{name}')", 10)
        result = retry_query(session, "SELECT id FROM orders", 10)
        missing_counts[read_replica_roles(session.connection, 0)[0]] = result.sqlstate or len(
            acknowledged_ids - {row_id for (row_id,) in result.rows}
        )
    assert acknowledged_ids, "no INSERT was acknowledged"
    check_promise(
        not any(missing_counts.values()) and not exited_names,
        f"expected all {len(acknowledged_ids)} acknowledged rows under each primary, and no"
        f" exit; got the missing row counts {missing_counts}, and exits of {exited_names}",
    )

"""The controllers know only a placement from before a move."""

import time

import psycopg
import pytest

from harness.placements import read_replica_roles
from harness.promises import check_promise
from harness.session import QueryResult, retry_query

ROW_COUNT = 100
LATE_ROW_ID = 1000


def run_late_client(cluster):
    """Returns the results of a count and an INSERT through coordinator-2."""
    try:
        session = cluster.open_session(1)
    except psycopg.OperationalError as error:
        # A login reads the catalog, so it fails while the only shard refuses.
        assert cluster.is_node_running("coordinator-2")
        return [QueryResult(sqlstate="40001", error_message=str(error))] * 2
    count = retry_query(session, "SELECT count(*) FROM orders", 10)
    return count, session.try_query(f"INSERT INTO orders VALUES ({LATE_ROW_ID})")


def run_stale_placement(start_partitioned_cluster, loses_disk):
    """With `loses_disk`, etcd is restored, and the first primary returns with an empty disk.

    Otherwise that worker is down during the move and keeps its disk, and etcd is emptied.
    """
    cluster = start_partitioned_cluster(workers=6, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE orders (id bigint PRIMARY KEY)")
    first_primary, first_followers = read_replica_roles(session.connection, 0)
    assert cluster.wait_for_catch_up(20), "the replicas did not catch up"
    cluster.save_etcd_snapshot()

    if loses_disk:
        target = min(set(cluster.list_nodes("worker")) - {first_primary, *first_followers})
        session.run_query(f"SELECT tessera_move_shard(0, '{target}')")
    else:
        cluster.kill_nodes(first_primary)
        assert retry_query(
            session, "SELECT count(*) FROM orders", 20
        ).rows, "no failover within 20 s"
    for name in [first_primary, *first_followers]:
        session.run_query(f"SELECT tessera_drain_worker('{name}')")
    session.run_query(f"INSERT INTO orders SELECT generate_series(1, {ROW_COUNT})")
    print(
        f"moved from {(first_primary, first_followers)} to"
        f" {read_replica_roles(session.connection, 0)}"
    )
    time.sleep(3)

    cluster.kill_nodes("etcd-1", first_primary, "coordinator-2")
    other_workers = [name for name in cluster.list_nodes("worker") if name != first_primary]
    cluster.block_links(cluster.list_nodes("controller"), [*other_workers, "coordinator-1"])
    time.sleep(3)
    if loses_disk:
        cluster.restore_etcd_snapshot()
    cluster.wipe_node(first_primary if loses_disk else "etcd-1")
    cluster.restart_nodes("etcd-1", first_primary, "coordinator-2")
    time.sleep(10)

    count, insertion = run_late_client(cluster)
    print(f"during the partition, the count gave {count}, and the INSERT {insertion}")
    cluster.heal_network()
    time.sleep(5)
    print(f"exited nodes: {cluster.list_exited_nodes()}")
    cluster.restart_nodes(*cluster.list_exited_nodes())
    print(f"`admin wait` succeeded: {cluster.wait_for_catch_up(30)}")
    final = retry_query(cluster.open_session(), "SELECT count(*) FROM orders", 15)
    expected_counts = [ROW_COUNT + 1]
    if insertion.sqlstate is not None:
        expected_counts.append(ROW_COUNT)
    is_read_correct = count.rows == [(ROW_COUNT,)] or count.sqlstate in ("40001", "08007")
    check_promise(
        is_read_correct and final.rows in [[(number,)] for number in expected_counts],
        f"expected {ROW_COUNT} rows or 40001 in the partition, and a final count in"
        f" {expected_counts}; got {count}, and finally {final}",
    )


@pytest.mark.namespaces
def test_stale_placement_loses_commits(start_partitioned_cluster):
    """P1, P6, P7, REP-7: after etcd is emptied, a former primary with its old disk does not serve
    the moved shard.
    """
    run_stale_placement(start_partitioned_cluster, loses_disk=False)


@pytest.mark.namespaces
def test_stale_placement_starts_empty_shard(start_partitioned_cluster):
    """P6, P7, REP-7: after etcd is restored, a former primary with an empty disk does not serve the
    moved shard.
    """
    run_stale_placement(start_partitioned_cluster, loses_disk=True)

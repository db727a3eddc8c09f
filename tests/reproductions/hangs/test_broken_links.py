"""One of two coordinators cannot reach worker-1, and then another worker fails."""

import time

import pytest

from reproductions.harness.promises import check_promise, known_bug
from sql_client import start_thread, wait_until

pytestmark = [pytest.mark.exclusive, pytest.mark.namespaces]

TIMEOUT_SECONDS = 15


def read_until_disconnected(session):
    while session.try_query("SELECT count(*) FROM items").sqlstate in (None, "40001"):
        time.sleep(0.3)


def block_link_under_load(cluster, duration_seconds):
    """Returns a session on the coordinator that reaches every worker."""
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int); SELECT create_distributed_table('items', 'id')")
    for coordinator_index in (0, 1):
        start_thread(read_until_disconnected, cluster.open_session(coordinator_index))
    time.sleep(1)
    cluster.block_links(["coordinator-2"], ["worker-1"])
    time.sleep(duration_seconds)
    return session


def check_no_shard_remains(session, condition):
    query = f"SELECT shard_id FROM tessera_shards WHERE {condition}"
    check_promise(
        wait_until(lambda: not session.run_query(query), TIMEOUT_SECONDS),
        f"expected no shard with {condition} after {TIMEOUT_SECONDS} s;"
        f" got {session.run_query(query)}",
    )


@known_bug
def test_broken_link_blocks_failover(start_partitioned_cluster):
    """REP-4: a worker that no coordinator reaches loses its primaries."""
    cluster = start_partitioned_cluster(workers=6, shards=6, coordinators=2)
    session = block_link_under_load(cluster, 8)
    cluster.block_links(cluster.list_nodes("coordinator"), ["worker-3"])
    check_no_shard_remains(session, "primary_worker = 'worker-3'")


@known_bug
def test_broken_link_blocks_replacement(start_partitioned_cluster):
    """REP-14: the replicas of a lost worker are recreated on the three healthy ones."""
    cluster = start_partitioned_cluster(workers=4, shards=4, coordinators=2)
    session = block_link_under_load(cluster, 18)
    cluster.kill_nodes("worker-2")
    # An abandonment skips the replacement delay.
    arguments = ["abandon", "worker-2", "--accept-data-loss"]
    assert wait_until(lambda: cluster.run_admin(*arguments, check=False).returncode == 0, 30)
    check_no_shard_remains(session, "replica_workers::text LIKE '%worker-2%'")

"""Workers that were paused, and not abandoned, keep their shards available."""

import signal
import time

import pytest

from harness.promises import check_equal
from harness.session import retry_query

INSERTION = "INSERT INTO items SELECT generate_series(1, 50)"
PAUSE_SECONDS = 3

pytestmark = [pytest.mark.namespaces, pytest.mark.exclusive]


def start_cluster_with_table(start_partitioned_cluster):
    cluster = start_partitioned_cluster(workers=3, shards=6)
    cluster.open_session().run_query(
        "CREATE TABLE items (id int); SELECT create_distributed_table('items', 'id')"
    )
    assert cluster.wait_for_catch_up()
    return cluster


def stall_nodes(cluster, *names):
    cluster.pause_nodes(*names)
    time.sleep(PAUSE_SECONDS)
    cluster.signal_nodes(signal.SIGCONT, *names)
    time.sleep(PAUSE_SECONDS)


def check_new_coordinator_writes(cluster):
    cluster.kill_nodes("coordinator-1")
    cluster.restart_nodes("coordinator-1")
    check_equal(retry_query(cluster.open_session(), INSERTION, 20).sqlstate, None)


@pytest.mark.parametrize(
    "pauses",
    [[["worker-1"], ["worker-2"]], [["worker-1", "worker-2", "worker-3"]]],
    ids=["separate", "simultaneous"],
)
def test_earlier_pauses_prevent_failover(start_partitioned_cluster, pauses):
    """REP-4: the other replicas disprove an abandonment while no other node runs."""
    cluster = start_cluster_with_table(start_partitioned_cluster)
    controllers = cluster.list_nodes("controller")
    cluster.kill_nodes(*controllers, *cluster.list_nodes("coordinator"))
    for names in pauses:
        stall_nodes(cluster, *names)
    cluster.kill_nodes("worker-3")
    cluster.restart_nodes(*controllers)
    check_new_coordinator_writes(cluster)


def test_host_stall_blocks_new_coordinator(start_partitioned_cluster):
    """REP-1: the last leader disproves an abandonment while a worker and a controller are down."""
    cluster = start_cluster_with_table(start_partitioned_cluster)
    cluster.kill_nodes("worker-3", cluster.list_nodes("controller")[-1])
    time.sleep(6)
    cluster.kill_nodes(*cluster.list_nodes("coordinator"))
    stall_nodes(cluster, *cluster.get_pids())
    check_new_coordinator_writes(cluster)


def test_host_stall_without_controllers_prevents_failover(start_partitioned_cluster):
    """REP-4: a coordinator disproves an abandonment while a worker and all controllers are down."""
    cluster = start_cluster_with_table(start_partitioned_cluster)
    controllers = cluster.list_nodes("controller")
    cluster.kill_nodes(*controllers, "worker-3")
    stall_nodes(cluster, *cluster.get_pids())
    cluster.restart_nodes(*controllers)
    check_new_coordinator_writes(cluster)

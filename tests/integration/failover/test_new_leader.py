"""The first failover of a controller that has just become the leader."""

import json
from datetime import datetime

import pytest

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster
from harness.promises import check_promise

FAILURE_TIMEOUT_SECONDS = 1.5


def find_log_times(cluster: LocalCluster, name: str, text: str) -> list[float]:
    return [datetime.fromisoformat(json.loads(line)["time"]).timestamp()
            for line in cluster.read_log(name).splitlines() if text in line]


@pytest.mark.exclusive
@pytest.mark.parametrize("coordinators", [[], ["coordinator-1"]])
def test_new_leader_detects_killed_worker_before_timeout(cluster: LocalCluster, coordinators):
    standby, leader = sorted(cluster.list_nodes("controller"),
                             key=lambda name: find_log_times(cluster, name, "is the leader"))
    # Nodes probe the workers only while they carry traffic.
    cluster.run_tool("bench", "load", "--buyers=100", "--listings=100", "--sellers=10")
    with cluster.open_connection(1) as connection:
        connection.execute("UPDATE inventory SET sold = sold")
        cluster.kill_nodes(leader, "worker-1", *coordinators)
        connection.execute("SELECT count(*) FROM inventory")
    message = "worker-1 has stopped sending heartbeats"
    wait_until(lambda: find_log_times(cluster, standby, message))
    delay_seconds = (find_log_times(cluster, standby, message)[0]
                     - find_log_times(cluster, standby, "is the leader")[-1])
    check_promise(delay_seconds < FAILURE_TIMEOUT_SECONDS / 2,
                  f"the failover began {delay_seconds:.2f} s after the election")

"""The controller chooses and replaces the members of the timestamp quorum."""

from harness.concurrency import wait_until

WORKERS = [f"worker-{number}" for number in range(1, 6)]


def list_members(cluster):
    query = "SELECT name FROM tessera_nodes WHERE is_quorum_member ORDER BY name"
    return cluster.run_script(query).split()


def read_controller_metric(cluster, metric_name):
    return max(cluster.read_metric(name, metric_name) for name in cluster.list_nodes("controller"))


def test_members_are_replaced_without_an_operator(start_cluster):
    """A coordinator replaces a failed worker until it returns, and a full restart is recovered."""
    cluster = start_cluster(workers=5, threads=1, shards=4)
    wait_until(lambda: list_members(cluster) == WORKERS)
    cluster.kill_nodes("worker-1")
    wait_until(lambda: list_members(cluster)[1:] == WORKERS[1:]
               and list_members(cluster)[0].startswith("coordinator"))
    cluster.restart_nodes("worker-1")
    wait_until(lambda: list_members(cluster) == WORKERS)
    wait_until(lambda: read_controller_metric(cluster, "tessera_quorum_generation") >= 3)

    generation = read_controller_metric(cluster, "tessera_quorum_generation")
    cluster.kill_nodes()
    cluster.run_command("start")
    wait_until(lambda: read_controller_metric(cluster, "tessera_quorum_generation") > generation)
    wait_until(lambda: read_controller_metric(cluster, "tessera_live_quorum_members") == 5)

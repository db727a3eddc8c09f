"""A removed node stays removed."""

import shutil

from harness.concurrency import wait_until
from harness.promises import check_equal


def test_returning_worker_revives_removed_nodes(start_cluster):
    """REP-7: after a loss of etcd, a map from before the recovered one changes no membership."""
    cluster = start_cluster(workers=4, threads=1, shards=4)
    cluster.run_admin("drain", "worker-4")
    cluster.run_admin("remove", "worker-4")
    cluster.kill_nodes("coordinator-2")
    wait_until(lambda: cluster.run_admin("remove", "coordinator-2", check=False).returncode == 0)
    # The restart begins another term.
    cluster.stop_nodes()
    cluster.run_command("start")
    cluster.stop_nodes()
    for name in cluster.list_nodes("etcd"):
        shutil.rmtree(cluster.directory / name)
    cluster.run_command("start")
    cluster.run_command("start", "--workers", 4)
    query = "SELECT name FROM tessera_nodes WHERE is_draining OR NOT is_alive"
    check_equal(cluster.run_script(query), "")

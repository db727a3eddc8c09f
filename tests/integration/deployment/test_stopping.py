"""Clean stops of workers and coordinators, and shards whose workers do not return."""

import shutil
import signal
import subprocess
from contextlib import suppress

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import ClusterFactory, LocalCluster
from harness.programs import run_tessera

ROW_COUNT = 100


def create_table(cluster: LocalCluster) -> None:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
        connection.execute("SELECT create_distributed_table('items', 'id')")
        connection.execute(f"INSERT INTO items SELECT generate_series(1, {ROW_COUNT})")


def has_all_rows(cluster: LocalCluster) -> bool:
    with suppress(psycopg.OperationalError), cluster.open_connection() as connection:
        return connection.execute("SELECT count(*) FROM items").fetchall() == [(ROW_COUNT,)]
    return False


def read_command_line(cluster: LocalCluster, name: str) -> list[str]:
    with open(f"/proc/{cluster.get_pids()[name]}/cmdline") as file:
        return file.read().split("\0")[:-1]


def test_cleanly_stopped_workers_serve_without_the_third(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(workers=3)
    create_table(cluster)
    names = ["worker-1", "worker-2"]
    commands = [read_command_line(cluster, name) for name in names]
    cluster.kill_nodes("worker-3")
    cluster.signal_nodes(signal.SIGTERM, *names)
    wait_until(lambda: set(names).isdisjoint(cluster.get_pids()))
    processes = [subprocess.Popen(command, stderr=subprocess.DEVNULL) for command in commands]
    try:
        wait_until(lambda: has_all_rows(cluster))
    finally:
        for process in processes:
            process.kill()
            process.wait()


def test_abandoned_workers_return_only_without_their_data(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(workers=3)
    create_table(cluster)
    run_tessera("admin", "wait", "--data-dir", cluster.directory)
    names = ["worker-1", "worker-2"]
    old_command = read_command_line(cluster, names[0])
    cluster.kill_nodes(*names)
    for name in names:
        arguments = ["admin", "abandon", name, "--data-dir", cluster.directory]
        assert "--accept-data-loss is required" in run_tessera(*arguments, check=False).stderr
        wait_until(
            lambda: run_tessera(*arguments, "--accept-data-loss", check=False).returncode == 0)
    wait_until(lambda: has_all_rows(cluster))

    assert "its data has been abandoned" in run_tessera(*old_command[1:], check=False).stderr
    for name in names:
        shutil.rmtree(cluster.get_node(name)["data_dir"])
    cluster.start_nodes()
    run_tessera("admin", "wait", "--data-dir", cluster.directory)
    cluster.kill_nodes("worker-3")
    wait_until(lambda: has_all_rows(cluster))


def test_coordinator_finishes_open_transactions_after_sigterm(cluster: LocalCluster) -> None:
    create_table(cluster)
    shared_port = cluster.get_shared_environment()["PGPORT"]
    idle, busy = cluster.open_connection(), cluster.open_connection(autocommit=False)
    busy.execute("DELETE FROM items")
    cluster.signal_nodes(signal.SIGTERM, "coordinator-1")
    with pytest.raises(psycopg.OperationalError, match="due to administrator command"):
        while True:
            idle.execute("SELECT 1")
    busy.execute("INSERT INTO items VALUES (0)")
    busy.commit()
    connections = [cluster.open_connection(port=shared_port) for _ in range(8)]
    wait_until(lambda: "coordinator-1" not in cluster.get_pids())
    for connection in connections:
        assert connection.execute("SELECT id FROM items").fetchall() == [(0,)]

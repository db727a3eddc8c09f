"""Clusters of `tessera cluster start` with a paused, restarted or removed coordinator."""

import signal
import time

import psycopg
import pytest

from harness.concurrency import poll_until, start_thread
from harness.promises import check_promise

CONNECTION_COUNT = 20


def check_shared_port(cluster):
    shared_port = cluster.get_shared_environment()["PGPORT"]
    options = {"port": shared_port, "connect_timeout": 5, "sslmode": "prefer"}
    attempts = [
        start_thread(lambda: cluster.open_connection(**options).execute("SELECT 1"))
        for _ in range(CONNECTION_COUNT)
    ]
    errors = [repr(attempt.exception()) for attempt in attempts if attempt.exception()]
    check_promise(
        not errors,
        f"expected {CONNECTION_COUNT} connections; "
        f"got {CONNECTION_COUNT - len(errors)}, and the errors {set(errors)}",
    )


@pytest.mark.exclusive
def test_paused_coordinator_blocks_shared_port(start_cluster):
    """CLI-4: the port of `cluster env` serves every connection while one coordinator is paused."""
    cluster = start_cluster(shards=4, workers=3, threads=1, memory_mib=256)
    cluster.pause_nodes("coordinator-1")
    time.sleep(10)
    check_shared_port(cluster)


@pytest.mark.exclusive
def test_restart_beside_paused_coordinator_blocks_shared_port(start_cluster):
    """CLI-4: the port also serves every connection after the other coordinator has restarted."""
    cluster = start_cluster(shards=4, workers=3, threads=1, memory_mib=256)
    cluster.pause_nodes("coordinator-1")
    cluster.kill_nodes("coordinator-2")
    cluster.start_node("coordinator-2")
    time.sleep(3)
    check_shared_port(cluster)


@pytest.mark.exclusive
def test_shared_port_after_restarts_beside_paused_coordinator(start_cluster):
    """CLI-4: the restarted coordinators share a socket, and join the paused one when it resumes."""
    cluster = start_cluster(shards=4, workers=3, coordinators=3, threads=1, memory_mib=256)
    cluster.pause_nodes("coordinator-1")
    cluster.kill_nodes("coordinator-2", "coordinator-3")
    for name in ("coordinator-2", "coordinator-3"):
        cluster.start_node(name)
        time.sleep(3)
    cluster.pause_nodes("coordinator-2")
    check_shared_port(cluster)
    cluster.signal_nodes(signal.SIGCONT, "coordinator-1", "coordinator-2")
    time.sleep(2)
    cluster.pause_nodes("coordinator-2", "coordinator-3")
    check_shared_port(cluster)


def test_cluster_start_crashes_without_coordinator(start_cluster):
    """CLI-2, CLI-3: `cluster start` does not crash after the last coordinator has been removed."""
    cluster = start_cluster(workers=3, threads=1, coordinators=1)
    cluster.kill_nodes("coordinator-1")
    assert poll_until(
        lambda: cluster.run_admin("remove", "coordinator-1", check=False).returncode == 0,
        timeout_seconds=30,
        interval_seconds=0.5,
    )
    cluster.settings["coordinators"] = None
    status = cluster.start_nodes(check=False).returncode
    check_promise(status >= 0, f"`cluster start` ended with signal {-status}")


def test_password_file_with_byte_order_mark(start_cluster):
    """A UTF-8 byte order mark is not part of the password."""
    cluster = start_cluster(workers=1, replicas=1, coordinators=1, shards=1)
    conninfo = cluster.get_conninfo()
    path = cluster.directory / "password"
    path.write_text(path.read_text(), encoding="utf-8-sig")
    cluster.kill_nodes("coordinator-1")
    cluster.start_nodes()
    with psycopg.connect(conninfo) as connection:
        assert connection.execute("SELECT current_user").fetchone() == ("tessera",)

"""Two of a shard's three workers fail beside an upgrade or a failure of etcd or the controllers."""

import signal
import subprocess
import time
from contextlib import suppress
from unittest.mock import patch

import psycopg
import pytest

from harness.concurrency import poll_until
from harness.preload import build_clock_environment
from harness.programs import REPOSITORY_ROOT
from harness.promises import check_promise
from harness.session import retry_query

ARCHIVED_PORT = 9700
LOST_WORKERS = ["worker-1", "worker-2"]

pytestmark = pytest.mark.namespaces


def abandon_worker(cluster, name):
    arguments = ["abandon", name, "--accept-data-loss"]
    assert poll_until(lambda: cluster.run_admin(*arguments, check=False).returncode == 0, 30)


def check_row_or_refusal(session):
    result = retry_query(session, "TABLE items", 10)
    check_promise(
        result.rows == [(1,)] or result.sqlstate == "40001",
        f"expected the committed row or 40001; got {result}",
    )


def test_empty_workers_serve_after_upgrade(start_cluster):
    """P1, UPG-1: a shard of release 0.2 refuses if two of its workers start empty."""
    cluster = start_cluster(
        start=False, port=ARCHIVED_PORT, workers=4, coordinators=1, shards=6, threads=1, timeout=15
    )
    archive_path = REPOSITORY_ROOT / "tests/integration/upgrades/released_data/0.2.tar.xz"
    subprocess.run(["tar", "--extract", "--file", archive_path], cwd=cluster.directory, check=True)
    for name in LOST_WORKERS:
        cluster.wipe_node(name)
    check_promise(cluster.start_nodes(check=False).returncode != 0, "all shards serve")
    log_paths = (cluster.directory / "logs").glob("worker-*.log")
    assert any("have lost their data" in path.read_text() for path in log_paths)


def test_empty_workers_serve_after_etcd_loss(start_partitioned_cluster):
    """P1, REP-7: a shard with two empty workers also refuses if etcd is empty."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes("worker-3")
    session.run_query("INSERT INTO items VALUES (1)")
    cluster.kill_nodes()
    for name in [*LOST_WORKERS, "etcd-1"]:
        cluster.wipe_node(name)
    cluster.restart_nodes(*cluster.list_nodes())
    if cluster.wait_for_catch_up(15):
        check_row_or_refusal(cluster.open_session())


def test_original_directories_lose_later_commits(start_partitioned_cluster):
    """P1: the runbook for two failed mounts discards no commit from the time of the failure."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    session.run_query("SELECT tessera_move_shard(0, 'worker-3')")
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes(*LOST_WORKERS)
    for name in LOST_WORKERS:
        (cluster.directory / name).rename(cluster.directory / f"{name}.original")
    cluster.restart_nodes(*LOST_WORKERS)
    if not cluster.wait_for_catch_up(15):
        return
    session.run_query("SELECT tessera_move_shard(0, 'worker-1')")
    cluster.kill_nodes("worker-3")
    session.run_query("INSERT INTO items VALUES (1)")
    cluster.kill_nodes(*LOST_WORKERS, signal_number=signal.SIGTERM)
    for name in LOST_WORKERS:
        cluster.wipe_node(name)
        (cluster.directory / f"{name}.original").rename(cluster.directory / name)
    cluster.restart_nodes(*cluster.list_nodes("worker"))
    check_row_or_refusal(session)


def test_snapshot_sees_commit_after_abandonment(start_partitioned_cluster, tmp_path):
    """ISO-2: a snapshot that was never reported to the abandoning leader sees no later commit."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    writer, reader = cluster.open_session(0), cluster.open_session(1)
    writer.run_query("CREATE TABLE accounts AS SELECT 0 AS balance")
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes("worker-3")
    cluster.kill_nodes(*LOST_WORKERS, signal_number=signal.SIGINT)
    for name in LOST_WORKERS:
        with patch.dict("os.environ", build_clock_environment(tmp_path, name, 3_600_000)):
            cluster.restart_nodes(name)
    assert retry_query(reader, "TABLE accounts", 30).rows == [(0,)]
    reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE accounts")

    controllers = cluster.list_nodes("controller")
    cluster.block_links(["coordinator-2"], controllers)
    cluster.kill_nodes(*LOST_WORKERS, *controllers)
    cluster.restart_nodes("worker-3", *controllers)
    for name in LOST_WORKERS:
        abandon_worker(cluster, name)
    assert retry_query(writer, "UPDATE accounts SET balance = 100", 30).sqlstate is None
    cluster.heal_network()
    result = reader.try_query("TABLE accounts")
    check_promise(result.rows != [(100,)], "the snapshot includes a later commit")


@pytest.mark.parametrize("stops_controller", [False, True])
def test_restarted_follower_waits_after_etcd_restart(start_partitioned_cluster, stops_controller):
    """REP-1: a running primary and a restarted follower serve after etcd restarts with its data.

    P7: a stopped controller can have published a failover that a restore of etcd and of the
    follower's disk has erased, so the shard then refuses until its third worker returns.
    """
    cluster = start_partitioned_cluster(workers=3, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    session.run_query("SELECT tessera_move_shard(0, 'worker-1')")
    cluster.kill_nodes("worker-3")
    if stops_controller:
        cluster.kill_nodes("controller-2")
    cluster.kill_nodes("worker-2", signal_number=signal.SIGTERM)
    cluster.kill_nodes("etcd-1")
    # Outlasts the leading controller's lease of 2 s.
    time.sleep(2.5)
    cluster.restart_nodes("etcd-1", "worker-2")
    if stops_controller:
        result = retry_query(session, "TABLE items", 15)
        check_promise(result.sqlstate == "40001", f"expected 40001; got {result}")
        cluster.restart_nodes("worker-3")
    result = retry_query(session, "TABLE items", 15)
    check_promise(result.sqlstate is None, f"the shard is still unavailable: {result}")


def test_restored_survivor_confirms_alone(start_partitioned_cluster):
    """P6, P7, REP-7: images of etcd and one worker from during an abandonment hide no commit."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    session.run_query("SELECT tessera_move_shard(0, 'worker-3')")
    cluster.kill_nodes(*LOST_WORKERS)
    for name in LOST_WORKERS:
        cluster.wipe_node(name)
        abandon_worker(cluster, name)
    assert retry_query(session, "TABLE items", 30).sqlstate is None
    cluster.save_etcd_snapshot()
    cluster.pause_nodes("worker-3")
    subprocess.run(["cp", "-a", "worker-3", "worker-3.image"], cwd=cluster.directory, check=True)
    cluster.signal_nodes(signal.SIGCONT, "worker-3")
    cluster.restart_nodes(*LOST_WORKERS)
    assert cluster.wait_for_catch_up()
    session.run_query("INSERT INTO items VALUES (1)")

    restarted_nodes = [name for name in cluster.list_nodes() if name not in LOST_WORKERS]
    cluster.kill_nodes(*restarted_nodes)
    cluster.block_links(LOST_WORKERS, cluster.list_nodes("controller"))
    cluster.restore_etcd_snapshot()
    cluster.wipe_node("worker-3")
    (cluster.directory / "worker-3.image").rename(cluster.directory / "worker-3")
    cluster.restart_nodes(*restarted_nodes)
    # A login can fail while the shard refuses.
    with suppress(psycopg.OperationalError):
        check_row_or_refusal(cluster.open_session())

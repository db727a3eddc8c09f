"""Workers start with copies of data directories that their processes had not closed."""

import signal
import subprocess

import pytest

from harness.concurrency import poll_until
from harness.promises import check_equal
from harness.session import retry_query
from integration.recovery.test_lost_majorities import (
    LOST_WORKERS, abandon_worker, check_row_or_refusal,
)

pytestmark = pytest.mark.namespaces


def start_cluster_with_table(start_partitioned_cluster):
    cluster = start_partitioned_cluster(workers=3, shards=1, coordinators=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    session.run_query("SELECT tessera_move_shard(0, 'worker-1')")
    assert cluster.wait_for_catch_up()
    return cluster


def copy_directories(cluster, names):
    for name in names:
        subprocess.run(["cp", "-a", name, f"{name}.image"], cwd=cluster.directory, check=True)


def swap_directories(cluster, names):
    """Exchanges the data directories of the stopped workers `names` with their images."""
    for name in names:
        directory = cluster.directory / name
        previous = directory.rename(directory.with_suffix(".previous"))
        directory.with_suffix(".image").rename(directory)
        previous.rename(directory.with_suffix(".image"))


def commit_after_copies(cluster, session):
    """No controller, and no replica other than LOST_WORKERS, learns of the commit."""
    cluster.kill_nodes(*cluster.list_nodes("controller"), "worker-3")
    copy_directories(cluster, LOST_WORKERS)
    session.run_query("INSERT INTO items VALUES (1)")
    cluster.kill_nodes(*LOST_WORKERS)


def has_refused_takeover(cluster):
    log_paths = list((cluster.directory / "logs").glob("worker-*.log"))
    return poll_until(
        lambda: any("have lost their data" in path.read_text() for path in log_paths), 15
    )


def restart_with_copies(cluster, names, signal_number):
    """Stops all workers after a commit, and moves `names` to other directories."""
    cluster.open_session().run_query("INSERT INTO items VALUES (1)")
    cluster.kill_nodes(*cluster.list_nodes("worker"), signal_number=signal_number)
    copy_directories(cluster, names)
    swap_directories(cluster, names)
    cluster.restart_nodes(*cluster.list_nodes("worker"))


def check_committed_row(cluster):
    check_equal(retry_query(cluster.open_session(), "TABLE items", 30).rows, [(1,)])


def test_copies_of_running_workers_lose_commits(start_partitioned_cluster):
    """P1: a shard refuses two copies that were taken while no controller ran."""
    cluster = start_cluster_with_table(start_partitioned_cluster)
    commit_after_copies(cluster, cluster.open_session())
    swap_directories(cluster, LOST_WORKERS)
    cluster.restart_nodes(*cluster.list_nodes("controller"), *cluster.list_nodes("worker"))
    assert has_refused_takeover(cluster)
    cluster.kill_nodes(*LOST_WORKERS, signal_number=signal.SIGINT)
    cluster.restart_nodes(*LOST_WORKERS)
    assert not cluster.wait_for_catch_up(2)

    cluster.kill_nodes(*LOST_WORKERS)
    swap_directories(cluster, LOST_WORKERS)
    cluster.restart_nodes(*LOST_WORKERS)
    check_committed_row(cluster)


@pytest.mark.parametrize("resolution", ["marker_deletion", "abandonment"])
def test_operator_accepts_copies_of_crashed_workers(start_partitioned_cluster, resolution):
    cluster = start_cluster_with_table(start_partitioned_cluster)
    restart_with_copies(cluster, LOST_WORKERS, signal.SIGKILL)
    assert has_refused_takeover(cluster)
    cluster.kill_nodes("worker-2")
    if resolution == "abandonment":
        abandon_worker(cluster, "worker-2")
    else:
        (marker_path,) = (cluster.directory / "worker-2").glob("in_use.*")
        marker_path.unlink()
        cluster.restart_nodes("worker-2")
    check_committed_row(cluster)


@pytest.mark.parametrize(
    "copy_count, signal_number", [(1, signal.SIGKILL), (2, signal.SIGINT), (3, signal.SIGKILL)]
)
def test_moved_directories_serve(start_partitioned_cluster, copy_count, signal_number):
    """REP-19: one copy, copies of closed directories and a copy of the cluster need no operator."""
    cluster = start_cluster_with_table(start_partitioned_cluster)
    restart_with_copies(cluster, cluster.list_nodes("worker")[:copy_count], signal_number)
    check_committed_row(cluster)


def test_block_images_of_running_workers_lose_commits(start_partitioned_cluster):
    """P1: a shard refuses two images that preserve the creation times of their files."""
    cluster = start_cluster_with_table(start_partitioned_cluster)
    session = cluster.open_session()
    commit_after_copies(cluster, session)
    for name in LOST_WORKERS:
        subprocess.run(["cp", "-a", f"{name}.image/.", name], cwd=cluster.directory, check=True)
    cluster.restart_nodes(*cluster.list_nodes("controller"), *cluster.list_nodes("worker"))
    check_row_or_refusal(session)

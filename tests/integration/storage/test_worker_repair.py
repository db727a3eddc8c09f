"""What a worker does with its directory after disk errors."""

import errno
import os

import pytest

from harness.concurrency import poll_until
from harness.power_loss import FAIL, PowerLossDisk
from harness.promises import check_equal, check_promise
from harness.statements import fetch_value, load_random_rows

SETTINGS = {"workers": 3, "coordinators": 1, "shards": 1, "threads": 1, "memory_mib": 256}
NO_RESTART_EXIT_STATUS = 3


def read_data_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file() and path.suffix != ".lock")
    return {path: path.read_bytes() for path in paths}


def test_repair_deletes_abandoned_directory(start_cluster):
    """REP-13: a worker leaves its abandoned data unchanged, even if that is marked as corrupt."""
    cluster = start_cluster(**SETTINGS)
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes("worker-3")
    arguments = ["abandon", "worker-3", "--accept-data-loss"]
    assert poll_until(lambda: cluster.run_admin(*arguments, check=False).returncode == 0, 30)
    directory = cluster.directory / "worker-3"
    expected_contents = read_data_files(directory)
    cluster.start_node("worker-3")
    check_equal(cluster.child_processes[-1].wait(60), NO_RESTART_EXIT_STATUS)
    check_promise(read_data_files(directory) == expected_contents, "the start has changed files")

    (directory / "corruption").write_text("injected")
    expected_paths = sorted(directory.glob("*/*"))
    cluster.start_node("worker-3")
    check_equal(cluster.child_processes[-1].wait(60), NO_RESTART_EXIT_STATUS)
    assert cluster.read_log("worker-3").count("its data has been abandoned") == 2
    check_equal(sorted(directory.glob("*/*")), expected_paths)


def test_unreadable_map_is_never_repaired(start_cluster, tmp_path):
    """REP-8: a worker replaces a saved map whose reads give EIO."""
    cluster = start_cluster(**SETTINGS)
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes("worker-3")
    map_path = cluster.directory / "worker-3/cluster_map.0"
    disk = PowerLossDisk(cluster.directory, tmp_path)
    # The start and the repair each read the original file once.
    disk.arm_fault(FAIL, "read", str(map_path), fault_limit=2, error_number=errno.EIO)
    with map_path.open("rb") as original_file:
        cluster.start_node("worker-3", environment=disk.environment)
        assert poll_until(lambda: "discarded the corrupt" in cluster.read_log("worker-3"), 60)
        check_promise(cluster.wait_for_catch_up(30), "worker-3 has not caught up")
        assert os.fstat(original_file.fileno()).st_ino != map_path.stat().st_ino


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT])
def test_exceeded_quota_terminates_worker(start_cluster, tmp_path, error_number):
    """DISK-3: RocksDB's writes wait for space although the file system reports free bytes."""
    cluster = start_cluster(start=False, **SETTINGS | {"workers": 1, "replicas": 1})
    disk = PowerLossDisk(cluster.directory, tmp_path)
    cluster.start_nodes()
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY, payload bytea)")
        load_random_rows(connection, "orders", 100)
    cluster.kill_nodes("worker-1")
    # Each start writes a new MANIFEST.
    disk.arm_fault(FAIL, "write*", "*/MANIFEST-*", fault_limit=3, error_number=error_number)
    cluster.start_node("worker-1", environment=disk.environment)
    assert poll_until(disk.has_fault_fired, 30)
    check_promise(cluster.wait_for_catch_up(30), "worker-1 has not started")
    cluster.kill_nodes("worker-1")
    cluster.start_nodes()
    check_equal(fetch_value(cluster.open_connection(), "SELECT count(*) FROM orders"), 100)

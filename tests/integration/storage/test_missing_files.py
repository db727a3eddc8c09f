"""A worker starts without some of its files."""

import os
import shutil

from harness.concurrency import poll_until
from harness.promises import check_equal, check_promise
from harness.statements import fetch_value

WORKER = "worker-1"
# A checkpoint needs about 10 writes of this size.
FILLER_SIZE = 2_000_000


def list_segments(directory):
    return sorted(directory.glob("log/*.segment"))


def write_until_checkpoint(connection, directory):
    oldest_segment = list_segments(directory)[0]

    def write_filler():
        connection.execute("UPDATE filler SET data = %b", [os.urandom(FILLER_SIZE)])
        return not oldest_segment.exists()

    assert poll_until(write_filler, 120), "no log segment has been released"


def test_missing_files_are_detected(start_cluster, tmp_path):
    """REP-22, UPG-3: the only worker records the loss of files, and deletes no table file."""
    cluster = start_cluster(
        workers=1, replicas=1, coordinators=1, shards=1, threads=1, memory_mib=256
    )
    directory = cluster.directory / WORKER
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE filler (id int PRIMARY KEY, data bytea)")
        connection.execute("INSERT INTO filler VALUES (1, '')")
        write_until_checkpoint(connection, directory)
        connection.execute("INSERT INTO filler VALUES (2, '')")
    cluster.kill_nodes(WORKER)
    image_directory = shutil.copytree(directory, tmp_path / "image")

    lost_path_lists = [
        list_segments(directory)[-1:],
        list_segments(directory),
        [directory / "rocksdb/CURRENT", *directory.glob("rocksdb/*.log")],
        sorted(directory.glob("rocksdb/MANIFEST-*")),
        sorted(directory.glob("rocksdb/*.sst")),
        sorted(path for path in directory.glob("rocksdb/*") if path.is_file()),
    ]
    for lost_paths in lost_path_lists:
        for path in lost_paths:
            path.unlink()
        table_paths = set(directory.glob("rocksdb/*.sst"))
        cluster.start_node(WORKER)
        check_promise(
            poll_until((directory / "corruption").exists, 30),
            f"expected the detection of the loss of {[path.name for path in lost_paths]}",
        )
        cluster.kill_nodes(WORKER)
        check_equal(table_paths - set(directory.glob("rocksdb/*.sst")), set())
        (directory / "corruption").unlink()
        for name in ("log", "rocksdb"):
            shutil.rmtree(directory / name)
            shutil.copytree(image_directory / name, directory / name)
        for path in directory.glob("newest_segment.*"):
            path.rename(directory / next(image_directory.glob("newest_segment.*")).name)

    cluster.start_nodes()
    check_equal(fetch_value(cluster.open_connection(), "SELECT count(*) FROM filler"), 2)

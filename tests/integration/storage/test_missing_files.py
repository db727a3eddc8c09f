"""A worker starts without some of its files."""

import os
import shutil

from harness.concurrency import poll_until
from harness.promises import check_equal, check_promise
from harness.statements import fetch_value

WORKER = "worker-1"
# A checkpoint needs about 10 writes of this size.
FILLER_SIZE = 2_000_000
DIGEST_QUERY = "SELECT array_agg(md5(data) ORDER BY id) FROM filler"


def list_segments(directory):
    return sorted(directory.glob("log/*.segment"))


def write_until_checkpoint(connection, directory):
    oldest_segment = list_segments(directory)[0]

    def write_filler():
        connection.execute("UPDATE filler SET data = %b", [os.urandom(FILLER_SIZE)])
        return not oldest_segment.exists()

    assert poll_until(write_filler, 120), "no log segment has been released"


def check_loss_detection(cluster, directory, lost_paths):
    for path in lost_paths:
        path.unlink()
    cluster.start_node(WORKER)
    check_promise(
        poll_until((directory / "corruption").exists, 30),
        f"expected the detection of the loss of {[path.name for path in lost_paths]}",
    )
    cluster.kill_nodes(WORKER)
    (directory / "corruption").unlink()


def restore_directories(directory, image_directory, *names):
    for name in names:
        shutil.rmtree(directory / name)
        shutil.copytree(image_directory / name, directory / name)
    for path in directory.glob("newest_segment.*"):
        path.rename(directory / next(image_directory.glob("newest_segment.*")).name)


def test_missing_files_are_detected(start_cluster, tmp_path):
    """REP-22, UPG-3: the only worker records the loss of files, and keeps its remaining data."""
    cluster = start_cluster(
        workers=1, replicas=1, coordinators=1, shards=1, threads=1, memory_mib=256
    )
    directory = cluster.directory / WORKER
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE filler (id int PRIMARY KEY, data bytea)")
        connection.execute("INSERT INTO filler VALUES (1, '')")
        write_until_checkpoint(connection, directory)
        connection.execute("INSERT INTO filler VALUES (2, '')")
        expected_digests = fetch_value(connection, DIGEST_QUERY)
    cluster.kill_nodes(WORKER)
    image_directory = shutil.copytree(directory, tmp_path / "image")

    table_paths = set(directory.glob("rocksdb/*.sst"))
    for lost_paths in [
        [directory / "rocksdb/CURRENT", *directory.glob("rocksdb/*.log")],
        sorted(directory.glob("rocksdb/MANIFEST-*")),
        sorted(table_paths),
        sorted(path for path in directory.glob("rocksdb/*") if path.is_file()),
    ]:
        check_loss_detection(cluster, directory, lost_paths)
        check_equal(table_paths - set(lost_paths) - set(directory.glob("rocksdb/*.sst")), set())
        restore_directories(directory, image_directory, "log", "rocksdb")

    # An intact store opens before the log, and repeats a compaction that the kill has interrupted,
    # which replaces table files. So the store is not restored, and the last query checks its data.
    for lost_paths in [list_segments(directory)[-1:], list_segments(directory)]:
        check_loss_detection(cluster, directory, lost_paths)
        restore_directories(directory, image_directory, "log")

    cluster.start_nodes()
    check_equal(fetch_value(cluster.open_connection(), DIGEST_QUERY), expected_digests)
    check_equal(len(expected_digests), 2)

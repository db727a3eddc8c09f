"""A worker with corrupt files never serves them, and is repaired from the other replicas."""

from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness.concurrency import wait_until

# More than the row cache holds, so that a scan reads the table files.
ROW_COUNT = 9000
SUMMARY_QUERY = "SELECT count(*), sum(id) FROM documents WHERE body = repeat(md5(id::text), 8)"
EXPECTED_SUMMARY = (ROW_COUNT, ROW_COUNT * (ROW_COUNT + 1) // 2)


def load_documents(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("SELECT create_distributed_table('documents', 'id')")
        for first_id in range(1, ROW_COUNT, 100):
            connection.execute(
                "INSERT INTO documents SELECT id, repeat(md5(id::text), 8)"
                f" FROM generate_series({first_id}, {first_id + 99}) id"
            )


def has_all_documents(cluster):
    """False while a shard is unavailable. A wrong answer fails the test."""
    with suppress(psycopg.errors.SerializationFailure), cluster.open_connection() as connection:
        assert connection.execute(SUMMARY_QUERY).fetchone() == EXPECTED_SUMMARY
        return True
    return False


def overwrite_bytes(cluster, name, pattern, get_offset=lambda file_size: 100):
    paths = list(Path(cluster.get_node(name)["data_dir"]).glob(pattern))
    assert paths
    for path in paths:
        # A compaction can have deleted the file.
        with suppress(FileNotFoundError), path.open("r+b") as file:
            file.seek(get_offset(path.stat().st_size))
            file.write(b"\xff" * 16)


def check_replica_is_complete(cluster, name):
    """With one other worker down, `name` is part of every shard's majority."""
    cluster.start_nodes()
    with cluster.open_connection() as connection:
        query = "SELECT count(*) FROM tessera_shards WHERE primary_worker = %s"
        wait_until(lambda: connection.execute(query, [name]).fetchone() == (2,))
    cluster.kill_nodes("worker-2")
    wait_until(lambda: has_all_documents(cluster))


@pytest.fixture
def loaded_cluster(create_cluster):
    cluster = create_cluster(workers=3, shards=6, threads=1, cache_mib=1)
    load_documents(cluster)
    return cluster


def test_corrupt_log_is_repaired_at_startup(loaded_cluster):
    loaded_cluster.kill_nodes("worker-1")
    overwrite_bytes(loaded_cluster, "worker-1", "log/*.segment")
    check_replica_is_complete(loaded_cluster, "worker-1")
    assert "discarded the corrupt data" in loaded_cluster.read_log("worker-1")


def test_corrupt_table_file_stops_the_worker_and_is_repaired(loaded_cluster):
    # Otherwise a running compaction or the block cache can hold an intact copy of the block.
    with loaded_cluster.open_connection() as connection:
        connection.execute("VACUUM FULL")
    # The middle of shard 0, the first of 6. The scan does not read the first block from disk.
    overwrite_bytes(loaded_cluster, "worker-1", "rocksdb/*.sst", lambda file_size: file_size // 12)
    wait_until(lambda: has_all_documents(loaded_cluster))
    assert "worker-1" not in loaded_cluster.get_pids()
    check_replica_is_complete(loaded_cluster, "worker-1")
    assert "discarded the corrupt data" in loaded_cluster.read_log("worker-1")


def test_corrupt_data_is_kept_while_the_other_replicas_have_no_majority(loaded_cluster):
    names = ["worker-1", "worker-2"]
    loaded_cluster.kill_nodes(*names)
    for name in names:
        overwrite_bytes(loaded_cluster, name, "log/*.segment")
    result = loaded_cluster.run_command("start", "--timeout", 12, check=False)
    assert result.returncode != 0
    for name in names:
        assert "the data is corrupt" in loaded_cluster.read_log(name)
        assert list(Path(loaded_cluster.get_node(name)["data_dir"]).glob("log/*.segment"))

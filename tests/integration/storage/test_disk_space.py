"""Deleted rows give their space back, and a full disk refuses writes without stopping a worker."""

import errno
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness.concurrency import poll_until, wait_until
from harness.placements import read_placements
from harness.promises import check_equal, check_promise, intermittent_bug, known_bug

MIB = 1 << 20
WORKERS = ["worker-1", "worker-2", "worker-3"]
SETTINGS = {"workers": 3, "shards": 6, "threads": 1, "cache_mib": None, "memory_mib": 256}
# 1 MB that does not compress below a half.
INSERT_STATEMENT = """
INSERT INTO documents SELECT id, (SELECT string_agg(md5(id || '.' || part), '')
                                  FROM generate_series(1, 320) part)
FROM generate_series(%s * 100, %s * 100 + 99) id"""
NAMESPACE_VARIABLE = "TESSERA_TEST_HAS_MOUNT_NAMESPACE"
UNSHARE_COMMAND = ["unshare", "--user", "--map-root-user", "--mount"]


def create_table(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    connection.execute("SELECT create_distributed_table('documents', 'id')")
    return connection


def try_insert(connection, batch_index):
    """False if the disk is full or a primary is being replaced."""
    with suppress(psycopg.errors.DiskFull, psycopg.errors.SerializationFailure):
        connection.execute(INSERT_STATEMENT, [batch_index] * 2)
        return True
    return False


def count_rows(connection):
    return connection.execute("SELECT count(*) FROM documents").fetchone()[0]


def get_table_file_size(cluster):
    size = 0
    for path in cluster.directory.glob("worker-*/rocksdb/*.sst"):
        with suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


@intermittent_bug
@pytest.mark.exclusive
def test_large_delete_is_reclaimed_late(create_cluster):
    """An idle cluster frees 7.5 million deleted rows within two minutes. Needs 8 GB of disk."""
    # The load alone can exceed TEST_TIMEOUT_SECONDS.
    signal.alarm(900)
    cluster = create_cluster(workers=3, threads=1, cache_mib=None, memory_mib=1024)
    with cluster.open_connection() as connection:
        connection.execute(
            "CREATE TABLE orders (id bigint PRIMARY KEY, listing_id bigint, details text);"
            "SELECT create_distributed_table('orders', 'id'); CREATE INDEX ON orders (listing_id)"
        )
        for first_id in range(0, 15_000_000, 50_000):
            connection.execute(
                "INSERT INTO orders SELECT id, id * 7919 % 1000000, md5(id::text)"
                f" FROM generate_series({first_id}::bigint, {first_id + 49_999}) AS id"
            )
        connection.execute("VACUUM orders")
        loaded_size = get_table_file_size(cluster)
        connection.execute("DELETE FROM orders WHERE listing_id % 2 = 0")
    has_shrunk = poll_until(lambda: get_table_file_size(cluster) <= 0.8 * loaded_size, 120, 1)
    size_ratio = get_table_file_size(cluster) / loaded_size
    check_promise(has_shrunk, f"expected a size ratio of 0.8 within 120 s; got {size_ratio:.2f}")


@pytest.mark.parametrize("statement", ["VACUUM documents", "VACUUM FULL"])
def test_vacuum_frees_deleted_rows(create_cluster, statement):
    cluster = create_cluster(**SETTINGS)
    with create_table(cluster) as connection:
        assert all(try_insert(connection, index) for index in range(20))
        connection.execute("VACUUM documents")
        loaded_size = get_table_file_size(cluster)
        assert loaded_size > 30 * MIB
        connection.execute("DELETE FROM documents WHERE id >= 100")
        connection.execute(statement)
        (size,) = connection.execute("SELECT pg_total_relation_size('documents')").fetchone()
        assert size < loaded_size / 3 / 10
        wait_until(lambda: get_table_file_size(cluster) < loaded_size / 10, timeout_seconds=10)
        assert count_rows(connection) == 100


def rerun_in_mount_namespace(request):
    """Returns False inside the namespace, and True once the test has passed there."""
    if NAMESPACE_VARIABLE in os.environ:
        return False
    if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    subprocess.run([*UNSHARE_COMMAND, sys.executable, "-m", "pytest", "-p", "no:cacheprovider",
                    f"{__file__}::{request.node.name}"],
                   env={**os.environ, NAMESPACE_VARIABLE: "1"}, check=True)
    return True


@pytest.fixture
def create_small_cluster(create_cluster):
    """A function that returns a cluster in which each worker has a file system of `size_mib`."""
    mount_points = []

    def create_on_tmpfs(size_mib=128, **settings):
        cluster = create_cluster(**SETTINGS | settings)
        cluster.stop_nodes()
        for name in cluster.list_nodes("worker"):
            directory = cluster.directory / name
            original = directory.rename(directory.with_suffix(".original"))
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", name,
                            directory], check=True)
            mount_points.append(directory)
            subprocess.run(["cp", "-a", f"{original}/.", directory], check=True)
        cluster.start_nodes()
        return cluster

    yield create_on_tmpfs
    for directory in mount_points:
        subprocess.run(["umount", "--lazy", directory], check=True)


def fill_disk(path: Path):
    """Writes until the kernel reports ENOSPC. The worker can free space at any time afterwards."""
    with pytest.raises(OSError) as failure, path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(MIB))
    assert failure.value.errno == errno.ENOSPC


def test_full_disks_refuse_writes_until_rows_are_deleted(request, create_small_cluster):
    if rerun_in_mount_namespace(request):
        return
    cluster = create_small_cluster()
    pids = cluster.get_pids()
    with create_table(cluster) as connection:
        batch_count = 0
        with pytest.raises(psycopg.errors.DiskFull, match="no space left"):
            while batch_count < 1000:
                with suppress(psycopg.errors.SerializationFailure):
                    connection.execute(INSERT_STATEMENT, [batch_count] * 2)
                    batch_count += 1
        assert batch_count >= 10
        assert count_rows(connection) == 100 * batch_count
        connection.execute("DELETE FROM documents WHERE id >= 100")
        # Needs more space than was free before the DELETE.
        for index in range(1, batch_count // 2):
            wait_until(lambda: try_insert(connection, index), timeout_seconds=120)
        assert count_rows(connection) == 100 * (batch_count // 2)
    assert cluster.get_pids() == pids


@pytest.mark.slow
def test_insert_that_fills_the_disks_frees_them_again(request, create_small_cluster):
    """The first rows are stored in the table while the transaction runs, and must be purged."""
    if rerun_in_mount_namespace(request):
        return
    cluster = create_small_cluster(size_mib=400)
    pids = cluster.get_pids()
    with create_table(cluster) as connection:
        assert try_insert(connection, 0)
        with pytest.raises(psycopg.errors.DiskFull), connection.transaction():
            for index in range(1, 1000):
                connection.execute(INSERT_STATEMENT, [index] * 2)
        assert count_rows(connection) == 100
        wait_until(lambda: get_table_file_size(cluster) < 30 * MIB, timeout_seconds=180)
        assert try_insert(connection, 1)
        assert count_rows(connection) == 200
    assert cluster.get_pids() == pids


def test_slot_is_invalidated_before_the_disk_is_full(request, create_small_cluster):
    if rerun_in_mount_namespace(request):
        return
    cluster = create_small_cluster()
    with cluster.open_connection(replication="database") as connection:
        connection.execute("CREATE_REPLICATION_SLOT unread LOGICAL pgoutput")
    with create_table(cluster) as connection:
        def check_slot(condition):
            return connection.execute(f"SELECT {condition} FROM pg_replication_slots").fetchone()[0]

        wait_until(lambda: check_slot("now() - confirmed_flush_time > '30s'"))
        batch_index = 0
        while not poll_until(lambda: check_slot("invalidation_reason ~ 'disk space'"), 0.5):
            assert try_insert(connection, batch_index)
            batch_index += 1
        assert batch_index >= 8, f"the slot was invalidated after only {batch_index} batches"
    assert not any("the disk is full" in cluster.read_log(name) for name in WORKERS)


def test_one_disk_without_any_space_stops_nothing(request, create_small_cluster):
    if rerun_in_mount_namespace(request):
        return
    cluster = create_small_cluster()
    pids = cluster.get_pids()
    filler_path = cluster.directory / "worker-1/filler"
    with create_table(cluster) as connection:
        fill_disk(filler_path)
        wait_until(lambda: "the disk is full" in cluster.read_log("worker-1"))
        for index in range(12):
            wait_until(lambda: try_insert(connection, index))
        wait_until(lambda: "a write waits" in cluster.read_log("worker-1"))
        assert count_rows(connection) == 1200
        filler_path.unlink()
        query = "SELECT count(*) FROM tessera_shards WHERE primary_worker = 'worker-1'"
        wait_until(lambda: connection.execute(query).fetchone() == (2,))
        assert cluster.get_pids() == pids
        cluster.kill_nodes("worker-2")
        wait_until(lambda: try_insert(connection, 12))
        assert count_rows(connection) == 1300


def test_dropped_table_frees_disks_without_any_space(request, create_small_cluster):
    if rerun_in_mount_namespace(request):
        return
    cluster = create_small_cluster()
    with create_table(cluster) as connection:
        for index in range(20):
            wait_until(lambda: try_insert(connection, index))
        connection.execute("VACUUM documents")
        loaded_size = get_table_file_size(cluster)
        for name in WORKERS:
            fill_disk(cluster.directory / name / "filler")
            wait_until(lambda: "the disk is full" in cluster.read_log(name))
        connection.execute("DROP TABLE documents")
        wait_until(lambda: get_table_file_size(cluster) < loaded_size / 10, timeout_seconds=60)


def insert_indexed_rows(connection, row_count):
    """Stops early on a full disk. A tombstone of a global index is as large as its entry."""
    connection.execute("CREATE UNIQUE INDEX ON documents (body)")
    with suppress(psycopg.errors.DiskFull):
        for start_id in range(0, row_count, 10_000):
            with suppress(psycopg.errors.SerializationFailure):
                connection.execute("INSERT INTO documents SELECT id, sha512(id::text::bytea) "
                                   f"FROM generate_series({start_id}, {start_id + 9999}) id")


def limit_free_space(cluster, byte_count, names=WORKERS):
    for name in names:
        path = cluster.directory / name / "filler"
        fill_disk(path)
        os.truncate(path, path.stat().st_size - byte_count)
        wait_until(lambda: "the disk is full" in cluster.read_log(name))


@pytest.mark.exclusive
def test_compaction_without_space_is_canceled(request, create_small_cluster):
    if rerun_in_mount_namespace(request):
        return
    cluster = create_small_cluster(size_mib=300)
    pids = cluster.get_pids()
    with create_table(cluster) as connection:
        for index in range(60):
            wait_until(lambda: try_insert(connection, index))
        connection.execute("VACUUM documents")
        loaded_size = get_table_file_size(cluster)
        query = "SELECT id, md5(body) FROM documents ORDER BY id"
        expected_rows = [row for row in connection.execute(query) if row[0] % 5 >= 2]
        connection.execute("SET statement_timeout = '60s'")

        def try_canceling_compaction():
            """False if a compaction that was already running has freed enough space."""
            limit_free_space(cluster, 4 * MIB)
            execute_with_retries(connection, "VACUUM FULL documents")
            return any("canceled a compaction" in cluster.read_log(name) for name in WORKERS)

        wait_until(try_canceling_compaction)
        # The remaining rows exceed the free space, so only rewrites of single files succeed.
        execute_with_retries(connection, "DELETE FROM documents WHERE id % 5 < 2")
        wait_until(lambda: get_table_file_size(cluster) < 0.8 * loaded_size, timeout_seconds=150)
        assert execute_with_retries(connection, query).fetchall() == expected_rows
    assert cluster.get_pids() == pids


@pytest.mark.exclusive
def test_delete_that_exceeds_the_free_space_is_refused(request, create_small_cluster):
    if rerun_in_mount_namespace(request):
        return
    cluster = create_small_cluster(size_mib=400)
    with create_table(cluster) as connection:
        insert_indexed_rows(connection, 250_000)
        connection.execute("VACUUM documents")
        row_count = count_rows(connection)
        limit_free_space(cluster, 8 * MIB)
        connection.execute("SET statement_timeout = '60s'")
        with pytest.raises(psycopg.errors.DiskFull, match="Delete fewer rows"):
            execute_with_retries(connection, "DELETE FROM documents")
        assert execute_with_retries(connection, "SELECT FROM documents").rowcount == row_count
        execute_with_retries(connection, "DELETE FROM documents WHERE id < 100")
        execute_with_retries(connection, "DROP TABLE documents")
    with create_table(cluster) as connection:
        wait_until(lambda: try_insert(connection, 0), timeout_seconds=120)


@pytest.mark.exclusive
def test_large_delete_fails_on_full_disks(request, create_small_cluster):
    """DISK-2: a DELETE works even if its tombstones exceed the free space."""
    if rerun_in_mount_namespace(request):
        pytest.xfail("known bug")
    request.applymarker(known_bug)
    cluster = create_small_cluster(size_mib=400)
    with create_table(cluster) as connection:
        insert_indexed_rows(connection, 250_000)
        connection.execute("VACUUM documents")
        limit_free_space(cluster, 8 * MIB)
        connection.execute("SET statement_timeout = '60s'")
        with suppress(psycopg.errors.DiskFull):
            execute_with_retries(connection, "DELETE FROM documents")
        check_equal(count_rows(connection), 0)


def lose_statement_on_full_disks(cluster, connection, statement, catalog_loses_commits=True):
    """Abandons two workers, and leaves the others too little space for a copy of a table."""
    assert cluster.wait_for_catch_up()
    replicas = read_placements(connection)[0][1]
    lost_workers = replicas[1:]
    (other_worker,) = set(cluster.list_nodes("worker")) - set(replicas)
    lagging_worker = replicas[0] if catalog_loses_commits else other_worker
    cluster.kill_nodes(lagging_worker)
    execute_with_retries(connection, statement)
    cluster.kill_nodes(*lost_workers)
    cluster.start_node(lagging_worker)
    limit_free_space(cluster, 30 * MIB, [replicas[0], other_worker])
    for name in lost_workers:
        cluster.run_admin("abandon", name, "--accept-data-loss", "--accept-table-loss")


@pytest.mark.exclusive
@pytest.mark.parametrize(
    ("change", "catalog_loses_commits"),
    [
        ("ALTER body TYPE bytea USING body::bytea", False),
        ("ALTER body TYPE bytea USING body::bytea", True),
        ("ADD note text", True),
    ],
)
def test_drop_of_lost_table_needs_no_space(
    request, create_small_cluster, change, catalog_loses_commits
):
    """DISK-2, REP-13: a lost table can be dropped although no copy of it fits on the disks."""
    if rerun_in_mount_namespace(request):
        return
    cluster = create_small_cluster(size_mib=300, workers=4, shards=16)
    with create_table(cluster) as connection:
        assert try_insert(connection, 0)
        statement = f"ALTER TABLE documents {change}"
        lose_statement_on_full_disks(cluster, connection, statement, catalog_loses_commits)
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            execute_with_retries(connection, "SELECT count(*) FROM documents")
        execute_with_retries(connection, "DROP TABLE documents")
        execute_with_retries(connection, "CREATE TABLE documents ()")
        check_equal(count_rows(connection), 0)


@pytest.mark.exclusive
def test_one_full_disk_fails_writes_beside_dead_replica(request, create_small_cluster):
    """REP-12: writes get 53100 only if a majority of the replicas is full."""
    if rerun_in_mount_namespace(request):
        pytest.xfail("known bug")
    request.applymarker(known_bug)
    cluster = create_small_cluster(size_mib=400)
    with create_table(cluster) as connection:
        limit_free_space(cluster, 16 * MIB, ["worker-2"])
        wait_until(lambda: try_insert(connection, 0))
        cluster.kill_nodes("worker-1")
        check_equal(bool(poll_until(lambda: try_insert(connection, 1), 10)), True)


def execute_with_retries(connection, statement):
    """Repeats `statement` while it fails because a primary is being replaced."""
    cursor = connection.cursor()

    def try_execute():
        with suppress(psycopg.errors.SerializationFailure):
            return cursor.execute(statement)

    wait_until(try_execute)
    return cursor


@pytest.mark.exclusive
@pytest.mark.parametrize("full_disk_count", [1, 2])
def test_restore_fails_only_on_a_full_majority(
    request, create_cluster, create_small_cluster, tmp_path, full_disk_count
):
    """BAK-3: a restore repeats the writes that a full primary refuses until its failover."""
    if rerun_in_mount_namespace(request):
        return
    source_cluster = create_cluster(**SETTINGS)
    with create_table(source_cluster) as connection:
        wait_until(lambda: try_insert(connection, 0))
    source_cluster.run_tool("backup", tmp_path / "backup")
    source_cluster.stop_nodes()
    cluster = create_small_cluster()
    with cluster.open_connection() as connection:
        limit_free_space(cluster, 20 * MIB, WORKERS[:full_disk_count])
        restore = cluster.run_tool("restore", tmp_path / "backup", check=False)
        if full_disk_count == 1:
            assert restore.returncode == 0, restore.stdout
            assert execute_with_retries(connection, "SELECT FROM documents").rowcount == 100
        else:
            assert restore.returncode == 1 and "no space left" in restore.stdout

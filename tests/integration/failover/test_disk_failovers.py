"""A worker that cannot write or read loses its primaries."""

import os
import signal
import subprocess
import time

import psycopg
import pytest

from harness.concurrency import poll_until, start_thread
from harness.placements import find_keys, read_placements, read_replica_roles
from harness.promises import check_promise
from harness.session import retry_query
from harness.statements import load_random_rows

SHARD_COUNT = 16
TIMEOUT_SECONDS = 20


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_two_hung_disks_block_failover(start_partitioned_cluster, disk_faults):
    """REP-4: a shard fails over if the disks of its primary and of another worker hang."""
    cluster = start_partitioned_cluster(workers=8, shards=SHARD_COUNT)
    session = cluster.open_session()
    session.run_query(
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance int);"
        "SELECT create_distributed_table('accounts', 'id');"
        "INSERT INTO accounts SELECT n, 0 FROM generate_series(1, 500) n"
    )
    placements = [
        read_replica_roles(session.connection, shard_id) for shard_id in range(SHARD_COUNT)
    ]
    primary, followers = placements[1]
    peer = next(
        name
        for other_primary, other_followers in placements
        if primary in [other_primary, *other_followers]
        for name in [other_primary, *other_followers]
        if name not in [primary, *followers]
    )
    shard_keys = [
        find_keys(session.connection, "accounts", shard_id, 2) for shard_id in range(SHARD_COUNT)
    ]
    writer_sessions = [cluster.open_session() for _ in shard_keys]
    end_time = time.monotonic() + TIMEOUT_SECONDS + 10

    def update_row(writer_session, key):
        while time.monotonic() < end_time:
            writer_session.try_query(f"UPDATE accounts SET balance = balance + 1 WHERE id = {key}")
            time.sleep(0.1)

    for writer_session, keys in zip(writer_sessions, shard_keys):
        start_thread(update_row, writer_session, keys[0])
    time.sleep(2)
    hung_names = [primary, peer]
    for name in hung_names:
        cluster.set_sync_delay(name, 600_000)
    print(f"hung disks: {hung_names}; the probed shard is on {primary} and {followers}")
    update = f"UPDATE accounts SET balance = -1 WHERE id = {shard_keys[1][1]}"
    time.sleep(TIMEOUT_SECONDS)
    write = start_thread(retry_query, cluster.open_session(), update, 5)
    is_done = poll_until(write.done, 9)
    final_primary = read_replica_roles(session.connection, 1)[0]
    check_promise(
        final_primary != primary and is_done and write.result().sqlstate is None,
        f"expected another primary than {primary} and a successful UPDATE after"
        f" {TIMEOUT_SECONDS} s; got the primary {final_primary}, and"
        f" {write.result() if is_done else 'no response'}",
    )


MAX_GAP_SECONDS = 20
INSERT_COUNT = 600


def use_all_inodes(directory):
    for file_number in range(10000):
        try:
            (directory / f"other_file_{file_number}").touch()
        except OSError:
            return
    raise RuntimeError("the file system has no limit of inodes")


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_enospc_without_failover(start_cluster, request):
    """DISK-2, REP-4: writes continue if the primary's file system has no free inode."""
    cluster = start_cluster(workers=3, shards=1, cache_mib=32, memory_mib=256)
    cluster.kill_nodes("worker-1", signal_number=signal.SIGTERM)
    mount_point = cluster.directory / "worker-1"
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=8g,nr_inodes=300,mode=0700", "tmpfs", mount_point],
        check=True,
    )
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", mount_point], check=True))
    cluster.start_node("worker-1")
    connection = cluster.open_connection()
    time.sleep(1)
    assert cluster.wait_for_catch_up() and poll_until(
        lambda: read_placements(connection)[0][0] == "worker-1", 30
    ), "worker-1 is not the primary of shard 0"
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, payload bytea)")
    load_random_rows(connection, "documents", 10000, first_id=INSERT_COUNT)
    connection.execute("SELECT tessera_move_shard(0, 'worker-1')")
    time.sleep(3)
    use_all_inodes(mount_point)

    connection.execute("SET statement_timeout = '5s'")
    commit_time, row_id, sqlstates = time.monotonic(), 0, set()
    while row_id < INSERT_COUNT and time.monotonic() - commit_time < MAX_GAP_SECONDS:
        try:
            connection.execute(
                "INSERT INTO documents VALUES (%s, %b) ON CONFLICT DO NOTHING",
                [row_id, os.urandom(100000)],
            )
            commit_time, row_id = time.monotonic(), row_id + 1
            time.sleep(0.01)
        except psycopg.Error as error:
            sqlstates.add(error.sqlstate)
            time.sleep(0.1)
        use_all_inodes(mount_point)
    primary = read_placements(cluster.open_connection())[0][0]
    check_promise(
        row_id == INSERT_COUNT,
        f"expected {INSERT_COUNT} inserts without a gap of {MAX_GAP_SECONDS} s; got {row_id},"
        f" the errors {sorted(sqlstates)} and the primary {primary}",
    )


def test_worker_with_hung_reads_loses_primaries(start_cluster, disk_faults):
    """A query that waits for a hung read continues on another replica, although syncs succeed."""
    cluster = start_cluster(workers=3, shards=1, memory_mib=256)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, payload bytea)")
    load_random_rows(connection, "documents", 6000)
    assert cluster.wait_for_catch_up()
    primary = read_placements(connection)[0][0]
    flag_path = cluster.get_disk_flag_path(primary).with_suffix(".reads")
    flag_path.touch()
    try:
        query = "SELECT count(payload) FROM documents"
        read = start_thread(cluster.open_session().fetch_value, query)
        check_promise(
            poll_until(read.done, TIMEOUT_SECONDS) and read.result() == 6000,
            f"expected a result within {TIMEOUT_SECONDS} s while the reads of {primary} hang",
        )
        assert read_placements(connection)[0][0] != primary, "the query has read no table file"
    finally:
        flag_path.unlink()

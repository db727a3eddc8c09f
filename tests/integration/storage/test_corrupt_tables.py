"""A worker with a corrupt RocksDB file is repaired without an operator."""

import random
import signal
import time

import psycopg
import pytest

from harness.concurrency import poll_until
from harness.placements import move_to_spare_worker
from harness.promises import BrokenPromiseError, check_promise
from harness.statements import load_random_rows
from harness.table_file_format import find_filter_partition_byte, flip_bits

WORKER, MAX_START_COUNT = "worker-1", 3


def test_corrupt_current_file_is_never_repaired(start_cluster):
    """REP-8, UPG-3: a worker whose CURRENT file names no MANIFEST copies its shards again."""
    cluster = start_cluster(workers=3, coordinators=1, shards=3, memory_mib=256)
    with cluster.open_connection() as connection:
        connection.execute(
            "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)"
        )
    cluster.kill_nodes(WORKER, signal_number=signal.SIGTERM)
    path = cluster.directory / WORKER / "rocksdb" / "CURRENT"
    flip_bits(path, len("MANIFEST-0"), 1)
    for start_count in range(1, MAX_START_COUNT + 1):
        cluster.start_node(WORKER)
        if not poll_until(lambda: not cluster.is_node_running(WORKER), 8):
            has_caught_up = cluster.wait_for_catch_up()
            check_promise(
                has_caught_up,
                f"expected a repair; start {start_count} has caught up: {has_caught_up}",
            )
            return
    print(cluster.read_log(WORKER).splitlines()[-1])
    raise BrokenPromiseError(f"expected a repair; got {MAX_START_COUNT} failed starts")


ROW_COUNT, MAX_EXIT_COUNT = 10000, 4


@pytest.mark.exclusive
def test_corrupt_filter_block_causes_crash_loop(start_cluster):
    """REP-8, UPG-3: a corrupt filter partition leads to a repair, not to repeated exits."""
    cluster = start_cluster(workers=4, coordinators=1, shards=1, cache_mib=16, memory_mib=256)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, payload bytea)")
    load_random_rows(connection, "orders", ROW_COUNT, first_id=1, payload_size=3000)
    worker = move_to_spare_worker(cluster, connection, 0)
    connection.execute("VACUUM FULL")
    cluster.kill_nodes(worker, signal_number=signal.SIGTERM)
    table_paths = list((cluster.directory / worker / "rocksdb").glob("*.sst"))
    path = max(table_paths, key=lambda table_path: table_path.stat().st_size)
    contents = path.read_bytes()
    print(f"{len(table_paths)} table files; corrupting {path.name} of {len(contents)} bytes")
    flip_bits(path, find_filter_partition_byte(contents), 1)
    cluster.start_node(worker)

    exit_count, error_count, deadline = 0, 0, time.monotonic() + 100
    is_repaired = False
    while exit_count < MAX_EXIT_COUNT and not is_repaired and time.monotonic() < deadline:
        for _ in range(200):
            row_id = random.randint(1, ROW_COUNT)
            try:
                connection.execute("SELECT id FROM orders WHERE id = %s", [row_id])
            except psycopg.errors.OperationalError:
                error_count += 1
        if not cluster.is_node_running(worker):
            exit_count += 1
            print(cluster.read_log(worker).splitlines()[-1].replace(str(cluster.directory), ""))
            cluster.start_node(worker)
        is_repaired = "discarded the corrupt data" in cluster.read_log(worker)
    assert exit_count > 0 or is_repaired, "the worker never read the corrupt block"
    check_promise(
        exit_count < MAX_EXIT_COUNT,
        f"expected one exit and a repair; got {exit_count} exits, repaired: {is_repaired},"
        f" {error_count} client errors",
    )

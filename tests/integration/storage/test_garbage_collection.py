"""One faulty worker does not stop garbage collection."""

import signal
import threading
import time

import pytest

from harness.concurrency import poll_until
from harness.preload import build_clock_environment
from harness.promises import check_promise
from harness.statements import load_random_rows, try_statement

MAX_REMAINING_MIB = 10
RECLAIM_TIMEOUT_SECONDS = 60
HEALTHY_WORKERS = ["worker-2", "worker-3"]


@pytest.mark.exclusive
def test_hung_worker_stops_garbage_collection(start_cluster, disk_faults):
    """DISK-1: healthy workers reclaim deleted rows while a read is blocked on a hung disk."""
    cluster = start_cluster(workers=3, shards=1, cache_mib=16, memory_mib=256)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, payload bytea)")
    load_random_rows(connection, "documents", 6000)
    cluster.kill_nodes("worker-1")
    cluster.start_node("worker-1")
    time.sleep(1)
    assert cluster.wait_for_catch_up(), "worker-1 has not caught up"
    connection.execute("SELECT tessera_move_shard(0, 'worker-1')")
    connection.execute("SELECT id FROM documents WHERE id = 1")

    cluster.hang_disk("worker-1")
    for statement in ("SELECT sum(length(payload)) FROM documents", "DELETE FROM documents"):
        assert poll_until(
            lambda: try_statement(connection, statement) is None, 30
        ), f'"{statement}" has not succeeded'
    threading.Thread(
        target=try_statement, args=[connection, "VACUUM FULL documents"], daemon=True
    ).start()

    def measure_sizes_mib():
        return [cluster.measure_table_files_mib(name) for name in HEALTHY_WORKERS]

    has_shrunk = poll_until(
        lambda: max(measure_sizes_mib()) <= MAX_REMAINING_MIB, RECLAIM_TIMEOUT_SECONDS, 1
    )
    check_promise(
        has_shrunk,
        f"expected at most {MAX_REMAINING_MIB} MiB of table files on the healthy "
        f"workers within {RECLAIM_TIMEOUT_SECONDS} s; got {measure_sizes_mib()} MiB",
    )


DAY_SECONDS = 86400


def restart_worker(cluster, name, environment=None):
    cluster.kill_nodes(name, signal_number=signal.SIGTERM)
    cluster.start_node(name, environment)
    time.sleep(1)
    assert cluster.wait_for_catch_up(), f"{name} has not caught up"


@pytest.mark.exclusive
def test_wrong_wall_clock_stops_garbage_collection(start_cluster, tmp_path):
    """DISK-1, DISK-4: deleted rows are reclaimed after one worker's wall clock was a day ahead."""
    cluster = start_cluster(workers=3, memory_mib=512, shards=8)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, payload bytea)")
    connection.execute("SELECT create_distributed_table('documents', 'id')")
    restart_worker(
        cluster, "worker-1", build_clock_environment(tmp_path, "worker-1", DAY_SECONDS * 1000)
    )
    time.sleep(6)  # The failback takes 3 s.
    load_random_rows(connection, "documents", 100, first_id=100000, payload_size=1)
    restart_worker(cluster, "worker-1")
    time.sleep(6)

    load_random_rows(connection, "documents", 6000)
    connection.execute("DELETE FROM documents")
    for _ in range(2):
        connection.execute("VACUUM FULL documents")
    time.sleep(3)
    sizes_mib = [cluster.measure_table_files_mib(f"worker-{number}") for number in (1, 2, 3)]
    check_promise(
        max(sizes_mib) <= MAX_REMAINING_MIB,
        f"expected at most {MAX_REMAINING_MIB} MiB of table files per worker after DELETE of"
        f" all rows and VACUUM FULL; got {sizes_mib} MiB",
    )

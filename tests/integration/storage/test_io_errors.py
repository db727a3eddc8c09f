"""Single operations that fail with EIO."""

import errno
import os
import threading
import time

from harness.concurrency import poll_until
from harness.placements import read_placements
from harness.power_loss import COUNT, FAIL, PowerLossDisk
from harness.promises import check_promise
from harness.statements import load_random_rows, try_statement

OBSERVATION_SECONDS = 20


def test_failed_compaction_sync_keeps_acknowledging(start_cluster, tmp_path):
    """REP-8: a worker exits if the directory sync of a compaction fails."""
    cluster = start_cluster(
        start=False, workers=3, coordinators=1, shards=1, threads=1, memory_mib=2048
    )
    disk = PowerLossDisk(cluster.directory, tmp_path)
    cluster.start_nodes(env=os.environ | disk.environment)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, payload bytea)")
    load_random_rows(connection, "orders", 4000)
    worker = read_placements(connection)[0][0]
    # Only a compaction creates a table file there; a flush links one from staging/.
    output_pattern = f"*/{worker}/rocksdb/0*.sst"
    disk.arm_fault(COUNT, "create", output_pattern)
    thread = threading.Thread(target=try_statement, args=(cluster.open_connection(), "VACUUM FULL"))
    thread.start()
    assert poll_until(disk.has_fault_fired, 60, 0.001), "VACUUM FULL started no compaction"
    disk.arm_fault(FAIL, "sync_directory", f"*/{worker}/rocksdb", error_number=errno.EIO)
    assert poll_until(disk.has_fault_fired, 30, 0.01), "the compaction synced nothing"
    thread.join(30)
    commit_count, deadline = 0, time.monotonic() + OBSERVATION_SECONDS
    while cluster.is_node_running(worker) and time.monotonic() < deadline:
        statement = f"INSERT INTO orders VALUES ({-1 - commit_count})"
        commit_count += try_statement(connection, statement) is None
        time.sleep(0.1)
    print(cluster.read_log(worker).splitlines()[-1])
    is_running = cluster.is_node_running(worker)
    check_promise(
        not is_running,
        f"expected {worker} to exit; running {OBSERVATION_SECONDS} s after the"
        f" failed sync: {is_running}, with {commit_count} commits",
    )


QUERIES = {
    "coordinator-1": "SELECT note FROM orders ORDER BY note OFFSET 29999",
    "worker-1": "SELECT count(*) FROM orders a JOIN orders b ON a.id = b.id AND a.note = b.note",
}


def test_spill_io_error_aborts_worker(start_cluster, tmp_path):
    """SQL-1, MEM-3, REP-8: a failed write to a temporary file gives 58030, or an exit for a repair.
    """
    cluster = start_cluster(start=False, workers=3, coordinators=1, shards=6, memory_mib=256)
    disk = PowerLossDisk(cluster.directory, tmp_path)
    cluster.start_nodes(env=os.environ | disk.environment)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
        connection.execute("SELECT create_distributed_table('orders', 'id')")
        connection.execute(
            "INSERT INTO orders SELECT id, repeat(md5(id::text), 6) FROM generate_series(1,"
            " 30000) id"
        )
    outcomes = {}
    for name, query in QUERIES.items():
        connection = cluster.open_connection()
        connection.execute("SET work_mem = '256kB'")
        disk.arm_fault(FAIL, "write*", f"*/{name}/spill/*", error_number=errno.EIO)
        outcomes[name] = try_statement(connection, query)
        assert disk.disarm_fault(), f"{name} wrote no temporary file"
        time.sleep(2)
        if not cluster.is_node_running(name):
            print(cluster.read_log(name).splitlines()[-1])
            has_marker = (cluster.directory / name / "corruption").exists()
            outcomes[name] = "exit for a repair" if has_marker else "crash"
        elif connection.closed:
            outcomes[name] = "connection closed"
    check_promise(
        all(outcome in ("58030", "exit for a repair") for outcome in outcomes.values()),
        f"expected 58030 twice; got {outcomes}",
    )

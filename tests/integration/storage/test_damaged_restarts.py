"""All workers restart, one of them with a damaged file."""

import os
import threading
import time

import psycopg

from harness.concurrency import poll_until
from harness.power_loss import KILL_AFTER, PowerLossDisk
from harness.promises import check_promise
from harness.statements import try_statement

TIMEOUT_SECONDS = 40


def count_orders(cluster):
    try:
        with cluster.open_connection() as connection:
            connection.execute("SET statement_timeout = '5s'")
            return connection.execute("SELECT count(*) FROM orders").fetchone()[0]
    except psycopg.Error:
        return None


def insert_orders(connection, acknowledged_ids):
    """Each flush of a write buffer appends a record to the MANIFEST."""
    try:
        for row_id in range(5000):
            connection.execute(f"INSERT INTO orders VALUES ({row_id}, repeat('x', 200000))")
            acknowledged_ids.append(row_id)
    except psycopg.Error:
        return


def test_torn_manifest_append_blocks_restart(start_cluster, tmp_path):
    """REP-19, P1, P3: every shard serves after a power loss that tears an unsynced MANIFEST record.
    """
    cluster = start_cluster(
        start=False, workers=3, coordinators=1, shards=3, cache_mib=8, replicas=3, memory_mib=256
    )
    disk = PowerLossDisk(cluster.directory, tmp_path)
    cluster.start_nodes(env=os.environ | disk.environment)
    workers, acknowledged_ids = cluster.list_nodes("worker"), []
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    connection.execute("SELECT create_distributed_table('orders', 'id')")
    disk.arm_fault(
        KILL_AFTER,
        "write_pages",
        "*/worker-1/rocksdb/MANIFEST-*",
        victim_pids=[cluster.get_pids()[name] for name in workers],
    )
    threading.Thread(target=insert_orders, args=(connection, acknowledged_ids), daemon=True).start()
    assert poll_until(
        disk.has_fault_fired, 100
    ), "no MANIFEST record spanned two pages within 100 s"
    disk.disarm_fault()
    cluster.kill_nodes(*workers)
    for name in workers:
        mode = "last_page" if name == "worker-1" else "drop"
        print(name, "loses", disk.lose_unsynced_data(cluster.directory / name, mode))
    minimum_count = len(acknowledged_ids)
    for name in workers:
        cluster.start_node(name)
    poll_until(lambda: count_orders(cluster) is not None, TIMEOUT_SECONDS)
    row_count = count_orders(cluster)
    for line in cluster.read_log("worker-1").splitlines()[-2:]:
        print(line)
    marker_path = cluster.directory / "worker-1" / "corruption"
    if marker_path.exists():
        print(marker_path.read_text())
    check_promise(
        row_count is not None and row_count >= minimum_count,
        f"expected at least {minimum_count} rows within {TIMEOUT_SECONDS} s of the restart;"
        f" got {'only errors' if row_count is None else row_count}",
    )


FRAME_ALIGNMENT = 4096
FRAME_HEADER_SIZE = 48
RECOVERY_TIMEOUT_SECONDS = 40


def flip_log_byte(log_directory):
    with open(min(log_directory.glob("*.segment")), "r+b") as segment:
        contents = segment.read()
        frame_offsets = [
            offset
            for offset in range(0, len(contents), FRAME_ALIGNMENT)
            if contents[offset:offset + 4] == b"TLOG"
        ]
        assert (
            len(frame_offsets) >= 3
        ), f"the first segment has {len(frame_offsets)} frames; expected 3 or more"
        offset = frame_offsets[1] + FRAME_HEADER_SIZE - 1
        segment.seek(offset)
        segment.write(bytes([contents[offset] ^ 1]))


def test_corrupt_worker_blocks_restart(start_cluster):
    """REP-8, REP-19: every shard serves if the log of one worker has a corrupt frame."""
    cluster = start_cluster(shards=8, memory_mib=256)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        connection.execute("SELECT create_distributed_table('orders', 'id')")
        connection.execute("INSERT INTO orders SELECT generate_series(1, 1000)")
    cluster.stop_nodes()
    flip_log_byte(cluster.directory / "worker-1" / "log")
    # `cluster start` would stop the nodes again after its timeout.
    for name in cluster.nodes:
        cluster.start_node(name)
    time.sleep(5)
    outcomes = []

    def read_table():
        try:
            with cluster.open_connection() as connection:
                connection.execute("SET statement_timeout = '5s'")
                outcomes.append(try_statement(connection, "SELECT count(*) FROM orders"))
        except psycopg.Error as error:
            outcomes.append(str(error).strip().splitlines()[0])
        return outcomes[-1] is None

    is_readable = poll_until(read_table, RECOVERY_TIMEOUT_SECONDS, 1)
    stopped_nodes = cluster.list_exited_nodes()
    assert not stopped_nodes, f"{stopped_nodes} have exited"
    check_promise(
        is_readable,
        f"expected a readable table within {RECOVERY_TIMEOUT_SECONDS} s of the "
        f"start of all nodes; got {outcomes[-1] or 'the rows'}",
    )

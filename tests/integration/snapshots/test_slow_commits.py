"""Snapshots beside transactions that stay prepared on slow disks."""

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
import pytest

from harness.placements import list_keys_by_primary
from harness.preload import build_clock_environment
from harness.promises import BrokenPromiseError, check_promise

SCHEMA = """
CREATE TABLE events (key int, id int, kind text, PRIMARY KEY (key, id));
SELECT create_distributed_table('events', 'key');
CREATE TABLE unrelated (id int PRIMARY KEY);
"""


@contextmanager
def run_writers(cluster, keys, writer_count):
    """Each writer repeatedly commits one row for each of `keys`."""
    stop_event = threading.Event()

    def write_rows(writer_index, connection):
        time.sleep(writer_index * 0.23)
        for row_id in itertools.count(writer_index * 10**6):
            if stop_event.is_set():
                return
            rows = ", ".join(f"({key}, {row_id}, 'other')" for key in keys)
            connection.execute(f"INSERT INTO events VALUES {rows}")

    connections = [cluster.open_connection() for _ in range(writer_count)]
    with ThreadPoolExecutor(writer_count) as executor:
        results = executor.map(write_rows, range(writer_count), connections)
        try:
            yield
        finally:
            stop_event.set()
        list(results)


@pytest.mark.exclusive
def test_slow_commits_starve_snapshots(disk_faults, start_cluster):
    """ISO-3: beside commits that take 3 s, a reader of another table needs less than 15 s."""
    cluster = start_cluster(workers=3, shards=8)
    reader = cluster.open_connection()
    reader.execute(SCHEMA)
    reader.execute("SET statement_timeout = '15s'")
    with run_writers(cluster, range(12), writer_count=12):
        for name in cluster.list_nodes("worker"):
            cluster.set_sync_delay(name, 1000)
        time.sleep(4)
        for _ in range(5):
            try:
                reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE unrelated; COMMIT")
            except psycopg.errors.QueryCanceled as error:
                raise BrokenPromiseError("expected a snapshot within 15 s") from error


def test_snapshot_misses_observed_commit(disk_faults, start_cluster, tmp_path):
    """ISO-2: a snapshot with a payment has the order that the client had read before paying."""
    environment = build_clock_environment(tmp_path, "worker-1", 500)
    environment["LD_PRELOAD"] += " " + os.environ["LD_PRELOAD"]
    cluster = start_cluster(environment, workers=3, replicas=1, threads=1)
    reader, buyer, observer, payer = (cluster.open_connection() for _ in range(4))
    reader.execute(SCHEMA)
    reader.execute("SET default_transaction_isolation = 'repeatable read'")
    keys, stop_event = list_keys_by_primary(reader, "events"), threading.Event()
    order_key, payment_key = keys["worker-1"][0], keys["worker-3"][0]
    cluster.set_sync_delay("worker-2", 150)

    def count_anomalies():
        anomaly_count = 0
        while not stop_event.is_set():
            with reader.transaction():
                counts = dict(reader.execute("SELECT kind, count(*) FROM events GROUP BY 1"))
            anomaly_count += counts.get("payment", 0) > counts.get("order", 0)
        return anomaly_count

    with run_writers(cluster, keys["worker-2"][:8], 3), ThreadPoolExecutor(2) as executor:
        anomalies = executor.submit(count_anomalies)
        try:
            for order_id in range(30):
                time.sleep(0.2)
                order = executor.submit(
                    buyer.execute, f"INSERT INTO events VALUES ({order_key}, {order_id}, 'order')"
                )
                query = f"SELECT 1 FROM events WHERE key = {order_key} AND id = {order_id}"
                while not observer.execute(query).fetchall() and not order.done():
                    pass
                payer.execute(f"INSERT INTO events VALUES ({payment_key}, {order_id}, 'payment')")
                order.result()
        finally:
            stop_event.set()
    check_promise(
        anomalies.result() == 0,
        f"expected no snapshot with a payment but without its order; got {anomalies.result()}",
    )

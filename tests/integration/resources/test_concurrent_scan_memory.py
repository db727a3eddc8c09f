"""The memory of workers that serve the scans of very many sessions."""

import re
from pathlib import Path

import pytest

from harness.promises import check_promise, intermittent_bug
from harness.wire_client import SYNC, encode_statement


@pytest.mark.exclusive
@pytest.mark.parametrize("query", [
    pytest.param("TABLE orders", id="plain"),
    pytest.param("SELECT * FROM orders a JOIN orders b USING (id)", id="join",
                 marks=intermittent_bug)])
def test_concurrent_scans_exceed_worker_budget(start_cluster, query):
    """MEM-1: 600 partly fetched scans keep each worker within its budget."""
    cluster = start_cluster(workers=3, shards=16, memory_mib=256)
    cluster.open_connection().execute(
        """CREATE TABLE orders (id int PRIMARY KEY, note text);
        SELECT create_distributed_table('orders', 'id');
        INSERT INTO orders SELECT generate_series(1, 30000), repeat('x', 200)"""
    )
    connections = [cluster.open_wire_connection(timeout_seconds=80) for _ in range(600)]
    scan = encode_statement(query, portal="scan", row_limit=10)
    for connection in connections:
        connection.send_messages(scan, SYNC)
    for connection in connections:
        connection.exchange_messages()
    status = Path(f"/proc/{cluster.get_pids()['worker-1']}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    print(f"peak_mib={peak_mib}")
    check_promise(peak_mib <= 256, f"the peak is {peak_mib} MiB")


def test_small_batches_return_all_rows(start_cluster):
    """Cursors that exceed the workers' memory for large batches still return each row once."""
    cluster = start_cluster(workers=3, shards=3, memory_mib=256)
    connection = cluster.open_connection()
    connection.execute(
        """CREATE TABLE orders (id int PRIMARY KEY, note text);
        INSERT INTO orders SELECT generate_series(1, 5000), repeat('x', 200)"""
    )
    connection.execute("BEGIN")
    first_rows = []
    for index in range(200):
        connection.execute(f"DECLARE scan{index} CURSOR FOR TABLE orders")
        first_rows.append(connection.execute(f"FETCH 10 FROM scan{index}").fetchall())
    for index in (199, 0, 100):
        rows = first_rows[index] + connection.execute(f"FETCH ALL FROM scan{index}").fetchall()
        assert sorted(rows) == [(key, "x" * 200) for key in range(1, 5001)]

"""Snapshots while the wall clock of worker-1 is ahead."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.placements import list_keys_by_primary
from harness.preload import build_clock_environment
from harness.promises import check_promise

CLOCK_OFFSET_MS = 5000
ROW_COUNT = 8
SCHEMA = """
CREATE TABLE jobs (job_id int PRIMARY KEY);
SELECT create_distributed_table('jobs', 'job_id');
"""


def test_locking_cursor_sees_later_commits_with_clock_skew(start_cluster, tmp_path):
    """ISO-5: with a skew of 5 s, a FOR UPDATE cursor returns no row inserted after DECLARE."""
    cluster = start_cluster(
        build_clock_environment(tmp_path, "worker-1", CLOCK_OFFSET_MS), shards=64
    )
    reader = cluster.open_connection()
    reader.execute(SCHEMA)
    writers = [cluster.open_connection() for _ in range(ROW_COUNT)]
    time.sleep(1)

    reader.execute("BEGIN")
    reader.execute("DECLARE job_cursor CURSOR FOR SELECT job_id FROM jobs FOR UPDATE")
    for job_id, writer in enumerate(writers):
        writer.execute(f"INSERT INTO jobs VALUES ({job_id})")
    job_ids = sorted(job_id for (job_id,) in reader.execute("FETCH ALL job_cursor"))
    check_promise(
        not job_ids, f"expected no row, as at DECLARE; got job_id {job_ids} of 0 to {ROW_COUNT - 1}"
    )


ROUND_COUNT = 10


def test_locking_cursor_sees_later_insert(start_cluster, tmp_path):
    """ISO-5: with a skew of 500 ms, a FOR UPDATE cursor returns no row that another coordinator
    inserts after DECLARE.
    """
    cluster = start_cluster(build_clock_environment(tmp_path, "worker-1", 500), threads=1)
    reader, writer = cluster.open_connection(0, prepare_threshold=5), cluster.open_connection(
        1, prepare_threshold=5
    )
    reader.execute(
        "CREATE TABLE jobs (id int PRIMARY KEY); SELECT create_distributed_table('jobs', 'id')"
    )
    anomaly_count = 0
    for job_id in list_keys_by_primary(reader, "jobs")["worker-2"][:ROUND_COUNT]:
        time.sleep(0.7)
        reader.execute("BEGIN; DECLARE batch CURSOR FOR SELECT id FROM jobs FOR UPDATE")
        writer.execute(f"INSERT INTO jobs VALUES ({job_id})")
        anomaly_count += (job_id,) in reader.execute("FETCH ALL batch").fetchall()
        reader.execute("COMMIT")
    check_promise(
        anomaly_count == 0,
        f"expected no cursor to return a row inserted after DECLARE, got {anomaly_count} of"
        f" {ROUND_COUNT}",
    )


REPORT = (
    "SELECT 'order', id FROM orders WHERE buyer_id IN ({}, {}) UNION ALL SELECT 'sleep', 0 FROM"
    " pg_sleep(0.2) UNION ALL SELECT 'payment', order_id FROM payments"
)


def test_statement_sees_later_commit_without_earlier(start_cluster, tmp_path):
    """P6: a query that sees a payment sees the order that was acknowledged before it."""
    cluster = start_cluster(build_clock_environment(tmp_path, "worker-1", 500), threads=1)
    with ThreadPoolExecutor(1) as executor:
        reader, first_writer, second_writer = (
            cluster.open_connection(index, prepare_threshold=5) for index in (0, 1, 1)
        )
        reader.execute(
            "CREATE TABLE orders (buyer_id int, id int, PRIMARY KEY (buyer_id, id));CREATE TABLE"
            " payments (seller_id int, order_id int, PRIMARY KEY (seller_id, order_id));SELECT"
            " create_distributed_table('orders', 'buyer_id'); SELECT"
            " create_distributed_table('payments', 'seller_id')"
        )
        keys = list_keys_by_primary(reader, "orders")
        buyer_id, seller_id = keys["worker-2"][0], keys["worker-3"][0]
        report = REPORT.format(buyer_id, keys["worker-1"][0])
        anomaly_count = 0
        for order_id in range(1, ROUND_COUNT + 1):
            time.sleep(0.7)
            result = executor.submit(lambda: reader.execute(report).fetchall())
            time.sleep(0.05)
            first_writer.execute(f"INSERT INTO orders VALUES ({buyer_id}, {order_id})")
            second_writer.execute(f"INSERT INTO payments VALUES ({seller_id}, {order_id})")
            rows = result.result()
            anomaly_count += ("payment", order_id) in rows and ("order", order_id) not in rows
        check_promise(
            anomaly_count == 0,
            "expected no query to return a payment without its earlier order,"
            f" got {anomaly_count} of {ROUND_COUNT}",
        )


def test_stored_setting_of_time_leases_allows_a_login(start_cluster):
    """Release 0.8 had tessera.clock_snapshots, which is now a custom setting without an effect."""
    cluster = start_cluster(workers=1, replicas=1, shards=1)
    cluster.create_role("reporter")
    cluster.open_connection().execute("ALTER ROLE reporter SET tessera.clock_snapshots = on")
    connection = cluster.open_role_connection("reporter")
    assert connection.execute("SHOW tessera.clock_snapshots").fetchall() == [("on",)]

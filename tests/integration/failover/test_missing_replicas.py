"""Shards whose replicas are down, empty or unreachable."""

import signal
import time
from pathlib import Path

import pytest

from harness.concurrency import poll_until
from harness.placements import read_placements
from harness.preload import build_preload_library
from harness.promises import check_promise
from harness.statements import fetch_value, get_sqlstate, load_random_rows

FAILOVER_SECONDS = 8
QUERY_TIMEOUT_SECONDS = 30
SCHEMA = """
CREATE TABLE jobs (job_id int PRIMARY KEY);
SELECT create_distributed_table('jobs', 'job_id');
INSERT INTO jobs SELECT generate_series(1, 100);
"""
HEALTHY_ROW_QUERY = """
SELECT min(job_id) FROM jobs, tessera_shards
WHERE shard_id = get_shard_id_for_distribution_column('jobs', job_id)
  AND replica_workers LIKE '%worker-1%' AND replica_workers LIKE '%worker-2%'
"""


def run_in_transaction(connection, statements):
    """Runs `statements` in a transaction that is rolled back, and returns their SQLSTATE."""
    sqlstate = get_sqlstate(connection, f"BEGIN; {statements}")
    connection.execute("ROLLBACK")
    return sqlstate


@pytest.mark.exclusive
def test_locking_cursor_needs_unrelated_shards(start_cluster):
    """REP-3: a FOR UPDATE cursor works while a shard that it does not use has no majority."""
    cluster = start_cluster()
    connection = cluster.open_connection()
    connection.execute(SCHEMA)
    job_id = fetch_value(connection, HEALTHY_ROW_QUERY)
    query = f"SELECT job_id FROM jobs WHERE job_id = {job_id} FOR UPDATE"
    cursor_statements = f"DECLARE job_cursor CURSOR FOR {query}; FETCH ALL job_cursor"
    assert run_in_transaction(connection, cursor_statements) == "00000"

    cluster.kill_nodes("worker-3", "worker-4")
    time.sleep(FAILOVER_SECONDS)
    deadline = time.monotonic() + QUERY_TIMEOUT_SECONDS
    while run_in_transaction(connection, query) != "00000":
        assert time.monotonic() < deadline, f"the shard of job_id {job_id} is unavailable"
        time.sleep(0.5)
    sqlstate = run_in_transaction(connection, cursor_statements)
    check_promise(
        sqlstate == "00000",
        f"expected SQLSTATE 00000 from the cursor, as from its query; got {sqlstate}",
    )


LOADED_MB = 30


@pytest.mark.exclusive
def test_admin_wait_ignores_unreachable_follower(start_cluster, tmp_path):
    """CLI-10: `admin wait` does not succeed while the primary cannot reach a follower."""
    library_path = build_preload_library(Path(__file__).with_name("blocked_port.c"), tmp_path)
    cluster = start_cluster(workers=3, shards=1, memory_mib=1024)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, payload bytea)")
    blocked_port = cluster.nodes["worker-2"]["port"]
    connection.execute("SELECT tessera_move_shard(0, 'worker-3')")
    cluster.kill_nodes("worker-1", signal_number=signal.SIGTERM)
    cluster.start_node("worker-1", {"LD_PRELOAD": library_path, "BLOCKED_PORT": str(blocked_port)})
    time.sleep(1)
    assert cluster.wait_for_catch_up(), "worker-1 has not caught up"
    connection.execute("SELECT tessera_move_shard(0, 'worker-1')")
    assert poll_until(
        lambda: read_placements(connection)[0][0] == "worker-1", 10
    ), "worker-1 is not the primary"
    load_random_rows(connection, "documents", LOADED_MB * 100)
    time.sleep(10)
    has_succeeded = cluster.wait_for_catch_up(timeout_seconds=20)
    received_mb = cluster.read_metric(
        "worker-2", "log_written_bytes_total"
    ) / 1e6 + cluster.measure_table_files_mib("worker-2")
    check_promise(
        not has_succeeded or received_mb >= 0.9 * LOADED_MB,
        f"expected that admin wait succeeds only when worker-2 has {LOADED_MB} MB; it "
        f"{'succeeded' if has_succeeded else 'did not succeed'}, and worker-2 has written "
        f"{received_mb:.0f} MB",
    )

"""ANALYZE samples the rows of every acknowledged commit."""

import subprocess

import pytest

from harness.promises import check_equal
from harness.statements import fetch_value

ROW_COUNT = 200_000


@pytest.mark.exclusive
def test_analyze_misses_rows_of_large_commit(start_cluster, tmp_path):
    """ANALYZE waits for a commit whose second phase is throttled because of short queries."""
    cluster = start_cluster(workers=3, shards=1, threads=1)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, note text)")
    connection.execute("CREATE INDEX ON sales ((id % 7)); CREATE INDEX ON sales ((id % 2000))")
    connection.execute("CREATE TABLE shops (id int PRIMARY KEY)")
    script_path = tmp_path / "reads.sql"
    script_path.write_text("SELECT * FROM shops WHERE id = 1")
    command = ["pgbench", "--no-vacuum", "--client=64", "--time=240", "--file", script_path]
    with subprocess.Popen(command, env=cluster.get_environment(1)) as load:
        try:
            connection.execute(
                f"INSERT INTO sales SELECT generate_series(1, {ROW_COUNT}), repeat('x', 150)"
            )
            connection.execute("ANALYZE sales")
            assert load.poll() is None, "pgbench has exited"
        finally:
            load.kill()
    estimate = fetch_value(connection, "SELECT reltuples FROM pg_class WHERE relname = 'sales'")
    check_equal(estimate, pytest.approx(ROW_COUNT, rel=0.2))

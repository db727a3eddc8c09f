"""A busy node keeps its freed pages, and an idle one returns them."""

import time

from harness.concurrency import wait_until
from harness.monitors import read_resident_mib

# Allocates 200 MB in small values on the coordinator.
SORT_QUERY = """
    SELECT count(line) FROM (
      SELECT repeat('x', 10000) || n AS line FROM generate_series(1, 20000) AS n ORDER BY 1 OFFSET 1
    ) AS lines"""


def run_small_queries(connection, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        connection.execute("SELECT count(*) FROM generate_series(1, 200000)")


def test_freed_pages_stay_resident_only_while_busy(start_cluster):
    cluster = start_cluster(workers=3, coordinators=1, memory_mib=2048)
    pid = cluster.get_pids()["coordinator-1"]
    with cluster.open_connection() as connection:
        run_small_queries(connection, seconds=5)
        threshold_mib = read_resident_mib(pid) + 80
        connection.execute(SORT_QUERY)
        run_small_queries(connection, seconds=2)
        assert read_resident_mib(pid) > threshold_mib
        wait_until(lambda: read_resident_mib(pid) < threshold_mib, timeout_seconds=20)
        assert read_resident_mib(pid) < threshold_mib

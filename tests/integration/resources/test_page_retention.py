"""A busy node keeps its freed pages, and an idle one returns them."""

import time
from pathlib import Path

from harness.concurrency import wait_until
from harness.monitors import read_resident_mib
from harness.preload import build_preload_library

# Allocates 200 MB in small values on the coordinator.
SORT_QUERY = """
    SELECT count(line) FROM (
      SELECT repeat('x', 10000) || n AS line FROM generate_series(1, 20000) AS n ORDER BY 1 OFFSET 1
    ) AS lines"""
# Twice the time after which the allocator returns freed pages that are not retained.
DECAY_SECONDS = 2


def test_freed_pages_stay_resident_only_while_busy(start_cluster, tmp_path):
    """The node's CPU clock is simulated, because its real share of a core depends on the load."""
    cluster = start_cluster(workers=3, coordinators=1, memory_mib=2048)
    busy_flag_path = tmp_path / "busy"
    busy_flag_path.touch()
    environment = {
        "LD_PRELOAD": build_preload_library(Path(__file__).with_name("busy_clock.c"), tmp_path),
        "BUSY_CLOCK_FLAG_PATH": str(busy_flag_path),
    }
    cluster.kill_nodes("coordinator-1")
    cluster.start_node("coordinator-1", environment, log_level="debug")
    wait_until(lambda: "page retention is on" in cluster.read_log("coordinator-1"))
    assert cluster.wait_for_catch_up()
    pid = cluster.get_pids()["coordinator-1"]
    with cluster.open_connection() as connection:
        threshold_mib = read_resident_mib(pid) + 80
        connection.execute(SORT_QUERY)
        time.sleep(DECAY_SECONDS)
        assert read_resident_mib(pid) > threshold_mib
        busy_flag_path.unlink()
        wait_until(lambda: read_resident_mib(pid) < threshold_mib, timeout_seconds=20)

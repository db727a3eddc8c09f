"""The memory of long COPY lines on a coordinator with the smallest budget."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.concurrency import wait_until
from harness.promises import check_promise, intermittent_bug

BUDGET_MIB = 256


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=3, coordinators=1, memory_mib=2048)
    cluster.kill_nodes("coordinator-1")
    cluster.start_node("coordinator-1", memory_mib=BUDGET_MIB)
    assert cluster.wait_for_catch_up()
    return cluster


def copy_lines(connection, table_name, keys, line_size):
    with connection.cursor().copy(f"COPY {table_name} FROM STDIN") as copy:
        for key in keys:
            copy.write(b"%d\t%s\n" % (key, b"a" * line_size))


def measure_copy_memory(cluster, line_size, creates_table=False, statement_count=12):
    """Loads 540 MB in concurrent statements and returns the coordinator's peak resident MiB."""
    connections = [cluster.open_connection() for _ in range(statement_count)]
    keys = range(540_000_000 // statement_count // line_size)

    def load_table(index):
        connection = connections[index]
        connection.execute("BEGIN")
        connection.execute(f"CREATE TABLE t{index} (id int PRIMARY KEY, v text)")
        if not creates_table:
            connection.execute("COMMIT AND CHAIN")
        copy_lines(connection, f"t{index}", keys, line_size)
        connection.execute("COMMIT")

    with ThreadPoolExecutor(statement_count) as pool:
        list(pool.map(load_table, range(statement_count)))
    status = Path(f"/proc/{cluster.get_pids()['coordinator-1']}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    print(f"peak_mib={peak_mib}")
    return peak_mib


@pytest.mark.exclusive
@pytest.mark.parametrize("line_size, creates_table", [
    (2_000_000, False), (5_000_000, False), (5_000_000, True),
    pytest.param(15_000_000, False, marks=intermittent_bug)])
def test_long_copy_lines_exhaust_coordinator_memory(cluster, line_size, creates_table):
    """MEM-1: twelve concurrent COPY statements with long lines stay within the budget."""
    peak_mib = measure_copy_memory(cluster, line_size, creates_table)
    # This limit also applies to the expected failure.
    assert peak_mib <= 320
    check_promise(peak_mib <= BUDGET_MIB, f"the peak is {peak_mib} MiB")


@pytest.mark.exclusive
@pytest.mark.parametrize("line_size", [1000, 250_000, 320_000, 500_000, 520_000, 1_000_000])
def test_medium_copy_lines_exceed_budget(cluster, line_size):
    """MEM-1: 40 concurrent COPY statements with lines below 1 MiB stay within the budget."""
    peak_mib = measure_copy_memory(cluster, line_size, statement_count=40)
    check_promise(peak_mib <= BUDGET_MIB, f"the peak is {peak_mib} MiB")


@pytest.mark.exclusive
def test_copy_waits_for_its_lock_waiter(cluster):
    """A COPY obtains the line memory of a COPY that waits for its row lock."""
    holder, waiter = cluster.open_connection(), cluster.open_connection()
    holder.execute("CREATE TABLE t (id int PRIMARY KEY, v text)")
    holder.execute("BEGIN; INSERT INTO t VALUES (1, '')")
    query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(copy_lines, waiter, "t", [1, 3], 10_000_000)
        try:
            wait_until(lambda: holder.execute(query).fetchone()[0], timeout_seconds=20)
            start_time = time.monotonic()
            for key in (10, 11):
                copy_lines(holder, "t", [key], 2_000_000)
            seconds = time.monotonic() - start_time
        finally:
            holder.execute("ROLLBACK")
        future.result()
    check_promise(seconds < 10, f"two COPY statements took {seconds:.1f} s")

"""Load does not look like a failure."""

import collections
import os
import subprocess
import threading
import time

import pytest

from harness.monitors import MemoryMonitor
from harness.promises import check_promise
from harness.statements import run_statement

READER_COUNT = 100
LOAD_SECONDS = 20
QUERY = (
    "SELECT count(*) FROM t WHERE repeat('a', 100000 + id) LIKE '%' || repeat('a', 5000) || 'b%'"
)
EPOCH_QUERY = "SELECT sum(epoch)::int FROM tessera_shards"


@pytest.mark.exclusive
def test_expensive_reads_cause_failovers(start_cluster):
    """MEM-6: 100 sessions with expensive reads cause no failover and no error of a writer."""
    cluster = start_cluster()
    MemoryMonitor(cluster)
    cluster.create_role("client")
    writer = cluster.open_connection(options="-c statement_timeout=20s")
    writer.execute(
        "CREATE TABLE t (id int PRIMARY KEY, n int); SELECT create_distributed_table('t', 'id')"
    )
    writer.execute("INSERT INTO t SELECT generate_series(1, 64), 0; GRANT SELECT ON t TO client")
    readers = [
        cluster.open_role_connection("client", options="-c statement_timeout=8s")
        for _ in range(READER_COUNT)
    ]
    epoch_sum = run_statement(writer, EPOCH_QUERY)
    deadline = time.monotonic() + LOAD_SECONDS
    reader_results, writer_results = collections.Counter(), collections.Counter()

    def run_reads(session):
        while time.monotonic() < deadline and not session.closed:
            reader_results[str(run_statement(session, QUERY))] += 1

    for reader in readers:
        threading.Thread(target=run_reads, args=(reader,), daemon=True).start()
    while time.monotonic() < deadline:
        writer_results[run_statement(writer, "UPDATE t SET n = n + 1 WHERE id = 1")] += 1
        time.sleep(0.05)
    new_epoch_sum = run_statement(writer, EPOCH_QUERY)
    check_promise(
        new_epoch_sum == epoch_sum and set(writer_results) == {"ok"},
        f"expected unchanged epochs, and no writer's error; got sum of epochs {epoch_sum} ->"
        f" {new_epoch_sum}, writer {dict(writer_results)}, readers {dict(reader_results)}",
    )


@pytest.mark.exclusive
def test_large_key_on_a_busy_machine_causes_failover(start_cluster):
    """MEM-6: a worker that is busy with a key of 30 MB keeps its primaries."""
    session = start_cluster(memory_mib=1024).open_connection()
    session.execute("CREATE TABLE notes (id int PRIMARY KEY, body text UNIQUE)")
    epoch_sum = run_statement(session, EPOCH_QUERY)
    processes = [
        subprocess.Popen(["timeout", "300", "sh", "-c", "while :; do :; done"])
        for _ in range(6 * len(os.sched_getaffinity(0)))
    ]
    try:
        results = [
            run_statement(session, "INSERT INTO notes VALUES (1, repeat('x', 30000000))"),
            run_statement(session, "DELETE FROM notes"),
        ]
    finally:
        for process in processes:
            process.terminate()
            process.wait()
    results.append(run_statement(session, EPOCH_QUERY))
    expected = ["ok", "ok", epoch_sum]
    check_promise(results == expected, f"expected {expected}; got {results}")

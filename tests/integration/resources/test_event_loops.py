"""One statement does not block a coordinator's other sessions."""

import threading
import time

import pytest

from harness.monitors import LatencyProbe, MemoryMonitor
from harness.promises import check_promise
from harness.statements import run_statement


@pytest.mark.exclusive
def test_bind_parameter_blocks_coordinator(start_cluster):
    """MEM-1, MEM-6: a jsonb parameter of 60 MB delays and aborts no other transaction."""
    cluster = start_cluster(memory_mib=512)
    memory = MemoryMonitor(cluster, kill_limit_mib=3000)
    cluster.create_role("client")
    writers = [cluster.open_connection() for _ in range(4)]
    writers[0].execute(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 3), 0"
    )
    for index, writer in enumerate(writers):
        writer.execute(f"BEGIN; UPDATE t SET n = 1 WHERE id = {index}")
    probe = LatencyProbe(cluster)
    result = run_statement(
        cluster.open_role_connection("client"),
        "SELECT jsonb_array_length(%s::jsonb)",
        ["[" + "1," * 30_000_000 + "1]"],
    )
    max_seconds = probe.finish_measurement()
    commits = [run_statement(writer, "COMMIT") for writer in writers]
    name, peak_mib = memory.get_peak_node()
    check_promise(
        commits == ["ok"] * 4 and max_seconds < 3 and peak_mib <= 1024,
        "expected 4 commits, other sessions answered within 3 s, and no node at twice its"
        f" budget of 512 MiB; got statement {result}, commits {commits}, longest SELECT 1"
        f" {max_seconds:.1f} s, {name} at {peak_mib} MiB",
    )


OBSERVATION_SECONDS = 20


def start_statement(session, text, results):
    thread = threading.Thread(
        target=lambda: results.append(run_statement(session, text)), daemon=True
    )
    thread.start()
    return thread


@pytest.mark.exclusive
def test_pg_get_expr_blocks_coordinator(start_cluster):
    """MEM-6, PRO-3, SQL-1: pg_get_expr of a large tree obeys statement_timeout."""
    cluster = start_cluster()
    cluster.create_role("client")
    other_sessions = [cluster.open_connection() for _ in range(4)]
    session = cluster.open_role_connection("client", options="-c statement_timeout=1s")
    results, other_results = [], []
    addition_count, expression_count = (900, 1000)
    tree = f"'0' || repeat(E'\\n1' || repeat('+1', {addition_count}), {expression_count})"
    text = f"SELECT length(pg_get_expr(({tree})::pg_node_tree, 'pg_class'::regclass))"
    threads = [start_statement(session, text, results)]
    time.sleep(0.5)
    threads += [start_statement(other, "SELECT 1", other_results) for other in other_sessions]
    deadline = time.monotonic() + OBSERVATION_SECONDS
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    check_promise(
        len(results) == 1 and len(other_results) == 4,
        "expected an answer to the statement and to 4 other sessions within"
        f" {OBSERVATION_SECONDS} s; got statement: {results[0] if results else 'no answer'},"
        f" other sessions answered: {len(other_results)}",
    )


@pytest.mark.exclusive
def test_result_encoding_blocks_coordinator(start_cluster):
    """MEM-1, MEM-6: a result row with gigabytes of text stays within the budget."""
    cluster = start_cluster(memory_mib=512)
    memory = MemoryMonitor(cluster, kill_limit_mib=1500)
    cluster.create_role("client")
    probe = LatencyProbe(cluster)
    level_count = 25
    value = "ROW(" * level_count + "'a b'" + ")" * level_count
    session = cluster.open_role_connection("client", options="-c statement_timeout=2s")
    result = run_statement(session, "SELECT " + ", ".join([value] * 100))
    max_seconds = probe.finish_measurement()
    name, peak_mib = memory.get_peak_node()
    check_promise(
        max_seconds < 3 and peak_mib <= 640,
        "expected other sessions answered within 3 s, and every node near its budget of 512"
        f" MiB; got statement {result if isinstance(result, str) else 'ok'}, longest SELECT 1"
        f" {max_seconds:.1f} s, {name} at {peak_mib} MiB",
    )

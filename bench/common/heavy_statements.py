"""Statements on the marketplace tables that need seconds of CPU time or gigabytes of memory."""

import itertools
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from common.cluster_setup import get_endpoints
from harness.cluster import Cluster

STATEMENTS = [
    "SELECT count(*) FROM orders WHERE buyer_id IN (SELECT generate_series(1, 5000000))",
    """SELECT count(*) FROM orders WHERE repeat(details, 100)
       ILIKE ANY (ARRAY(SELECT '%word' || n || '%' FROM generate_series(1, 1000) n))""",
    "SELECT * FROM orders ORDER BY md5(details) OFFSET 1000000000",
]


def read_peak_memory_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def run_heavy_statements(cluster: Cluster, session_count: int, seconds: float) -> str:
    """Each session runs STATEMENTS in turn, each for at most an equal share of `seconds`.

    Returns a summary of their outcomes and of the nodes' memory.
    """
    endpoints = get_endpoints(cluster)
    deadline = time.monotonic() + seconds

    def run_session(session_index: int) -> Counter[str]:
        outcomes: Counter[str] = Counter()
        statements = itertools.islice(itertools.cycle(STATEMENTS), session_index, None)
        with psycopg.connect(endpoints[session_index % 2], autocommit=True) as connection:
            while (remaining_seconds := deadline - time.monotonic()) > 0.01:
                timeout_seconds = min(remaining_seconds, seconds / len(STATEMENTS))
                connection.execute(f"SET statement_timeout = '{timeout_seconds:.3f}s'")
                try:
                    connection.execute(next(statements))
                    outcomes["completed"] += 1
                except psycopg.Error as error:
                    outcomes[str(error.sqlstate)] += 1
        return outcomes

    with ThreadPoolExecutor(session_count) as pool:
        outcomes: Counter[str] = sum(pool.map(run_session, range(session_count)), Counter())
    peaks = {role: max(read_peak_memory_mib(node["pid"]) for node in cluster.get_nodes(role))
             for role in ("coordinator", "worker")}
    return ", ".join([*(f"{count} x {outcome}" for outcome, count in outcomes.items()),
                      *(f"{role} {peak} MiB" for role, peak in peaks.items())])

"""Measures for how long DDL pauses the mix, with many connections and delayed links.

Each statement runs twice by default. A row shows its duration, the highest latency of a transaction
that ended between its start and the next statement, and the longest time below half of the rate.
"""

import argparse
import itertools
import os
import re
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from psycopg.conninfo import make_conninfo

from common.cluster_setup import APPLICATION_ROLE
from common.delayed_links import delay_links
from common.mix_run import SAMPLE_SECONDS, MixRun
from faults.runner import run_cluster
from harness.namespace_cluster import NamespaceCluster
from harness.programs import TESSERA_BINARY

PROCEDURES_PATH = Path(__file__).resolve().parents[2] / "workload" / "procedures.sql"
STATEMENTS = {
    "none": "SELECT 1",
    "add_column": "ALTER TABLE orders ADD COLUMN note_{number} text DEFAULT 'x'",
    "add_hot_column": "ALTER TABLE seller_balances ADD COLUMN note_{number} text",
    "create_index": "CREATE INDEX CONCURRENTLY ON inventory (seller_id)",
    "grant": f"GRANT REFERENCES ON orders TO {APPLICATION_ROLE}",
    "replace_procedure": f"BEGIN; {PROCEDURES_PATH.read_text()}; COMMIT",
}
WARMUP_SECONDS = 8


def run_client(cluster: NamespaceCluster, *command: object) -> str:
    return subprocess.run([*cluster.router.command_prefix, *map(str, command)], check=True,
                          env=cluster.get_environment(), stdout=subprocess.PIPE, text=True).stdout


def run_statement(cluster: NamespaceCluster, sql: str) -> str:
    """Returns the duration of `sql` in milliseconds, or "failed"."""
    try:
        output = run_client(cluster, "psql", "-c", r"\timing on", "-c", sql)
    except subprocess.CalledProcessError:
        return "failed"
    return str(re.findall(r"Time: (\d+)", output)[0])


def measure_pause_ms(samples: Sequence[Any], offered_rate: float) -> float:
    groups = itertools.groupby(samples, lambda sample: sample["tps"] < offered_rate / 2)
    sample_count = max((len(list(group)) for is_low, group in groups if is_low), default=0)
    return sample_count * SAMPLE_SECONDS * 1000


def run_statements(cluster: NamespaceCluster, arguments: argparse.Namespace) -> list[str]:
    """Prints the table, and returns the failures of the mix's checks."""
    names = arguments.statements * arguments.repeats
    endpoints = [
        make_conninfo(host=cluster.addresses[name], port=cluster.port, sslmode="require",
                      dbname=cluster.get_environment()["PGDATABASE"], user=APPLICATION_ROLE,
                      password=APPLICATION_ROLE)
        for name in cluster.list_nodes("coordinator")
    ]
    flags = [f"--mix={arguments.mix}", f"--clients={arguments.connections}",
             f"--rate={arguments.rate}", "--warmup=0",
             f"--duration={WARMUP_SECONDS + len(names) * arguments.interval}"]
    run = MixRun(endpoints, flags, cluster.router.command_prefix)
    run.wait_for_start()
    start_times, durations = [], []
    for number, name in enumerate(names):
        scheduled_time = run.start_time + WARMUP_SECONDS + number * arguments.interval
        time.sleep(max(0.0, scheduled_time - time.monotonic()))
        start_times.append(time.monotonic() - run.start_time)
        durations.append(run_statement(cluster, STATEMENTS[name].replace("{number}", str(number))))
    timeline = run.wait_for_report()["timeline"]
    print(f"{'statement':20}{'duration ms':>12}{'max latency ms':>16}{'pause ms':>10}{'failed':>8}")
    end_times = [*start_times[1:], float("inf")]
    for name, duration, start_time, end_time in zip(names, durations, start_times, end_times):
        samples = [sample for sample in timeline if start_time <= sample["time"] < end_time]
        max_latency = max((sample["max_ms"] for sample in samples), default=float("nan"))
        failed_count = sum(sample["failed"] + sample["unknown"] for sample in samples)
        print(f"{name:20}{duration:>12}{max_latency:16.0f}"
              f"{measure_pause_ms(samples, arguments.rate):10.0f}{failed_count:8}")
    return run.list_failures()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--statements", nargs="+", choices=STATEMENTS, default=list(STATEMENTS))
    parser.add_argument("--mix", choices=["procedures", "marketplace"], default="procedures")
    parser.add_argument("--connections", type=int, default=18_000)
    parser.add_argument("--rate", type=float, default=20_000, help="offered transactions/s")
    parser.add_argument("--round-trip-ms", type=float, default=3)
    parser.add_argument("--interval", type=float, default=5, help="seconds between statements")
    parser.add_argument("--repeats", type=int, default=2)
    arguments = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with tempfile.TemporaryDirectory(prefix="tessera-ddl-") as directory:
        cluster = NamespaceCluster(
            Path(directory), seed=0, clock_skew_ms=0, workers=4, coordinators=3, shards=64,
            threads=max(1, len(os.sched_getaffinity(0)) // 8), cache_mib=None)
        cluster.extra_flags = ["--busy-poll-microseconds=0"]
        with run_cluster(cluster):
            run_client(cluster, TESSERA_BINARY, "bench", "load", "--speculate", "--buyers=20000",
                       "--listings=20000", "--sellers=10000")
            run_client(cluster, "psql", "-c", f"""
                CREATE ROLE {APPLICATION_ROLE} LOGIN PASSWORD '{APPLICATION_ROLE}';
                GRANT CREATE ON SCHEMA public TO {APPLICATION_ROLE};
                GRANT ALL ON ALL TABLES IN SCHEMA public TO {APPLICATION_ROLE}""")
            with delay_links(cluster, arguments.round_trip_ms / 1000):
                failures = run_statements(cluster, arguments)
    sys.exit("\n".join(failures) or 0)


if __name__ == "__main__":
    main()

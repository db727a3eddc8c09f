"""Measures the marketplace mix on a new local cluster, and then on one PostgreSQL node."""

import argparse
import itertools
import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from common.cluster_setup import (
    add_core_arguments, get_endpoints, move_shards_continuously, run_default_cluster, use_cores,
)
from harness.cluster import Cluster
from harness.postgres_server import run_postgres_server
from harness.programs import REPOSITORY_ROOT, run_tessera

SECTIONS = ["mix", "variants", "faults", "escrow", "postgres"]
PEAK_FLAGS = "--uniform -c 512"
OFFERED_SHARE = 0.7
FAULT_RUN_SECONDS = 10
KILL_DELAY_SECONDS = 4
SAMPLE_SECONDS = 0.05
POSTGRES_SETTINGS = {
    "fsync": "on", "shared_buffers": "16GB", "max_wal_size": "12GB", "jit": "off",
    "max_connections": "300",
}


def run_mix(endpoints: list[str], label: str, flags: str, seconds: int) -> Any:
    """Prints one line, and returns the report. Raises AssertionError if an audit is not exact."""
    report = json.loads(run_tessera(
        "bench", "run", "--json", f"--progress={SAMPLE_SECONDS}", "--threads=6", "--warmup=1",
        f"--duration={seconds}", *flags.split(),
        *(f"--connection={endpoint}" for endpoint in endpoints),
    ).stdout)
    total = report["total"]
    print(f"{label}: {total['tps']:.0f} tps, p50 {total['p50_ms']:.1f}, p99 {total['p99_ms']:.1f},"
          f" checkout {report['transactions']['checkout']['p99_ms'] or 0:.1f}", flush=True)
    return report


def get_longest_stall(timeline: list[Any], offered_rate: int) -> float:
    """Returns the most consecutive seconds with less than half of `offered_rate`."""
    groups = itertools.groupby(timeline, lambda sample: sample["tps"] < offered_rate / 2)
    return SAMPLE_SECONDS * max(
        (len(list(samples)) for is_stalled, samples in groups if is_stalled), default=0
    )


def measure_fault(cluster: Cluster, role: str, rate: int, server_cores: set[int]) -> None:
    endpoints = get_endpoints(cluster)
    killer = threading.Timer(
        KILL_DELAY_SECONDS, cluster.kill_nodes, [cluster.get_nodes(role)[-1]["name"]]
    )
    with move_shards_continuously(endpoints[0]):
        killer.start()
        report = run_mix(endpoints, f"killed {role}", f"{PEAK_FLAGS} --rate={rate}",
                         FAULT_RUN_SECONDS)
        killer.join()
        with use_cores(server_cores):
            cluster.start_nodes()
    timeline = [sample for sample in report["timeline"] if sample["time"] > 0]
    print(f"  {report['total']['tps'] / rate:.1%} of {rate},"
          f" stall {get_longest_stall(timeline, rate):.2f} s,"
          f" max {max(sample['max_ms'] for sample in timeline):.0f} ms,"
          f" {sum(sample['failed'] for sample in timeline)} failed,"
          f" {sum(sample['unknown'] for sample in timeline)} unknown", flush=True)


def measure_cluster(cluster: Cluster, arguments: argparse.Namespace) -> None:
    endpoints = get_endpoints(cluster)

    def measure_load(label: str, flags: str) -> float:
        return float(run_mix(endpoints, label, flags, arguments.seconds)["total"]["tps"])

    def set_escrow(value: str) -> None:
        script = (REPOSITORY_ROOT / "workload/escrow.sql").read_text()
        with cluster.open_connection() as connection:
            connection.execute(script.replace("escrow = true", f"escrow = {value}"))

    run_tessera("bench", "load", "-d", endpoints[0], "--speculate",
                f"--buyers={arguments.buyers}")
    peak_rate = measure_load("warm-up", PEAK_FLAGS)
    if "mix" in arguments.sections:
        peak_rate = max(measure_load(f"uniform {count}", f"--uniform -c {count}")
                        for count in arguments.uniform_clients)
        for count in arguments.skewed_clients:
            measure_load(f"skewed {count}", f"-c {count}")
    if "variants" in arguments.sections:
        measure_load("simple", f"{PEAK_FLAGS} --protocol=simple")
        with move_shards_continuously(endpoints[0]):
            measure_load("with moves", PEAK_FLAGS)
        measure_load("transfer", "--mix=transfer -c 32")
    if "escrow" in arguments.sections:
        set_escrow("true")
        measure_load("escrow skewed", "-c 448")
        measure_load("escrow transfer", "--mix=transfer -c 384")
        measure_load("escrow one listing", "--mix=checkout --listings=1 -c 192")
        set_escrow("false")
    if "faults" in arguments.sections:
        for role in ("coordinator", "worker"):
            measure_fault(cluster, role, int(peak_rate * OFFERED_SHARE), arguments.server_cores)


@contextmanager
def run_loaded_postgres(arguments: argparse.Namespace) -> Iterator[str]:
    """Yields the URI of a tuned server on the server cores, with the marketplace loaded."""
    with run_postgres_server() as server:
        with server.open_connection() as connection:
            for name, value in POSTGRES_SETTINGS.items():
                connection.execute(f"ALTER SYSTEM SET {name} = '{value}'")
        with use_cores(arguments.server_cores):
            server.run_program("pg_ctl", "restart", "--log=server.log")
        run_tessera("bench", "load", "-d", server.uri, "--no-distribute",
                    f"--buyers={arguments.buyers}")
        with server.open_connection() as connection:
            connection.execute("CHECKPOINT")
        yield server.uri


def measure_postgres(arguments: argparse.Namespace) -> None:
    with run_loaded_postgres(arguments) as uri:
        for label, flags in (("warm-up", "--uniform -c 128"), ("uniform", "--uniform -c 128"),
                             ("skewed", "-c 64")):
            run_mix([uri], f"postgres {label}", flags, arguments.seconds)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Latencies are in ms. The last one is checkout's p99."
    )
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=SECTIONS)
    add_core_arguments(parser)
    parser.add_argument("--seconds", type=int, default=7)
    parser.add_argument("--buyers", type=int, default=1000000)
    parser.add_argument("--uniform-clients", type=int, nargs="+", default=[64, 256, 1024, 512])
    parser.add_argument("--skewed-clients", type=int, nargs="+", default=[72, 96])
    arguments = parser.parse_args()
    with run_default_cluster(arguments) as cluster:
        measure_cluster(cluster, arguments)
    if "postgres" in arguments.sections:
        measure_postgres(arguments)


if __name__ == "__main__":
    main()

"""Adds workers to a local cluster under the marketplace mix, and measures the balance."""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo

from harness.local_cluster import LocalCluster
from harness.programs import TESSERA_BINARY, run_tessera

# The rates in tessera_shards are averages over about 10 s.
RATE_SETTLING_SECONDS = 20
TARGET_DEVIATION = 0.10
DIMENSIONS = [
    "primary count", "primary bytes", "primary requests/s",
    "replica count", "replica bytes", "replica writes/s",
]


def measure_deviations(connection: psycopg.Connection[Any]) -> dict[str, float]:
    """Returns, for each dimension, the largest relative distance of a worker from the mean."""
    workers = connection.execute("SELECT name FROM tessera_nodes WHERE role = 'worker'")
    totals = {name: [0.0] * len(DIMENSIONS) for (name,) in workers}
    for primary, replicas, size, read_rate, write_rate in connection.execute(
        "SELECT primary_worker, replica_workers, size_bytes, reads_per_second, writes_per_second"
        " FROM tessera_shards"
    ):
        for index, value in enumerate([1, size, read_rate + write_rate]):
            totals[primary][index] += value
        for name in replicas.strip("{}").split(","):
            for index, value in enumerate([1, size, write_rate], start=3):
                totals[name][index] += value
    return {
        dimension: max(abs(value / statistics.mean(values) - 1) for value in values)
        for dimension, values in zip(DIMENSIONS, zip(*totals.values()))
    }


def format_deviations(deviations: dict[str, float]) -> str:
    return ", ".join(f"{name} {deviation:.1%}" for name, deviation in deviations.items())


def run_benchmark(cluster: LocalCluster, arguments: argparse.Namespace) -> bool:
    endpoints = [make_conninfo(**cluster.get_connection_parameters(index)) for index in (0, 1)]
    size = arguments.buyers
    run_tessera("bench", "load", "-d", endpoints[0], f"--buyers={size}", f"--listings={size}",
                f"--sellers={size // 10}")
    command = [
        str(TESSERA_BINARY), "bench", "run", "--json", "--progress=1", "--warmup=0",
        f"--duration={arguments.load_seconds}", f"--clients={arguments.clients}",
        f"--rate={arguments.rate}", "-d", endpoints[0], "-d", endpoints[1],
    ]
    with (
        cluster.open_connection() as connection,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as load,
    ):
        assert load.stderr is not None
        progress_lines = (line for line in load.stderr if b" tps " in line)
        list(itertools.islice(progress_lines, RATE_SETTLING_SECONDS))
        load_start_time = time.monotonic() - RATE_SETTLING_SECONDS
        print("before:", format_deviations(measure_deviations(connection)), flush=True)

        cluster.settings["workers"] = arguments.workers
        cluster.start_nodes()
        [(copy_count, byte_count)] = connection.execute(
            "SELECT sum(copy_count), sum(copy_count * size_bytes) FROM tessera_rebalance_plan"
        )
        start_second = time.monotonic() - load_start_time
        [(move_count,)] = connection.execute("SELECT tessera_rebalance()")
        end_second = time.monotonic() - load_start_time
        print(f"{move_count} moves (planned: {copy_count} copies, {byte_count / 2**20:.0f} MiB)"
              f" took {end_second - start_second:.1f} s", flush=True)
        assert end_second + RATE_SETTLING_SECONDS < arguments.load_seconds, "raise --load-seconds"
        time.sleep(RATE_SETTLING_SECONDS)
        deviations = measure_deviations(connection)
        print("after: ", format_deviations(deviations), flush=True)
        report = json.loads(load.communicate()[0])

    timeline = report["timeline"]
    for name, samples in (
        ("before", timeline[5:RATE_SETTLING_SECONDS]),
        ("during", timeline[int(start_second):int(end_second) + 1]),
        ("after", timeline[int(end_second) + 2:]),
    ):
        print(f"{name}: {statistics.mean(sample['tps'] for sample in samples):.0f} tps")
    is_balanced = max(deviations.values()) <= TARGET_DEVIATION
    print(f"errors {report['errors']}; audit {'exact' if report['passed'] else 'FAILED'};"
          f" balance target of {TARGET_DEVIATION:.0%} {'met' if is_balanced else 'MISSED'}")
    return is_balanced and bool(report["passed"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default, description in (
        ("--initial-workers", 4, "workers at the start"),
        ("--workers", 8, "workers at the end"),
        ("--shards", 2048, "shard count"),
        ("--threads", 2, "event loops per node"),
        ("--buyers", 1000000, "buyers and listings; a tenth as many sellers"),
        ("--clients", 64, "connections of the load"),
        ("--rate", 0, "offered transactions per second; 0: closed loop"),
        ("--load-seconds", 150, "duration of the load"),
    ):
        parser.add_argument(flag, type=int, default=default, help=f"{description} ({default})")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(
            Path(directory), workers=arguments.initial_workers, shards=arguments.shards,
            threads=arguments.threads, cache_mib=1024,
        )
        try:
            cluster.start_nodes()
            has_passed = run_benchmark(cluster, arguments)
        finally:
            cluster.kill_nodes()
    sys.exit(not has_passed)


if __name__ == "__main__":
    main()

"""Runs the marketplace mix on a new local cluster, and prints the servers' CPU per transaction."""

import argparse
import json
import os
import subprocess
import time
from collections import Counter
from pathlib import Path

from common.cluster_setup import add_core_arguments, run_default_cluster
from harness.local_cluster import LocalCluster
from harness.programs import TESSERA_BINARY, run_tessera

WARMUP_SECONDS = 3
THREAD_GROUPS = ["coordinator", "worker", "pool-log"]


def read_thread_counters(pids: list[int]) -> Counter[str]:
    """Returns the nanoseconds of CPU by thread group, and the totals "queued" and "switches"."""
    counters: Counter[str] = Counter()
    for pid in pids:
        for directory in Path(f"/proc/{pid}/task").iterdir():
            name = (directory / "comm").read_text()
            group = next((group for group in THREAD_GROUPS if name.startswith(group)), "other")
            run_time, queued_time, switch_count = (directory / "schedstat").read_text().split()
            counters[group] += int(run_time)
            counters["switches"] += int(switch_count)
            if group != "other":
                counters["queued"] += int(queued_time)
    return counters


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_run(cluster: LocalCluster, arguments: argparse.Namespace,
                bench_flags: list[str]) -> str:
    coordinators = [] if arguments.one_address else cluster.get_nodes("coordinator")
    ports = [f"--connection=port={node['port']}" for node in coordinators]
    seconds = arguments.seconds
    pids = list(cluster.get_pids().values())
    command = [str(TESSERA_BINARY), "bench", "run", "--json", *ports, *bench_flags]
    command += [f"--progress={arguments.interval}"]
    command += [f"--duration={seconds}", f"--warmup={WARMUP_SECONDS}"]
    environment = cluster.get_shared_environment()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                          env=environment) as bench:
        # The sample starts late and ends early, because the logins take an unknown time.
        time.sleep(WARMUP_SECONDS + 1.5)
        before = read_thread_counters(pids)
        generator_seconds = -read_cpu_seconds(bench.pid)
        sample_seconds = seconds - 2
        time.sleep(sample_seconds)
        counters = read_thread_counters(pids) - before
        generator_seconds += read_cpu_seconds(bench.pid)
        result = json.loads(bench.communicate()[0])
    total = result["total"]
    transaction_count = total["tps"] * sample_seconds
    groups = [*THREAD_GROUPS, "other"]
    costs = {name: counters[name] / 1000 / transaction_count for name in [*groups, "queued"]}
    return (
        f"{total['tps']:.0f} tps, p50 {total['p50_ms']:.1f}, p99 {total['p99_ms']:.1f} ms,"
        f" {sum(costs[name] for name in groups):.0f} us"
        f" ({'+'.join(f'{costs[name]:.0f}' for name in groups)}), queued {costs['queued']:.0f},"
        f" {counters['switches'] / transaction_count:.2f} switches,"
        f" {sum(counters[name] for name in groups) / 1e9 / sample_seconds:.1f} cores,"
        f" {generator_seconds / sample_seconds:.1f} in the generator"
        + ("" if result["passed"] else " FAILED")
        + "".join(f" {sample['tps'] / 1000:.0f}/{sample['p99_ms']:.0f}"
                  for sample in result["timeline"] if arguments.interval)
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="CPU is in microseconds: coordinator loops + worker loops + log threads + others."
        " Queued is the time for which the first three were runnable without a core.",
    )
    add_core_arguments(parser)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--interval", type=int, default=0, metavar="SECONDS",
                        help="also print the thousands of tps and the p99 of each such interval")
    parser.add_argument("--buyers", type=int, default=1000000)
    parser.add_argument("--one-address", action="store_true",
                        help="connect as `cluster env` says, instead of to each coordinator's port")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE",
                        help="a flag of `cluster start`, such as worker_threads=3")
    parser.add_argument("runs", nargs="+", metavar="FLAGS",
                        help='flags of one `bench run`, such as " -c 512 -j 6 --uniform"')
    arguments = parser.parse_args()
    settings = {name: int(value) for name, value in (text.split("=") for text in arguments.set)}
    with run_default_cluster(arguments, **settings) as cluster:
        assert isinstance(cluster, LocalCluster)
        run_tessera("bench", "load", "--buyers", arguments.buyers, env=cluster.get_environment())
        for flags in arguments.runs:
            print(f"{flags.strip()}: {measure_run(cluster, arguments, flags.split())}", flush=True)


if __name__ == "__main__":
    main()

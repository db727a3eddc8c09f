"""Prints what idleness, a transaction, a move and a DDL statement cost on local clusters."""

import argparse
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from common.cluster_setup import (
    add_core_arguments, get_endpoints, list_workers, move_to_new_replica, run_default_cluster,
)
from harness.local_cluster import LocalCluster
from harness.programs import run_tessera
from marketplace.mix_cpu import read_thread_counters

# Leases and heartbeats slow down after 10 s without a request.
SETTLE_SECONDS = 14
SAMPLE_SECONDS = 4


def read_process_counters(cluster: LocalCluster) -> Counter[str]:
    pids = list(cluster.get_pids().values())
    counters = read_thread_counters(pids)
    del counters["queued"]
    switch_count = counters.pop("switches")
    write_count = sum(
        int(line.split()[1]) for pid in pids
        for line in Path(f"/proc/{pid}/io").read_text().splitlines() if line.startswith("syscw")
    )
    return Counter({"CPU us": counters.total() // 1000, "switches": switch_count,
                    "file and pipe writes": write_count})


def count_log_syncs(cluster: LocalCluster) -> int:
    return int(sum(cluster.read_metric(node["name"], "log_sync_duration_seconds_count")
                   for node in cluster.get_nodes("worker")))


def measure_phase(cluster: LocalCluster, unit: str, run_phase: Callable[[], float]) -> None:
    """Prints the costs of `run_phase`, divided by the number of `unit`s that it returns."""
    sync_count = count_log_syncs(cluster)
    before = read_process_counters(cluster)
    start_time = time.monotonic()
    unit_count = run_phase()
    seconds = time.monotonic() - start_time
    costs = read_process_counters(cluster) - before
    costs["log syncs"] = count_log_syncs(cluster) - sync_count
    print(f"{len(cluster.get_nodes('worker'))} workers, per {unit}:",
          ", ".join(f"{cost / unit_count:.1f} {name}" for name, cost in costs.items()),
          f"({unit_count / seconds:.1f}/s, {costs['CPU us'] / seconds / 1e6:.2f} cores)",
          flush=True)


def measure_cluster(cluster: LocalCluster, rate: int) -> None:
    endpoint = get_endpoints(cluster)[0]
    run_tessera("bench", "load", "-d", endpoint, "--buyers=10000", "--listings=10000",
                "--sellers=10000")
    workers = list_workers(endpoint)

    def stay_idle() -> float:
        time.sleep(SAMPLE_SECONDS)
        return SAMPLE_SECONDS

    def run_mix() -> float:
        run_tessera("bench", "run", "-d", endpoint, "--uniform", "--threads=1", "--warmup=0",
                    f"--rate={rate}", f"--duration={SAMPLE_SECONDS}")
        return rate * SAMPLE_SECONDS

    def repeat_action(action: Callable[[int], object]) -> float:
        deadline = time.monotonic() + SAMPLE_SECONDS
        action_count = 0
        while time.monotonic() < deadline:
            action(action_count)
            action_count += 1
        return action_count

    time.sleep(SETTLE_SECONDS)
    measure_phase(cluster, "idle second", stay_idle)
    # The first run opens the connections.
    run_mix()
    measure_phase(cluster, "transaction", run_mix)
    with cluster.open_connection() as connection:
        measure_phase(cluster, "move", lambda: repeat_action(lambda index: move_to_new_replica(
            connection, index + 8, workers[index % len(workers):] + workers)))
        measure_phase(cluster, "DDL statement", lambda: repeat_action(
            lambda index: connection.execute(f"ALTER TABLE orders ADD column_{index} int")))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Each cost includes the background work of its duration.")
    add_core_arguments(parser)
    parser.add_argument("--workers", type=int, nargs="+", default=[4, 40, 300])
    parser.add_argument("--rate", type=int, default=300, help="offered transactions per second")
    arguments = parser.parse_args()
    for worker_count in arguments.workers:
        with run_default_cluster(arguments, workers=worker_count, threads=1,
                                 memory_mib=256) as cluster:
            assert isinstance(cluster, LocalCluster)
            measure_cluster(cluster, arguments.rate)


if __name__ == "__main__":
    main()

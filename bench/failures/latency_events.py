"""Measures the skewed mix with escrow, in an open loop, through failures, moves and heavy queries.

Each event has a new cluster, so that no earlier one has filled the followers' caches, and its audit
must be exact. The output is a Markdown table. A timeline has one line per 100 ms, with thousands of
transactions/s and the p99 in ms. This also draws docs/latency.svg:

  bench/run failures/latency_events --output bench/results/latency && \\
    gnuplot bench/failures/latency_plot.gnuplot
"""

import argparse
import io
import re
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, redirect_stdout
from pathlib import Path
from typing import Any

from common.cluster_setup import (
    add_core_arguments, get_endpoints, move_shards_continuously, run_default_cluster, use_cores,
)
from common.heavy_statements import run_heavy_statements
from common.mix_run import MixRun
from harness.cluster import Cluster
from harness.namespace_cluster import NamespaceCluster
from harness.programs import TESSERA_BINARY
from harness.slow_nodes import enable_hung_disks, hang_disk, throttle_process

OFFERED_SHARE = 0.6
REBALANCE_RATE = 40000
LEAD_SECONDS = 2
PAUSE_SECONDS = 4
WORKER = "worker-2"


class EventBenchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace):
        self.cluster = cluster
        self.arguments = arguments
        self.endpoints = get_endpoints(cluster)
        self.command_prefix: list[str] = []
        if isinstance(cluster, NamespaceCluster):
            self.command_prefix = cluster.router.command_prefix
            self.endpoints = [f"{endpoint} sslmode=require" for endpoint in self.endpoints]

    def run_client(self, *command: str) -> str:
        return subprocess.check_output(
            [*self.command_prefix, *command, "-d", self.endpoints[0]], text=True)

    def run_mix(self, rate: int, seconds: int, cause_event: Callable[[], object]) -> Any:
        """Calls `cause_event` LEAD_SECONDS after the warm-up, and returns the report."""
        flags = ["--threads=6", "--warmup=1", f"--duration={seconds}", f"--rate={rate}",
                 f"--clients={self.arguments.clients}"]
        run = MixRun(self.endpoints, flags, self.command_prefix)
        run.wait_for_start()
        time.sleep(1 + LEAD_SECONDS)
        cause_event()
        assert not run.list_failures(), run.list_failures()
        return run.wait_for_report()

    def start_nodes(self) -> None:
        with use_cores(self.arguments.server_cores):
            self.cluster.start_nodes()

    def pause_worker(self) -> None:
        self.cluster.signal_nodes(signal.SIGSTOP, WORKER)
        time.sleep(PAUSE_SECONDS)
        self.cluster.signal_nodes(signal.SIGCONT, WORKER)

    def slow_worker(self, slow_process: Callable[[int], AbstractContextManager[None]]) -> str:
        query = f"SELECT 1 FROM tessera_nodes WHERE name = '{WORKER}' AND is_suspected"
        with slow_process(self.cluster.get_pids()[WORKER]):
            start_time = time.monotonic()
            end_time = start_time + PAUSE_SECONDS
            while time.monotonic() < end_time and not self.run_client("psql", "-XAtc", query):
                time.sleep(0.1)
            now = time.monotonic()
            time.sleep(max(0, end_time - now))
        return f"suspected after {now - start_time:.1f} s" if now < end_time else "not suspected"

    def partition_worker(self, peer_role: str | None = None) -> None:
        assert isinstance(self.cluster, NamespaceCluster)
        peers = [node["name"] for node in self.cluster.get_nodes(peer_role)]
        self.cluster.drop_packets([WORKER], peers)
        self.cluster.drop_packets(peers, [WORKER])
        time.sleep(PAUSE_SECONDS)
        self.cluster.heal_network()

    def move_shards(self) -> str:
        with redirect_stdout(io.StringIO()) as summary, move_shards_continuously(self.endpoints[0]):
            time.sleep(self.arguments.seconds - LEAD_SECONDS)
        return summary.getvalue().strip()

    def run_queries(self, session_count: int) -> str:
        seconds = self.arguments.seconds - LEAD_SECONDS
        return run_heavy_statements(self.cluster, session_count, seconds)

    def add_worker(self) -> str:
        self.cluster.settings["workers"] = len(self.cluster.get_nodes("worker")) + 1
        self.start_nodes()
        start_time = time.monotonic()
        with self.cluster.open_connection() as connection:
            connection.execute("SELECT tessera_rebalance()")
        return f"rebalanced in {time.monotonic() - start_time:.0f} s"

    def kill_worker_and_leader(self) -> None:
        leader = next(node["name"] for node in self.cluster.get_nodes("controller")
                      if "is the leader" in self.cluster.read_log(node["name"]))
        self.cluster.kill_nodes(WORKER, leader)

    def kill_worker_and_etcd_leader(self) -> None:
        terms = [(int(term), node["name"]) for node in self.cluster.get_nodes("etcd") for term in
                 re.findall(r"became leader at term (\d+)", self.cluster.read_log(node["name"]))]
        self.cluster.kill_nodes(WORKER, max(terms)[1])

    def measure_event(self, name: str) -> Any:
        """Prints a row of the table, and returns the timeline."""
        self.run_client(str(TESSERA_BINARY), "bench", "load", "--escrow",
                        f"--buyers={self.arguments.buyers}")
        peak_rate = self.run_mix(self.arguments.rate or 0, 5, lambda: None)["total"]["tps"]
        rate = self.arguments.rate or int(peak_rate * OFFERED_SHARE)
        seconds = self.arguments.seconds * (3 if name == "add_worker" else 1)
        if name == "add_worker":
            rate = min(rate, REBALANCE_RATE)
        if name == "rejoin":
            self.cluster.kill_nodes(WORKER)
            self.run_mix(rate, PAUSE_SECONDS, lambda: None)
        notes: list[object] = []
        report = self.run_mix(rate, seconds, lambda: notes.append(EVENTS[name](self)))
        timeline = [sample for sample in report["timeline"] if sample["time"] > 0]
        total = report["total"]
        print(f"| {name} | {rate} | {total['tps'] / rate:.0%} | {total['p99_ms']:.1f}"
              f" | {total['max_ms']:.0f} | {total['retries']}, {total['unknown']},"
              f" {total['failed']} | {notes[0] or ''} |", flush=True)
        return timeline


# An event can return a note for the table.
EVENTS: dict[str, Callable[[EventBenchmark], object]] = {
    "none": lambda benchmark: None,
    "kill": lambda benchmark: benchmark.cluster.kill_nodes(WORKER),
    "kill_with_leader": EventBenchmark.kill_worker_and_leader,
    "kill_with_etcd_leader": EventBenchmark.kill_worker_and_etcd_leader,
    "pause": EventBenchmark.pause_worker,
    "isolate": EventBenchmark.partition_worker,
    "cut_from_coordinators": lambda benchmark: benchmark.partition_worker("coordinator"),
    "throttle": lambda benchmark: benchmark.slow_worker(throttle_process),
    "hung_disk": lambda benchmark: benchmark.slow_worker(hang_disk),
    "sigterm": lambda benchmark: benchmark.cluster.signal_nodes(signal.SIGTERM, WORKER),
    "rejoin": EventBenchmark.start_nodes,
    "kill_coordinator": lambda benchmark: benchmark.cluster.kill_nodes("coordinator-2"),
    "moves": EventBenchmark.move_shards,
    "add_worker": EventBenchmark.add_worker,
    "heavy_1": lambda benchmark: benchmark.run_queries(1),
    "heavy_40": lambda benchmark: benchmark.run_queries(40),
}
# These have one network namespace per node, and TLS for the clients.
NETWORK_EVENTS = {"isolate", "cut_from_coordinators"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--seconds", type=int, default=8, help="per event")
    parser.add_argument("--buyers", type=int, default=500000)
    parser.add_argument("--clients", type=int, default=512)
    parser.add_argument("--rate", type=int, help="offered tps; by default 60%% of the peak")
    parser.add_argument("--output", type=Path, help="a directory for the timelines, to plot")
    arguments = parser.parse_args()
    print("| Event | Offered tps | Served | p99, ms | Slowest, ms | Retried, unknown, failed | |")
    print("|---" * 7 + "|", flush=True)
    for name in arguments.events:
        with (enable_hung_disks() if name == "hung_disk" else nullcontext(),
              run_default_cluster(arguments, name in NETWORK_EVENTS) as cluster):
            timeline = EventBenchmark(cluster, arguments).measure_event(name)
        if arguments.output:
            arguments.output.mkdir(parents=True, exist_ok=True)
            (arguments.output / f"{name}.txt").write_text("".join(
                f"{sample['tps'] / 1000:.0f} {sample['p99_ms'] or 0:.0f}\n" for sample in timeline))


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Measures the skewed mix with escrow, in an open loop, through failures, moves and heavy queries.

Each event has a run of its own, whose audit must be exact. The output is a Markdown table.
"""

import argparse
import json
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from harness import (
    TESSERA_BINARY, LocalCluster, NamespaceCluster, add_core_arguments, enable_hung_disks,
    get_endpoints, hang_disk, move_shards_continuously, run_default_cluster, throttle_process,
    use_cores,
)
from heavy_statements import run_heavy_statements

OFFERED_SHARE = 0.6
SAMPLE_SECONDS = 0.1
LEAD_SECONDS = 2
PAUSE_SECONDS = 4
WORKER = "worker-2"


class EventBenchmark:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace):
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
        command = [
            str(TESSERA_BINARY), "bench", "run", "--json", f"--progress={SAMPLE_SECONDS}",
            "--threads=6", "--warmup=1", f"--duration={seconds}", f"--rate={rate}",
            f"--clients={self.arguments.clients}",
            *(f"--connection={endpoint}" for endpoint in self.endpoints),
        ]
        progress_path = self.cluster.directory / "progress"
        with progress_path.open("w") as progress, subprocess.Popen(
            self.command_prefix + command, stdout=subprocess.PIPE, stderr=progress
        ) as process:
            while process.poll() is None and progress_path.stat().st_size == 0:
                time.sleep(0.01)
            time.sleep(1 + LEAD_SECONDS)
            cause_event()
            output = process.communicate()[0]
        assert process.returncode == 0, (progress_path.read_text()[-500:], output[:2000])
        return json.loads(output)

    def start_nodes(self) -> None:
        with use_cores(self.arguments.server_cores):
            self.cluster.start_nodes()

    def restore_cluster(self) -> None:
        """Starts the stopped nodes, and waits until every shard has its preferred primary."""
        self.start_nodes()
        query = r"SELECT 1 FROM tessera_shards WHERE replica_workers !~ ('^\W*' || primary_worker)"
        while self.run_client("psql", "-XAtc", query):
            time.sleep(0.2)

    def pause_worker(self) -> None:
        self.cluster.signal_nodes(signal.SIGSTOP, WORKER)
        time.sleep(PAUSE_SECONDS)
        self.cluster.signal_nodes(signal.SIGCONT, WORKER)

    def slow_worker(self, slow_process: Callable[[int], AbstractContextManager[None]]) -> None:
        query = f"SELECT 1 FROM tessera_nodes WHERE name = '{WORKER}' AND is_suspected"
        with slow_process(self.cluster.get_pids()[WORKER]):
            start_time = time.monotonic()
            end_time = start_time + PAUSE_SECONDS
            while time.monotonic() < end_time and not self.run_client("psql", "-XAtc", query):
                time.sleep(0.1)
            if (now := time.monotonic()) < end_time:
                print(f"  suspected after {now - start_time:.1f} s", flush=True)
                time.sleep(end_time - now)

    def partition_worker(self, peer_role: str | None = None) -> None:
        assert isinstance(self.cluster, NamespaceCluster)
        peers = [node["name"] for node in self.cluster.get_nodes(peer_role)]
        self.cluster.drop_packets([WORKER], peers)
        self.cluster.drop_packets(peers, [WORKER])
        time.sleep(PAUSE_SECONDS)
        self.cluster.heal_network()

    def move_shards(self) -> None:
        with move_shards_continuously(self.endpoints[0]):
            time.sleep(self.arguments.seconds - LEAD_SECONDS)

    def run_queries(self, session_count: int) -> None:
        run_heavy_statements(self.cluster, session_count, self.arguments.seconds - LEAD_SECONDS)

    def add_worker(self) -> None:
        self.cluster.settings["workers"] = len(self.cluster.get_nodes("worker")) + 1
        self.start_nodes()
        start_time = time.monotonic()
        with self.cluster.open_connection() as connection:
            connection.execute("SELECT tessera_rebalance()")
        print(f"  rebalanced in {time.monotonic() - start_time:.0f} s", flush=True)

    def measure_event(self, name: str, rate: int) -> Any:
        self.restore_cluster()
        if name == "rejoin":
            self.cluster.kill_nodes(WORKER)
            time.sleep(PAUSE_SECONDS)
        seconds = self.arguments.seconds * (3 if name == "add_worker" else 1)
        report = self.run_mix(rate, seconds, lambda: EVENTS[name](self))
        timeline = [sample for sample in report["timeline"] if sample["time"] > 0]
        counts = [sum(sample[key] for sample in timeline)
                  for key in ("retries", "unknown", "failed")]
        print(f"| {name} | {report['total']['tps'] / rate:.0%} | {report['total']['p99_ms']:.1f}"
              f" | {max(sample['max_ms'] or 0 for sample in timeline):.0f}"
              f" | {', '.join(map(str, counts))} |", flush=True)
        return timeline


EVENTS: dict[str, Callable[[EventBenchmark], object]] = {
    "none": lambda benchmark: None,
    "heavy_1": lambda benchmark: benchmark.run_queries(1),
    "heavy_40": lambda benchmark: benchmark.run_queries(40),
    "kill": lambda benchmark: benchmark.cluster.kill_nodes(WORKER),
    "pause": EventBenchmark.pause_worker,
    "throttle": lambda benchmark: benchmark.slow_worker(throttle_process),
    "hung_disk": lambda benchmark: benchmark.slow_worker(hang_disk),
    "isolate": EventBenchmark.partition_worker,
    "cut_from_coordinators": lambda benchmark: benchmark.partition_worker("coordinator"),
    "sigterm": lambda benchmark: benchmark.cluster.signal_nodes(signal.SIGTERM, WORKER),
    "rejoin": EventBenchmark.start_nodes,
    "kill_coordinator": lambda benchmark: benchmark.cluster.kill_nodes("coordinator-2"),
    "moves": EventBenchmark.move_shards,
    "add_worker": EventBenchmark.add_worker,
}
# These run on a second cluster, with one network namespace per node and TLS for the clients.
NETWORK_EVENTS = {"isolate", "cut_from_coordinators"}


def measure_events(arguments: argparse.Namespace, uses_namespaces: bool) -> dict[str, Any]:
    """Returns the timeline of each selected event that needs this kind of cluster."""
    names = [name for name in arguments.events if (name in NETWORK_EVENTS) == uses_namespaces]
    if not names:
        return {}
    with enable_hung_disks(), run_default_cluster(arguments, uses_namespaces) as cluster:
        benchmark = EventBenchmark(cluster, arguments)
        benchmark.run_client(str(TESSERA_BINARY), "bench", "load", "--escrow",
                             f"--buyers={arguments.buyers}")
        peak_rate = benchmark.run_mix(arguments.rate or 0, 6, lambda: None)["total"]["tps"]
        rate = arguments.rate or int(peak_rate * OFFERED_SHARE)
        print(f"| Event | Of {rate} tps | p99, ms | Slowest, ms | Retried, unknown, failed |")
        print("|---" * 5 + "|", flush=True)
        return {name: benchmark.measure_event(name, rate) for name in names}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--seconds", type=int, default=8, help="per event")
    parser.add_argument("--buyers", type=int, default=1000000)
    parser.add_argument("--clients", type=int, default=512)
    parser.add_argument("--rate", type=int, help="offered tps; by default 60%% of the peak")
    parser.add_argument("--output", type=Path, help="a file for the timelines, to plot")
    arguments = parser.parse_args()
    timelines = measure_events(arguments, uses_namespaces=False)
    timelines |= measure_events(arguments, uses_namespaces=True)
    if arguments.output:
        arguments.output.write_text("event\tseconds\ttps\tp99_ms\n" + "".join(
            f"{name}\t{sample['time']:.1f}\t{sample['tps']:.0f}\t{sample['p99_ms'] or 0:.1f}\n"
            for name, timeline in timelines.items() for sample in timeline))


if __name__ == "__main__":
    main()

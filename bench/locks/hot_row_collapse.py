"""Tests whether the skewed mix recovers from short disturbances of its hottest rows.

The triggers follow each other under one `tessera bench run` at a fixed rate, from `cold_start` on.
A row of the table shows the served share of that rate during the trigger, and then every 2 s. A
share above 100% is a backlog that shrinks, and a checkout that is refused as sold out counts as
served. `exclusive` counts the increments without a claim. `uniform` is the control: the same rate
without skew. The exit status is 1 after a collapse or a failed check.

On one machine, the links between the nodes are delayed, and by default the hottest listing gets as
many checkouts per round trip as at 250,000 transactions/s and 2.4 ms. If `uniform` collapses, the
machine is too slow: raise --round-trip-ms. bench/README.md describes --hosts.
"""

import argparse
import re
import resource
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

from common.cluster_setup import APPLICATION_ROLE, create_application_role
from common.mix_run import SAMPLE_SECONDS, MixRun
from harness.programs import TESSERA_BINARY
from locks.collapse_clusters import (
    Nodes,
    enter_network_namespace,
    run_local_nodes,
    run_remote_nodes,
)

FORMS = ["procedures", "speculate", "escrow"]
# The seconds that each trigger takes, in the order of their execution.
TRIGGER_SECONDS = {
    "uniform": 1, "cold_start": 1, "hold_seller": 5, "hold_listing": 2,
    "pause_coordinator": 3, "pause_worker": 1, "pause_hot_worker": 1, "price_change": 1,
    "lock_burst": 3, "add_column": 1, "move": 2, "sell_out": 4, "failover": 1,
}
SOLD_OUT_SQLSTATES = {"P0001", "23514"}
MIN_RECOVERED_SHARE = 0.8
INTERVAL_SECONDS = 2
BURST_LOCKS_PER_SECOND = 10
ZIPF_EXPONENT = 1.001
# Of the mix on 1,000,000 listings.
HOTTEST_CHECKOUTS_PER_ROUND_TRIP = 250_000 * 0.0126 * 0.0024
EXCLUSIVE_INCREMENTS_PATTERN = r"^\w*exclusive_increments_total\S* (\S+)$"


def run_sql(endpoint: str, sql: str) -> list[Any]:
    with psycopg.connect(endpoint, autocommit=True) as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else []


class Triggers:
    """run_NAME causes the trigger NAME for about `seconds`, and returns when it is over."""

    def __init__(self, nodes: Nodes, killed_nodes: list[str]):
        self.nodes = nodes
        self.endpoint = nodes.endpoints[0]
        self.killed_nodes = killed_nodes
        [(self.hot_shard_id, self.hot_worker)] = run_sql(
            self.endpoint, "SELECT shard_id, primary_worker FROM tessera_shards"
                           " WHERE shard_id = get_shard_id_for_distribution_column('inventory', 1)")
        self.other_worker = min(set(nodes.list_nodes("worker")) - {self.hot_worker})

    def hold_row(self, row: str, seconds: float) -> None:
        with psycopg.connect(self.endpoint) as connection:
            connection.execute(f"SELECT FROM {row} FOR UPDATE")
            time.sleep(seconds)

    def pause_node(self, name: str, seconds: float) -> None:
        self.nodes.signal_node(name, signal.SIGSTOP)
        try:
            time.sleep(seconds)
        finally:
            self.nodes.signal_node(name, signal.SIGCONT)

    def run_cold_start(self, seconds: float) -> None:
        time.sleep(seconds)

    run_uniform = run_cold_start

    def run_hold_seller(self, seconds: float) -> None:
        self.hold_row("seller_balances WHERE seller_id = 1", seconds)

    def run_hold_listing(self, seconds: float) -> None:
        self.hold_row("inventory WHERE listing_id = 1", seconds)

    def run_pause_coordinator(self, seconds: float) -> None:
        self.pause_node(self.nodes.list_nodes("coordinator")[-1], seconds)

    def run_pause_worker(self, seconds: float) -> None:
        self.pause_node(self.other_worker, seconds)

    def run_pause_hot_worker(self, seconds: float) -> None:
        self.pause_node(self.hot_worker, seconds)

    def run_price_change(self, _: float) -> None:
        run_sql(self.endpoint,
                "UPDATE inventory SET price_cents = price_cents + 1 WHERE listing_id = 1")

    def run_lock_burst(self, seconds: float) -> None:
        def lock_seller(index: int) -> None:
            time.sleep(index / BURST_LOCKS_PER_SECOND)
            self.hold_row(f"seller_balances WHERE seller_id = {1 + index % 3}", 0)

        lock_count = int(seconds * BURST_LOCKS_PER_SECOND)
        with ThreadPoolExecutor(lock_count) as pool:
            list(pool.map(lock_seller, range(lock_count)))

    def run_add_column(self, _: float) -> None:
        run_sql(self.endpoint, f"ALTER TABLE inventory ADD COLUMN note_{time.time_ns()} text")

    def run_move(self, _: float) -> None:
        run_sql(self.endpoint,
                f"SELECT tessera_move_shard({self.hot_shard_id}, '{self.other_worker}')")

    def run_sell_out(self, seconds: float) -> None:
        run_sql(self.endpoint, "UPDATE inventory SET available = 500 WHERE listing_id = 1")
        time.sleep(seconds)
        run_sql(self.endpoint,
                "UPDATE inventory SET available = available + 1000000000 WHERE listing_id = 1")

    def run_failover(self, seconds: float) -> None:
        self.killed_nodes.append(self.hot_worker)
        self.nodes.kill_nodes([self.hot_worker])
        time.sleep(seconds)


@dataclass
class Event:
    """One trigger. Times are seconds since the start of the load."""

    trigger: str
    start_time: float
    # The time by which the load must have recovered.
    deadline: float
    end_time: float = 0
    exclusive_count: int = 0
    error: str = ""


def count_exclusive_increments(nodes: Nodes, excluded_names: list[str]) -> Counter[str]:
    return Counter({
        name: round(sum(map(float, re.findall(
            EXCLUSIVE_INCREMENTS_PATTERN, nodes.fetch_metrics(name), re.MULTILINE))))
        for role in ("coordinator", "worker") for name in nodes.list_nodes(role)
        if name not in excluded_names
    })


def print_event(event: Event, timeline: list[Any], rate: float) -> bool:
    """Prints one row of the table, and returns whether the load has recovered."""

    def select_samples(start_time: float, end_time: float) -> list[Any]:
        end_time = max(end_time, start_time + SAMPLE_SECONDS)
        return [sample for sample in timeline if start_time < sample["time"] <= end_time]

    def compute_share(start_time: float, end_time: float) -> float:
        rates = [sample["tps"] + sample["failed"] / SAMPLE_SECONDS
                 for sample in select_samples(start_time, end_time)]
        return float(sum(rates) / max(1, len(rates)) / rate)

    def find_maximum(field: str, start_time: float) -> float:
        return max((sample[field] for sample in select_samples(start_time, event.deadline)),
                   default=0.0)

    last_time = event.deadline - INTERVAL_SECONDS
    has_recovered = (event.end_time <= last_time
                     and compute_share(last_time, event.deadline) >= MIN_RECOVERED_SHARE)
    start_times = [event.end_time + seconds for seconds in range(
        0, round(event.deadline - event.end_time), INTERVAL_SECONDS)]
    print(f"{event.trigger:18}{compute_share(event.start_time, event.end_time):7.0%}"
          f"{event.end_time - event.start_time:8.1f}{find_maximum('max_ms', event.start_time):8.0f}"
          f"{find_maximum('p99_ms', last_time):12.0f}{event.exclusive_count:10} ",
          *(f"{compute_share(start, min(start + INTERVAL_SECONDS, event.deadline)):4.0%}"
            for start in start_times),
          event.error or ("ok" if has_recovered else "COLLAPSE"), flush=True)
    return has_recovered and not event.error


def run_events(nodes: Nodes, events: list[Event], run: MixRun) -> list[str]:
    """Completes `events`, and returns the nodes that they have killed."""
    killed_nodes: list[str] = []
    counts = count_exclusive_increments(nodes, killed_nodes)
    run.wait_for_start()
    for event in events:
        event.start_time = max(0.0, time.monotonic() - run.start_time)
        try:
            triggers = Triggers(nodes, killed_nodes)
            getattr(triggers, f"run_{event.trigger}")(TRIGGER_SECONDS[event.trigger])
        except psycopg.Error as error:
            event.error = f"FAILED with SQLSTATE {error.sqlstate}: {error}"
        event.end_time = time.monotonic() - run.start_time
        time.sleep(max(0.0, event.deadline - event.end_time))
        previous_counts, counts = counts, count_exclusive_increments(nodes, killed_nodes)
        event.exclusive_count = (counts - previous_counts).total()
    return killed_nodes


def run_load(nodes: Nodes, endpoints: list[str], form: str, triggers: list[str],
             arguments: argparse.Namespace) -> bool:
    """Runs `triggers` in turn under one load, on new coordinators. Returns whether all is well."""
    events, deadline = [], 0.0
    for trigger in triggers:
        start_time = deadline
        deadline += TRIGGER_SECONDS[trigger] + arguments.recovery_seconds
        events.append(Event(trigger, start_time, deadline))
    nodes.kill_nodes(nodes.list_nodes("coordinator"))
    nodes.restart_nodes(nodes.list_nodes("coordinator"))
    run = MixRun(endpoints, [
        f"--mix={arguments.mix}", f"--rate={arguments.rate}", f"--clients={arguments.connections}",
        f"--threads={arguments.client_threads}", "--warmup=0", f"--duration={deadline}",
        f"--buyers={arguments.buyers}", f"--listings={arguments.listings}",
        f"--sellers={arguments.sellers}", *(["--procedures"] if form == "procedures" else []),
        *(["--uniform"] if triggers == ["uniform"] else [])])
    try:
        killed_nodes = run_events(nodes, events, run)
        report = run.wait_for_report()
    finally:
        run.process.kill()
    results = [print_event(event, report["timeline"], arguments.rate) for event in events]
    failures = run.list_failures(SOLD_OUT_SQLSTATES if "sell_out" in triggers else ())
    for failure in failures:
        print(failure, flush=True)
    if killed_nodes:
        nodes.restart_nodes(killed_nodes)
    return all(results) and not failures


def run_form(nodes: Nodes, form: str, arguments: argparse.Namespace) -> bool:
    subprocess.run(
        [str(TESSERA_BINARY), "bench", "load", "--drop", f"--connection={nodes.endpoints[0]}",
         f"--buyers={arguments.buyers}", f"--listings={arguments.listings}",
         f"--sellers={arguments.sellers}", *([] if form == "procedures" else [f"--{form}"])],
        check=True, stdout=subprocess.DEVNULL)
    endpoints = create_application_role(nodes.endpoints)
    print(f"{form}: {arguments.rate:.0f} transactions/s on {arguments.connections} connections")
    print(f"{'trigger':18} during seconds  max ms last p99 ms exclusive  after", flush=True)
    triggers = [name for name in TRIGGER_SECONDS if name in (*arguments.triggers, "cold_start")]
    sequences = [[name for name in triggers if name != "uniform"]] * arguments.repeats
    if "uniform" in triggers:
        sequences.insert(0, ["uniform"])
    results = [run_load(nodes, endpoints, form, sequence, arguments) for sequence in sequences]
    run_sql(nodes.endpoints[0], f"DROP OWNED BY {APPLICATION_ROLE}; DROP ROLE {APPLICATION_ROLE}")
    return all(results)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=FORMS)
    parser.add_argument("--triggers", nargs="+", choices=TRIGGER_SECONDS,
                        default=list(TRIGGER_SECONDS))
    parser.add_argument("--mix", choices=["multi-shard", "marketplace"], default="multi-shard")
    parser.add_argument("--rate", type=float, help="offered transactions per second")
    for flag, default, description in (
        ("--repeats", 1, "runs of all triggers"),
        ("--connections", 3000, "of the load"),
        ("--client-threads", 2, "threads that share those connections"),
        ("--recovery-seconds", 10, "load after each trigger"),
        ("--round-trip-ms", 8, "between the nodes, without --hosts"),
        ("--buyers", 2000, "each has five orders"),
        ("--listings", 100, "rows of inventory"),
        ("--sellers", 100, "rows of seller_balances"),
        ("--shards", None, "shard count"),
        ("--threads", None, "event loops per worker and coordinator"),
    ):
        parser.add_argument(flag, type=int, default=default, help=f"{description} ({default})")
    parser.add_argument("--hosts", type=Path,
                        help="a file with a line `ROLE ADDRESS ZONE` per node")
    parser.add_argument("--remote-shell", type=shlex.split, default=[],
                        help="a command such as ssh, which gets an address and a shell command")
    parser.add_argument("--output", type=Path, help="a directory for the logs of --hosts")
    arguments = parser.parse_args()
    if arguments.rate is None and (arguments.hosts or arguments.mix != "multi-shard"):
        parser.error("--hosts and --mix=marketplace need --rate")
    if arguments.recovery_seconds < 2 * INTERVAL_SECONDS or arguments.round_trip_ms < 1:
        parser.error(f"the minimums are --recovery-seconds={2 * INTERVAL_SECONDS}"
                     " and --round-trip-ms=1")
    if arguments.rate is None:
        # Nine of ten multi-shard transactions are checkouts.
        ranks = range(1, arguments.listings + 1)
        hottest_share = 0.9 / sum(rank ** -ZIPF_EXPONENT for rank in ranks)
        arguments.rate = round(
            HOTTEST_CHECKOUTS_PER_ROUND_TRIP / hottest_share / (arguments.round_trip_ms / 1000))
    return arguments


def main() -> None:
    arguments = parse_arguments()
    if not arguments.hosts:
        enter_network_namespace()
    if arguments.output:
        arguments.output.mkdir(parents=True, exist_ok=True)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    run_nodes = run_remote_nodes if arguments.hosts else run_local_nodes
    with (tempfile.TemporaryDirectory(prefix="tessera-collapse-") as directory,
          run_nodes(Path(directory), arguments) as nodes):
        results = [run_form(nodes, form, arguments) for form in arguments.forms]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()

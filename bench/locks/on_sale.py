"""Sells one listing through the procedure `checkout` on a new local cluster.

It measures the peak rate, checks that a sell-out stops at exactly zero, compares the servers' CPU
for "sold out" with that for a read of the listing, and measures the p99 of other listings' sales
before and during a fourfold spike. The exit status is 1 if a check fails; speed is no check.
"""

import argparse
import re
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

from common.cluster_setup import (
    add_core_arguments,
    create_application_role,
    get_endpoints,
    run_default_cluster,
)
from common.mix_run import MixRun
from harness.programs import TESSERA_BINARY
from marketplace.mix_cpu import read_cpu_seconds

LISTING_COUNT = 100_000
SPIKE_FACTOR = 4
WARMUP_SECONDS = 1
SOLD_OUT_SQLSTATE = "P0001"
SOLD_OUT_STATEMENTS = {
    "read": "SELECT available FROM inventory WHERE listing_id = 1",
    "guarded UPDATE": "UPDATE inventory SET available = available - 1, sold = sold + 1"
                      " WHERE listing_id = 1 AND available >= 1",
}


@dataclass
class Sale:
    endpoints: list[str]
    pids: list[int]
    arguments: argparse.Namespace
    has_failed: bool = False

    def run_sql(self, sql: str) -> Any:
        with psycopg.connect(self.endpoints[0], autocommit=True) as connection:
            return connection.execute(sql).fetchall()[0][0]

    def start_checkouts(self, *flags: str, extra_seconds: int = 0) -> MixRun:
        run = MixRun(self.endpoints, [
            "--mix=checkout", "--procedures", f"--clients={self.arguments.clients}",
            f"--threads={self.arguments.client_threads}", f"--warmup={WARMUP_SECONDS}",
            f"--duration={self.arguments.seconds + extra_seconds}", *flags])
        run.wait_for_start()
        return run

    def finish_run(self, run: MixRun, expects_sell_out: bool = False) -> Any:
        """Returns the totals of the report."""
        for failure in run.list_failures([SOLD_OUT_SQLSTATE] if expects_sell_out else []):
            print(failure, flush=True)
            self.has_failed = True
        return run.wait_for_report()["total"]

    def read_thread_seconds(self) -> dict[Path, float]:
        return {path: int(path.read_text().split()[0]) / 1e9
                for pid in self.pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")}

    def print_cost(self, name: str, run_requests: Callable[[], float]) -> None:
        """`run_requests` returns its rate, after --seconds at that rate."""
        start_seconds = sum(map(read_cpu_seconds, self.pids))
        rate = run_requests()
        cpu_seconds = sum(map(read_cpu_seconds, self.pids)) - start_seconds
        print(f"Sold out, {name}: {rate:.0f}/s,"
              f" {cpu_seconds / self.arguments.seconds / rate * 1e6:.1f} us of CPU", flush=True)

    def run_statement_load(self, sql: str) -> float:
        output = subprocess.run(
            ["pgbench", "--no-vacuum", "--protocol=prepared", "--file=-",
             f"--client={self.arguments.clients}", f"--jobs={self.arguments.client_threads}",
             f"--time={self.arguments.seconds}", self.endpoints[0]],
            input=sql, text=True, check=True, stdout=subprocess.PIPE).stdout
        return float(re.findall(r"tps = ([\d.]+)", output)[0])

    def measure_peak(self) -> float:
        run = self.start_checkouts("--listings=1")
        time.sleep(WARMUP_SECONDS)
        start_seconds = self.read_thread_seconds()
        sample_seconds = self.arguments.seconds * 0.9
        time.sleep(sample_seconds)
        load = max(seconds - start_seconds.get(thread, seconds)
                   for thread, seconds in self.read_thread_seconds().items()) / sample_seconds
        total = self.finish_run(run)
        print(f"Peak: {total['tps']:.0f} checkouts/s, p50 {total['p50_ms']:.1f} ms,"
              f" p99 {total['p99_ms']:.1f} ms; the busiest thread computes {load:.0%} of the time,"
              f" {load / total['tps'] * 1e6:.1f} us per checkout", flush=True)
        return float(total["tps"])

    def measure_spike(self, peak_rate: float) -> None:
        """The spike reaches half of the peak, because the other sales share the machine."""
        base_rate = peak_rate / 2 / SPIKE_FACTOR
        latencies = []
        for hot_rate in (base_rate, SPIKE_FACTOR * base_rate):
            hot_run = self.start_checkouts(
                "--listings=1", f"--rate={hot_rate}", "--generators=2", "--generator-index=0",
                extra_seconds=4)
            other_run = self.start_checkouts(
                "--uniform", f"--rate={base_rate}", "--generators=2", "--generator-index=1")
            other_total, hot_total = self.finish_run(other_run), self.finish_run(hot_run)
            latencies.append(other_total["p99_ms"])
            print(f"Beside {hot_total['tps']:.0f} checkouts/s of the listing:"
                  f" {other_total['tps']:.0f} other checkouts/s, p99 {latencies[-1]:.1f} ms")
        print(f"Spike: p99 times {latencies[1] / latencies[0]:.2f}", flush=True)

    def measure_sell_out(self, peak_rate: float) -> None:
        # A checkout buys 2.5 tickets on average.
        ticket_count = round(peak_rate * self.arguments.seconds / 2)
        initial_count = self.run_sql(
            f"UPDATE inventory SET available = {ticket_count} WHERE listing_id = 1 RETURNING sold")
        total = self.finish_run(self.start_checkouts("--listings=1"), expects_sell_out=True)
        available_count, sold_count = self.run_sql(
            f"SELECT ARRAY[available, sold - {initial_count}] FROM inventory WHERE listing_id = 1")
        self.has_failed |= (available_count, sold_count) != (0, ticket_count)
        print(f"Sell-out: {sold_count} of {ticket_count} sold, {available_count} available,"
              f" slowest checkout {total['max_ms']:.0f} ms", flush=True)
        for name, sql in SOLD_OUT_STATEMENTS.items():
            self.print_cost(name, lambda: self.run_statement_load(sql))
        total = self.finish_run(self.start_checkouts("--listings=1"), expects_sell_out=True)
        print(f"Sold out, CALL: {total['failed'] / self.arguments.seconds:.0f}/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--seconds", type=int, default=10, help="of each measurement")
    parser.add_argument("--clients", type=int, default=512)
    parser.add_argument("--client-threads", type=int, default=6)
    parser.add_argument("--only-peak", action="store_true", help="for a profile")
    arguments = parser.parse_args()
    with run_default_cluster(arguments) as cluster:
        endpoints = get_endpoints(cluster)
        subprocess.run([str(TESSERA_BINARY), "bench", "load", f"--connection={endpoints[0]}",
                        "--buyers=20000", f"--listings={LISTING_COUNT}", "--sellers=10000"],
                       check=True, stdout=subprocess.DEVNULL)
        sale = Sale(create_application_role(endpoints), list(cluster.get_pids().values()),
                    arguments)
        peak_rate = sale.measure_peak()
        if not arguments.only_peak:
            sale.measure_spike(peak_rate)
            sale.measure_sell_out(peak_rate)
    sys.exit(sale.has_failed)


if __name__ == "__main__":
    main()

"""Offers the mix at a fixed rate for an unknown duration, and checks the acknowledged orders.

`tessera bench run` reports the latency per transaction type only for a whole run. The load is
therefore a sequence of runs, called segments. Each one is launched early by the start-up time of
the previous one.
"""

import argparse
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

import psycopg

from common.mix_run import MixRun
from harness.concurrency import start_thread
from marketplace.large_orders import ORDERS_PER_BUYER

# The id of an inserted order, modulo this number, is the index of its run.
MAX_RUN_COUNT = 10000
RELAUNCH_DELAY_SECONDS = 0.1
ORDER_STATUSES = {"checkout": "paid", "create_order": "cart"}


class Load:
    def __init__(self, endpoints: list[str], arguments: argparse.Namespace):
        self.endpoints = endpoints
        self.arguments = arguments
        self.runs: list[MixRun] = []
        self.runs_lock = threading.Lock()
        self.segments: list[MixRun] = []
        self.stop_event = threading.Event()
        self.is_restart_in_progress = False
        self.launcher = start_thread(self.run_segments)

    def launch_run(self, rate: int, listing_count: int) -> MixRun:
        arguments = self.arguments
        with self.runs_lock:
            run = MixRun(self.endpoints, [
                f"--mix={'procedures' if arguments.procedures else 'marketplace'}", "--warmup=0",
                f"--rate={rate}", f"--duration={arguments.seconds}", f"--listings={listing_count}",
                f"--buyers={arguments.buyers}", f"--sellers={arguments.sellers}",
                f"--clients={arguments.clients}", f"--threads={arguments.client_threads}",
                f"--generators={MAX_RUN_COUNT}", f"--generator-index={len(self.runs)}"])
            self.runs.append(run)
        return run

    def start_run(self, rate: int, listing_count: int) -> MixRun:
        """A run exits if a coordinator stops or starts while its clients connect. So it is retried
        once, and also after each launch during the rolling restart of the coordinators."""
        can_retry = True
        while True:
            is_restart_in_progress = self.is_restart_in_progress
            run = self.launch_run(rate, listing_count)
            run.start_event.wait()
            if run.start_time or "could not connect a client" not in "".join(run.messages):
                break
            if not is_restart_in_progress:
                if not can_retry:
                    break
                can_retry = False
            print(f"Launching a run again after: {run.messages[0].strip()}", flush=True)
            if self.stop_event.wait(RELAUNCH_DELAY_SECONDS):
                break
        run.wait_for_start()
        return run

    def run_segments(self) -> None:
        launch_time = time.monotonic()
        while not self.stop_event.wait(launch_time - time.monotonic()):
            launch_time = time.monotonic() + self.arguments.seconds
            self.segments.append(self.start_run(self.arguments.rate, self.arguments.listings))

    def wait_for_next_segment(self) -> int:
        """Returns the index of the next segment, once its clients have started."""
        segment_index = len(self.segments)
        while len(self.segments) == segment_index:
            assert not self.launcher.done(), self.launcher.exception()
            time.sleep(0.01)
        return segment_index

    def finish_runs(self) -> list[str]:
        """Returns the failed checks. Later faults can lose orders that their own run has found."""
        self.stop_event.set()
        self.launcher.result()
        started_runs = {index: run for index, run in enumerate(self.runs) if run.start_time}
        expected_counts = Counter({
            (run_index, ORDER_STATUSES[name]): orders["acknowledged"] + orders["unknown_stored"]
            for run_index, run in started_runs.items()
            for name, orders in run.wait_for_report()["orders"].items()})
        with psycopg.connect(self.endpoints[0]) as connection:
            rows = connection.execute(
                f"SELECT order_id % {MAX_RUN_COUNT}, status, count(*) FROM orders"
                f" WHERE order_id > {ORDERS_PER_BUYER} GROUP BY 1, 2").fetchall()
        stored_counts = Counter({(run_index, status): count for run_index, status, count in rows})
        print(f"Orders: {expected_counts.total()} expected, {stored_counts.total()} stored")
        return [failure for run in started_runs.values() for failure in run.list_failures()] + [
            f"expected {expected_counts[key]} orders for (run, status) = {key};"
            f" got {stored_counts[key]}"
            for key in expected_counts | stored_counts if expected_counts[key] != stored_counts[key]
        ]


@contextmanager
def run_load(endpoints: list[str], arguments: argparse.Namespace) -> Iterator[Load]:
    load = Load(endpoints, arguments)
    try:
        yield load
    finally:
        load.stop_event.set()
        with load.runs_lock:
            for run in load.runs:
                run.process.kill()

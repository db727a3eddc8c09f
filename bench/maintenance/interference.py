"""Measures the skewed mix with escrow, in an open loop, beside heavy statements and maintenance.

Each workload repeats its operation for one run of the mix. The output is a Markdown table.
Arguments that this script does not know are flags of `tessera cluster start`, as --name=number.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import psycopg

from common.cluster_setup import add_core_arguments, get_endpoints, run_default_cluster
from common.heavy_statements import run_heavy_statements
from harness.cluster import Cluster
from harness.programs import TESSERA_BINARY, run_tessera
from maintenance.operations import OPERATIONS, Operation, Server, parse_settings
from sql.bulk_operations import list_reports, write_orders

OFFERED_SHARE = 0.6
WARMUP_SECONDS = 1
THREAD_GROUPS = ["coordinator", "worker", "pool-log", "other"]


def read_thread_times(pids: list[int]) -> dict[Path, tuple[str, int, int]]:
    """Returns the group, and the nanoseconds on a core and in a run queue, of each thread."""
    times = {}
    for pid in pids:
        for directory in Path(f"/proc/{pid}/task").iterdir():
            try:
                name = (directory / "comm").read_text()
                run_time, queued_time, _ = (directory / "schedstat").read_text().split()
            except OSError:
                continue
            group = next((group for group in THREAD_GROUPS if name.startswith(group)), "other")
            times[directory] = (group, int(run_time), int(queued_time))
    return times


class InterferenceBenchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace, directory: Path):
        self.cluster, self.arguments, self.directory = cluster, arguments, directory
        self.endpoints = get_endpoints(cluster)
        self.pids = list(cluster.get_pids().values())
        self.server = Server(self.endpoints[0], directory / "orders.tsv", arguments.rows)

    def load_data(self) -> None:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(write_orders, self.server.path, self.arguments.rows)
            run_tessera("bench", "load", "--escrow", f"--buyers={self.arguments.buyers}",
                        "-d", self.endpoints[0])
        self.server.prepare_operation(OPERATIONS[0])
        self.server.time_operation(OPERATIONS[0])

    def repeat_operation(self, time_operation: Callable[[], float], seconds: float) -> str:
        deadline = time.monotonic() + seconds
        durations = [time_operation()]
        while time.monotonic() < deadline:
            durations.append(time_operation())
        return f"{len(durations)} x {sum(durations) / len(durations):.2f} s"

    def time_maintenance(self, operation: Operation) -> float:
        self.server.prepare_operation(operation)
        return self.server.time_operation(operation)

    def time_backup(self) -> float:
        start_time = time.perf_counter()
        run_tessera("backup", self.directory / "backup", env=self.cluster.get_environment())
        shutil.rmtree(self.directory / "backup")
        return time.perf_counter() - start_time

    def time_reports(self) -> float:
        start_time = time.perf_counter()
        for report in list_reports(self.arguments.rows):
            self.server.connection.execute(report.query)
        return time.perf_counter() - start_time

    def run_workload(self, name: str, seconds: float) -> str:
        """Returns a summary, after at least `seconds`."""
        if name == "none":
            time.sleep(seconds)
            return ""
        if name.startswith("heavy-"):
            return run_heavy_statements(self.cluster, int(name.removeprefix("heavy-")), seconds)
        operations: dict[str, Callable[[], float]] = {
            item.name: partial(self.time_maintenance, item) for item in OPERATIONS}
        operations |= {"backup": self.time_backup, "reports": self.time_reports}
        try:
            return self.repeat_operation(operations[name], seconds)
        except psycopg.Error as error:
            return f"error {error.sqlstate}"

    def start_mix(self, rate: int, seconds: float) -> subprocess.Popen[bytes]:
        """Returns at the end of the warm-up."""
        progress_path = self.directory / "progress"
        with progress_path.open("w") as progress:
            process = subprocess.Popen(
                [TESSERA_BINARY, "bench", "run", "--json", "--progress=0.1", f"--rate={rate}",
                 f"--threads={min(6, len(self.arguments.client_cores) - 1)}",
                 f"--warmup={WARMUP_SECONDS}", f"--duration={seconds}",
                 f"--clients={self.arguments.clients}",
                 *(f"--connection={endpoint}" for endpoint in self.endpoints)],
                stdout=subprocess.PIPE, stderr=progress)
        while process.poll() is None and progress_path.stat().st_size == 0:
            time.sleep(0.01)
        time.sleep(WARMUP_SECONDS)
        return process

    def measure_peak_rate(self) -> float:
        return float(self.finish_mix(self.start_mix(0, 3))["total"]["tps"])

    def finish_mix(self, process: subprocess.Popen[bytes]) -> Any:
        output = process.communicate()[0]
        assert process.returncode == 0, output[:2000]
        return json.loads(output)

    def measure_workload(self, name: str, rate: int) -> str:
        seconds = self.arguments.seconds
        process = self.start_mix(rate, seconds) if rate > 0 else None
        with ThreadPoolExecutor(1) as pool:
            start_times = read_thread_times(self.pids)
            summary = pool.submit(self.run_workload, name, seconds)
            time.sleep(seconds - 0.2)
            run_times: Counter[str] = Counter()
            queued_times: Counter[str] = Counter()
            for path, (group, run_time, queued_time) in read_thread_times(self.pids).items():
                _, start_run_time, start_queued_time = start_times.get(path, (group, 0, 0))
                run_times[group] += run_time - start_run_time
                queued_times[group] += queued_time - start_queued_time
        cells = ["+".join(f"{times[group] / 1e9 / (seconds - 0.2):.1f}" for group in THREAD_GROUPS)
                 for times in (run_times, queued_times)]
        if process is None:
            return f"| {name} | | | | | {' | '.join(cells)} | {summary.result()} |"
        report = self.finish_mix(process)
        total = report["total"]
        row = (f"| {name} | {total['tps'] / rate:.0%} | {total['p50_ms']:.1f}"
               f" | {total['p99_ms']:.1f} | {total['retries']} | {' | '.join(cells)}"
               f" | {summary.result()} |")
        if self.arguments.timelines:
            row += "\n" + " ".join(f"{sample['p99_ms'] or 0:.0f}" for sample in report["timeline"]
                                   if sample["time"] > 0)
        return row


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="Running and queued are mean thread counts:"
        " coordinator loops + worker loops + log threads + others."
        " They omit threads that have exited.")
    add_core_arguments(parser)
    parser.add_argument("--workloads", nargs="+", default=[
        "none", "heavy-1", "heavy-40", "reports", "backup", *(item.name for item in OPERATIONS),
        "none"])
    parser.add_argument("--seconds", type=float, default=6, help="per workload")
    parser.add_argument("--buyers", type=int, default=500_000)
    parser.add_argument("--rows", type=int, default=1_000_000, help="of the maintained table")
    parser.add_argument("--clients", type=int, default=512)
    parser.add_argument("--rate", type=int, help="offered tps; by default 60%% of the peak."
                        " With 0, the workloads run alone")
    parser.add_argument("--timelines", action="store_true", help="print the p99 of each 100 ms")
    arguments, flags = parser.parse_known_args()
    with (tempfile.TemporaryDirectory(prefix="tessera-interference-") as directory,
          run_default_cluster(arguments, **parse_settings(flags)) as cluster):
        benchmark = InterferenceBenchmark(cluster, arguments, Path(directory))
        benchmark.load_data()
        rate = arguments.rate
        if rate is None:
            rate = int(OFFERED_SHARE * max(benchmark.measure_peak_rate() for _ in range(2)))
        print(f"| Beside {rate} tps | Served | p50, ms | p99, ms | Retried | Running | Queued | |")
        print("|---" * 8 + "|", flush=True)
        for name in arguments.workloads:
            print(benchmark.measure_workload(name, rate), flush=True)


if __name__ == "__main__":
    main()

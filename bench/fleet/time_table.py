"""Prints where a fleet's time went in each phase, as a Markdown table.

DIRECTORY has a subdirectory for each machine, with the samples.jsonl.gz of fleet/sample_machine.
That of a load generator also has, for each phase, PHASE.json from `tessera bench run --json`, and
PHASE.progress with its stderr, each line after its Unix time.
"""

import argparse
import gzip
import json
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path
from statistics import median
from typing import Any

Sample = dict[str, Any]
MIN_OVERLAP_SECONDS = 3
STORAGE_THREADS = ("/pool-log/", "/pool-read/", "/pool-background/", "/rocksdb:")


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(fraction * len(ordered)), len(ordered) - 1)]


@dataclass
class Machine:
    name: str
    samples: list[Sample]

    def select_samples(self, start_time: float, end_time: float) -> "Machine":
        return Machine(self.name, [
            sample for sample in self.samples if start_time <= sample["time"] <= end_time])

    def sum_increases(self, group: str, matches: Callable[[str], bool]) -> float:
        """Ignores the decrease of a counter at a restart."""
        return sum(max(0.0, value - previous[group].get(name, value))
                   for previous, sample in zip(self.samples, self.samples[1:])
                   for name, value in sample[group].items() if matches(name))

    def get_increase(self, group: str, *names: str) -> float:
        return self.sum_increases(group, lambda name: name in names)

    def divide_cpu_seconds(self) -> dict[str, float]:
        storage_seconds = self.sum_increases("threads", lambda name: (
            name.endswith("/system") and any(thread in name for thread in STORAGE_THREADS)))
        return {"computing": self.get_increase("cpu", "user", "nice"),
                "sending": self.get_increase("cpu", "system", "irq", "softirq") - storage_seconds,
                "disk": self.get_increase("cpu", "iowait") + storage_seconds,
                "host": self.get_increase("cpu", "steal"),
                "idle": self.get_increase("cpu", "idle")}

    def get_host_share(self) -> float:
        seconds = self.divide_cpu_seconds()
        return seconds["host"] / sum(seconds.values())


@dataclass
class Generator:
    name: str
    report: Any
    # The Unix time at the end of each measured second, and that second's transactions.
    rates: list[tuple[float, float]]

    def find_completion_seconds(self, transaction_count: float) -> float:
        totals = accumulate(rate for _, rate in self.rates)
        return next(index + 1 - (total - transaction_count) / self.rates[index][1]
                    for index, total in enumerate(totals) if total >= transaction_count)


def read_machine(path: Path) -> Machine:
    with gzip.open(path, "rt") as lines:
        return Machine(path.parent.name, [json.loads(line) for line in lines])


def read_generator(path: Path) -> Generator:
    lines = path.with_suffix(".progress").read_text().splitlines()
    rows = [line.split() for line in lines if " tps " in line and "warm-up" not in line]
    return Generator(path.parent.name, json.loads(path.read_text()),
                     [(float(row[0]), float(row[3])) for row in rows])


def format_time_shares(machines: list[Machine]) -> str:
    divisions = [machine.divide_cpu_seconds() for machine in machines]
    totals = [sum(division[kind] for division in divisions) for kind in divisions[0]]
    return " / ".join(f"{100 * total / sum(totals):.0f}" for total in totals)


def describe_machines(machines: list[Machine]) -> dict[str, str]:
    workers, coordinators = ([machine for machine in machines if machine.samples[0]["role"] == role]
                             for role in ("worker", "coordinator"))
    round_trips_ms = [value for machine in coordinators for sample in machine.samples
                      for value in sample["round_trips_ms"]]
    syncs_ms = [1000 * worker.get_increase("metrics", "log_sync_duration_seconds_sum")
                / max(1, worker.get_increase("metrics", "log_sync_duration_seconds_count"))
                for worker in workers]
    return {
        "Workers, %: computing / sending / disk / host / idle": format_time_shares(workers),
        "Coordinators, the same": format_time_shares(coordinators),
        "Round trip, ms: median, p99":
            f"{median(round_trips_ms):.1f}, {get_percentile(round_trips_ms, 0.99):.0f}",
        "Mean log sync, ms: median worker, slowest": f"{median(syncs_ms):.1f}, {max(syncs_ms):.0f}"}


def describe_phase(generators: list[Generator], machines: list[Machine]) -> dict[str, str]:
    """Rates and machines are measured in the seconds in which all generators ran."""
    start_time = max(generator.rates[0][0] for generator in generators) - 1
    end_time = min(generator.rates[-1][0] for generator in generators)
    if end_time - start_time < MIN_OVERLAP_SECONDS:
        raise SystemExit(f"the generators' runs overlap for less than {MIN_OVERLAP_SECONDS} s")
    total_rate = sum(rate for generator in generators for time, rate in generator.rates
                     if start_time < time <= end_time) / (end_time - start_time)
    share = min(sum(rate for _, rate in generator.rates) for generator in generators)
    seconds = {generator.name: generator.find_completion_seconds(share) for generator in generators}
    selected = {machine.name: machine.select_samples(start_time, end_time) for machine in machines}
    totals = [generator.report["total"] for generator in generators]
    p99s_ms = [total["p99_ms"] for total in totals]
    last_name = max(seconds, key=seconds.__getitem__)
    host_shares = [selected[generator.name].get_host_share() for generator in generators]
    return {
        "Thousand transactions/s": f"{total_rate / 1000:,.0f}",
        "Median request, ms": f"{median(total['p50_ms'] for total in totals):,.0f}",
        "p99, ms: median generator, worst": f"{median(p99s_ms):,.0f}, {max(p99s_ms):,.0f}",
        "Seconds for an equal share: half, 90%, last": ", ".join(
            f"{get_percentile(seconds.values(), fraction):.1f}" for fraction in (0.5, 0.9, 1)),
        "Host's share, %: median generator, last":
            f"{100 * median(host_shares):.0f}, {100 * selected[last_name].get_host_share():.0f}",
        **describe_machines(list(selected.values())),
        "Failed, unknown": ", ".join(
            f"{sum(total[kind] for total in totals):,}" for kind in ("failed", "unknown")),
        "Exact checks": f"{sum(generator.report['passed'] for generator in generators)} "
                        f"of {len(generators)}"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("phases", nargs="+")
    arguments = parser.parse_args()
    machines = [read_machine(path) for path in arguments.directory.glob("*/samples.jsonl.gz")]
    columns = [
        describe_phase(list(map(read_generator, arguments.directory.glob(f"*/{phase}.json"))),
                       machines) for phase in arguments.phases]
    print("| |", " | ".join(arguments.phases), "|")
    print("|---" * (len(columns) + 1) + "|")
    for label in columns[0]:
        print(f"| {label} |", " | ".join(column[label] for column in columns), "|")


if __name__ == "__main__":
    main()

"""Prints the figures of each phase as Markdown tables, and plots the timeline."""

import itertools
import subprocess
from collections import Counter
from pathlib import Path

from common.mix_run import SAMPLE_SECONDS, MixRun
from production.phases import Phase
from production.staff import QUERIES, QueryResult


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_header(caption: str, *columns: str) -> None:
    print(f"\n{caption}\n")
    print_row(*columns)
    print("|---" * len(columns) + "|")


def get_end_time(run: MixRun) -> float:
    return run.start_time + float(run.wait_for_report()["options"]["duration"])


def compute_longest_pause_ms(commit_rates: list[float]) -> int:
    sample_counts = (len(list(samples)) for rate, samples in itertools.groupby(commit_rates)
                     if rate == 0)
    return round(1000 * SAMPLE_SECONDS * max(sample_counts, default=0))


def print_mix_row(name: str, event_seconds: float, runs: list[MixRun], gap_seconds: float) -> None:
    reports = [run.wait_for_report() for run in runs]
    totals = [report["total"] for report in reports]
    print_row(
        name, f"{event_seconds:.1f}", f"{sum(total['tps'] for total in totals) / len(totals):.0f}",
        *(f"{max(report['transactions'][type_name]['p99_ms'] for report in reports):.1f}"
          for type_name in reports[0]["transactions"]),
        compute_longest_pause_ms(
            [sample["tps"] for report in reports for sample in report["timeline"]]),
        f"{max(total['max_ms'] for total in totals):.0f}",
        ", ".join(str(sum(total[key] for total in totals))
                  for key in ("retries", "unknown", "failed")),
        sum(report["not_started"] for report in reports), f"{gap_seconds:.1f}")


def print_mix_table(phases: list[Phase], segments: list[MixRun]) -> None:
    print_header("The mix, with each transaction type's p99 in the phase's worst segment, in ms:",
                 "Phase", "Event, s", "tps", *segments[0].wait_for_report()["transactions"],
                 "Longest pause, ms", "Slowest, ms", "Retried, unknown, failed", "Not started",
                 "Without load, s")
    gap_seconds = {segment: max(0, next_segment.start_time - get_end_time(segment))
                   for segment, next_segment in itertools.pairwise(segments)}
    for phase in phases:
        print_mix_row(phase.name, phase.event_seconds, phase.segments,
                      sum(gap_seconds[segment] for segment in phase.segments))
        if phase.extra_run:
            print_mix_row(f"{phase.name}, added load", phase.event_seconds, [phase.extra_run], 0)


def print_staff_table(phases: list[Phase], results: list[QueryResult]) -> None:
    print_header("Staff queries, with their number and the longest time:",
                 "Phase", *QUERIES, "Archive lag, s", "Transient errors")
    boundaries = [phase.segments[0].start_time for phase in phases] + [float("inf")]
    for phase, (start_time, end_time) in zip(phases, itertools.pairwise(boundaries)):
        durations: dict[str, list[float]] = {query_type: [] for query_type in QUERIES}
        error_counts: Counter[str] = Counter()
        phase_results = [result for result in results if start_time <= result.start_time < end_time]
        for result in phase_results:
            durations[result.query_type].append(result.seconds)
            if error := result.transient_sqlstate or result.archive_error:
                error_counts[error] += 1
        print_row(phase.name,
                  *(f"{len(values)}, {1000 * max(values, default=0):.0f} ms"
                    for values in durations.values()),
                  max((result.archive_lag_seconds for result in phase_results), default=0),
                  ", ".join(f"{count} x {error}" for error, count in error_counts.items()))
    print(flush=True)


def plot_timeline(phases: list[Phase], output_directory: Path) -> None:
    """Writes timeline.txt (seconds, tps, p99 in ms), events.txt and timeline.svg."""
    start_time = phases[0].segments[0].start_time
    (output_directory / "timeline.txt").write_text("\n".join(
        "".join(f"{segment.start_time - start_time + sample['time']:.1f} {sample['tps']:.0f}"
                f" {sample['p99_ms'] or 0:.1f}\n"
                for sample in segment.wait_for_report()["timeline"])
        for phase in phases for segment in phase.segments))
    (output_directory / "events.txt").write_text("".join(
        f'{phase.event_start_time - start_time:.1f} "{phase.name}"\n' for phase in phases))
    script_path = Path(__file__).resolve().with_name("timeline_plot.gnuplot")
    subprocess.run(["gnuplot", str(script_path)], cwd=output_directory, check=True)

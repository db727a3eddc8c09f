"""Runs the skewed mix at a fixed rate in three zones, through the events of a production day.

Staff queries, audits, a change feed and automatic balancing run beside it. The exit status is 0 if
all audits are exact, the acknowledged orders are stored, the feed's copy equals the tables, no node
has crashed and no error was unexpected. bench/README.md describes the phases and the figures.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import psycopg

from harness.programs import TESSERA_BINARY
from marketplace.memory_balloon import limit_available_memory
from production.feed import run_feed
from production.fleet import ZONES, Fleet, create_loopback_hosts, run_fleet
from production.load import run_load
from production.phases import Schedule
from production.report import plot_timeline, print_mix_table, print_staff_table
from production.staff import run_query, run_staff_queries


def create_fleet(directory: Path, arguments: argparse.Namespace) -> Fleet:
    hosts = create_loopback_hosts({
        "etcd": len(ZONES), "controller": 2, "coordinator": arguments.coordinators,
        "worker": arguments.workers + arguments.new_workers})
    # The nodes share their cores, so they must not poll.
    flags = (f"--threads={arguments.threads} --memory-mib={arguments.memory_mib}"
             " --busy-poll-microseconds=0")
    role_flags = {"controller": f"--shards={arguments.shards} --workers={arguments.workers}",
                  "coordinator": flags, "worker": flags}
    host_count = len(hosts) - arguments.new_workers
    return Fleet(directory, hosts[:host_count], hosts[host_count:], role_flags)


def load_tables(endpoint: str, arguments: argparse.Namespace) -> None:
    subprocess.run(
        [str(TESSERA_BINARY), "bench", "load", f"--connection={endpoint}",
         f"--buyers={arguments.buyers}", f"--listings={arguments.listings}",
         f"--sellers={arguments.sellers}", *(["--speculate"] if arguments.speculate else [])],
        check=True)
    with psycopg.connect(endpoint, autocommit=True) as connection:
        connection.execute("CREATE INDEX ON inventory (seller_id)")


def copy_logs(directory: Path, output_directory: Path) -> None:
    for path in directory.glob("*.log"):
        shutil.copy(path, output_directory)


def run_day(fleet: Fleet, arguments: argparse.Namespace) -> list[str]:
    """Prints the figures, and returns the failed checks."""
    endpoints = fleet.list_endpoints()
    load_tables(endpoints[0], arguments)
    with run_feed(endpoints[0]) as feed, run_load(endpoints, arguments) as load:
        with run_staff_queries(endpoints, arguments) as staff_results:
            phases = Schedule(fleet, load, feed).run_phases()
        print_mix_table(phases, load.segments)
        print_staff_table(phases, staff_results)
        failures = load.finish_runs() + feed.compare_tables()
    final_audit = run_query(endpoints[0], "audit", arguments)
    if final_audit.transient_sqlstate:
        failures.append(f"the final audit failed with {final_audit.transient_sqlstate}")
    if arguments.output:
        plot_timeline(phases, arguments.output)
    return failures + [result.failure for result in (*staff_results, final_audit) if result.failure]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default, description in (
        ("--rate", 10000, "offered transactions per second"),
        ("--seconds", 20, "duration of a segment of the load, and of the spike"),
        ("--clients", 256, "connections of the mix, and as many for the spike"),
        ("--client-threads", 4, "threads that share those connections"),
        ("--report-interval", 10, "mean seconds between reports, and between audits"),
        ("--buyers", 200000, "each has five orders"),
        ("--listings", 200000, "rows of inventory"),
        ("--sellers", 20000, "rows of seller_balances"),
        ("--workers", 6, "at the start"),
        ("--new-workers", 3, "added during the day"),
        ("--coordinators", 3, "at least 2"),
        ("--shards", 2048, "shard count"),
        ("--threads", 2, "event loops per worker and coordinator"),
        ("--memory-mib", 2048, "memory budget per worker and coordinator"),
    ):
        parser.add_argument(flag, type=int, default=default, help=f"{description} ({default})")
    parser.add_argument("--procedures", action="store_true",
                        help="run checkouts and transfers as CALLs, instead of interactively")
    parser.add_argument("--speculate", action="store_true", help="apply workload/speculate.sql")
    parser.add_argument("--total-memory-mib", type=int,
                        help="occupy all other memory of this machine, which must run nothing else")
    parser.add_argument("--output", type=Path,
                        help="a directory for the timeline, its plot and the nodes' logs")
    arguments = parser.parse_args()
    if arguments.coordinators < 2 or arguments.workers < len(ZONES) or arguments.new_workers < 1:
        parser.error("the minimums are --coordinators=2, --workers=3 and --new-workers=1")
    if arguments.output and not shutil.which("gnuplot"):
        parser.error("--output needs gnuplot, which is in Debian's package gnuplot-nox")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as cleanup:
        if arguments.total_memory_mib:
            cleanup.enter_context(limit_available_memory(arguments.total_memory_mib))
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tessera-day-")))
        if arguments.output:
            arguments.output.mkdir(parents=True, exist_ok=True)
            cleanup.callback(copy_logs, directory, arguments.output)
        fleet = create_fleet(directory, arguments)
        with run_fleet(fleet):
            failures = run_day(fleet, arguments)
    print(*failures, "FAILED" if failures else "PASSED", sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()

"""Runs the skewed mix at a fixed rate in three zones, through the events of a production day.

Staff queries, audits, a change feed, the archive and automatic balancing run beside it. The exit
status is 0 if all audits are exact, the acknowledged orders are stored, the feed's copy and a
restore of the archive equal the tables, no node has crashed and no error was unexpected.
bench/README.md describes the phases and the figures.
"""

import argparse
import shlex
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import psycopg

from harness.programs import TESSERA_BINARY
from marketplace.memory_balloon import limit_available_memory
from production.archive import check_restore, start_archive
from production.feed import run_feed
from production.fleet import Fleet, run_fleet
from production.hosts import ZONES, create_loopback_hosts, read_hosts, split_spare_hosts
from production.load import run_load
from production.phases import Schedule
from production.report import plot_timeline, print_mix_table, print_staff_table
from production.staff import run_query, run_staff_queries


def create_fleet(directory: Path, arguments: argparse.Namespace) -> Fleet:
    flags = f"--threads={arguments.threads} --memory-mib={arguments.memory_mib}"
    if arguments.hosts:
        all_hosts = read_hosts(arguments.hosts)
    else:
        all_hosts = create_loopback_hosts({
            "etcd": len(ZONES), "controller": 2, "coordinator": arguments.coordinators,
            "worker": arguments.workers + arguments.new_workers})
        # The nodes share their cores, so they must not poll.
        flags += " --busy-poll-microseconds=0"
    hosts, spare_hosts = split_spare_hosts(all_hosts, arguments.new_workers)
    worker_count = sum(host.role == "worker" for host in hosts)
    role_flags = {"controller": f"--shards={arguments.shards} --workers={worker_count}",
                  "coordinator": flags, "worker": flags}
    return Fleet(directory, hosts, spare_hosts, role_flags, arguments.previous_binary,
                 arguments.remote_shell)


def load_tables(endpoint: str, arguments: argparse.Namespace) -> None:
    subprocess.run(
        [str(TESSERA_BINARY), "bench", "load", f"--connection={endpoint}",
         f"--buyers={arguments.buyers}", f"--listings={arguments.listings}",
         f"--sellers={arguments.sellers}", *(["--speculate"] if arguments.speculate else [])],
        check=True)
    with psycopg.connect(endpoint, autocommit=True) as connection:
        connection.execute("CREATE INDEX ON inventory (seller_id)")


def run_day(fleet: Fleet, arguments: argparse.Namespace) -> Iterator[str]:
    """Prints the figures, and yields the failed checks."""
    endpoints = fleet.list_endpoints()
    load_tables(endpoints[0], arguments)
    archive_url = arguments.archive or str(fleet.directory / "archive")
    start_archive(fleet, archive_url)
    with run_feed(endpoints[0]) as feed, run_load(endpoints, arguments) as load:
        with run_staff_queries(endpoints, arguments) as staff_results:
            phases = Schedule(fleet, load, feed).run_phases()
        print_mix_table(phases, load.segments)
        print_staff_table(phases, staff_results)
        yield from {result.failure for result in staff_results if result.failure}
        if arguments.output:
            plot_timeline(phases, arguments.output)
        yield from load.finish_runs()
        yield from feed.compare_tables()
    final_audit = run_query(endpoints[0], "audit", arguments)
    if error := final_audit.failure or final_audit.transient_sqlstate:
        yield f"the final audit failed: {error}"
    yield from check_restore(fleet, archive_url)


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
        ("--workers", 6, "at the start, without --hosts"),
        ("--new-workers", 3, "added during the day"),
        ("--coordinators", 3, "at least 2, without --hosts"),
        ("--shards", 2048, "shard count"),
        ("--threads", 2, "event loops per worker and coordinator"),
        ("--memory-mib", 2048, "memory budget per worker and coordinator"),
    ):
        parser.add_argument(flag, type=int, default=default, help=f"{description} ({default})")
    parser.add_argument("--procedures", action="store_true",
                        help="run checkouts and transfers as CALLs, instead of interactively")
    parser.add_argument("--speculate", action="store_true", help="apply workload/speculate.sql")
    parser.add_argument("--previous-binary", type=Path,
                        help="runs until the upgrade (this build at cluster version 1)")
    parser.add_argument("--total-memory-mib", type=int,
                        help="occupy all other memory of this machine, which must run nothing else")
    parser.add_argument("--output", type=Path,
                        help="a directory for the timeline, its plot, logs and metrics")
    parser.add_argument("--hosts", type=Path,
                        help="a file with a line `ROLE ADDRESS ZONE` per node (loopback addresses)")
    parser.add_argument("--remote-shell", type=shlex.split, default=[],
                        help="a command such as ssh, which gets an address and a shell command")
    parser.add_argument("--archive", help="an empty location that this machine and all"
                                          " coordinators can access (a temporary directory)")
    arguments = parser.parse_args()
    if bool(arguments.hosts) != bool(arguments.remote_shell):
        parser.error("--hosts and --remote-shell need each other")
    if arguments.hosts and (not arguments.archive or arguments.total_memory_mib):
        parser.error("--hosts needs --archive, and excludes --total-memory-mib")
    if arguments.coordinators < 2 or arguments.workers < len(ZONES) or arguments.new_workers < 1:
        parser.error("the minimums are --coordinators=2, --workers=3 and --new-workers=1")
    if arguments.output and not shutil.which("gnuplot"):
        parser.error("--output needs gnuplot, which is in Debian's package gnuplot-nox")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    has_failed = False
    with ExitStack() as cleanup:
        if arguments.total_memory_mib:
            cleanup.enter_context(limit_available_memory(arguments.total_memory_mib))
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tessera-day-")))
        if arguments.output:
            arguments.output.mkdir(parents=True, exist_ok=True)
        try:
            fleet = create_fleet(directory, arguments)
        except (OSError, ValueError) as error:
            sys.exit(f"invalid hosts: {error}")
        with run_fleet(fleet, arguments.output):
            for failure in run_day(fleet, arguments):
                print(f"Failed check: {failure}", flush=True)
                has_failed = True
    print("FAILED" if has_failed else "PASSED")
    sys.exit(has_failed)


if __name__ == "__main__":
    main()

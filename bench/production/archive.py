"""Runs the continuous archive, and restores it after the loss of all nodes and their disks."""

import os
import subprocess
import time
from typing import Any

import psycopg

from harness.concurrency import wait_until
from harness.programs import TESSERA_BINARY
from production.checksums import compare_checksums, compute_checksums
from production.fleet import CATCH_UP_TIMEOUT_SECONDS, SQL_PORT, Fleet


def run_client_command(fleet: Fleet, *arguments: str) -> None:
    environment = os.environ | {
        "PGHOST": fleet.list_hosts("coordinator")[0].address, "PGPORT": str(SQL_PORT),
        "PGUSER": "tessera", "PGPASSWORD": fleet.password, "PGDATABASE": "tessera"}
    start_time = time.monotonic()
    subprocess.run([TESSERA_BINARY, *arguments], env=environment, check=True)
    print(f"tessera {' '.join(arguments)}: {time.monotonic() - start_time:.1f} s", flush=True)


def start_archive(fleet: Fleet, url: str) -> None:
    """Returns after the first base backup."""
    run_client_command(fleet, "archive", "start", url)


def wait_for_archive(connection: psycopg.Connection[Any]) -> list[str]:
    """Waits until the archive has all earlier commits, and returns the failed checks."""
    end_time = connection.execute("SELECT now()").fetchall()[0][0]
    wait_until(lambda: connection.execute(
        "SELECT 1 FROM tessera_archive WHERE last_restorable_time > %s", [end_time]).fetchall(),
        CATCH_UP_TIMEOUT_SECONDS)
    gaps = connection.execute("SELECT gap_start_time, gap_end_time FROM tessera_archive"
                              " WHERE gap_start_time IS NOT NULL")
    return [f"the archive has a gap from {start} to {end}" for start, end in gaps]


def check_restore(fleet: Fleet, url: str) -> list[str]:
    """Replaces the cluster with a restored one, and returns the failed checks.

    All writes must have ended. The archive is not stopped first, as in a real loss.
    """
    endpoint = fleet.list_endpoints()[0]
    with psycopg.connect(endpoint, autocommit=True) as source:
        failures = wait_for_archive(source)
        expected_checksums = compute_checksums(source)
    fleet.replace_cluster()
    run_client_command(fleet, "restore", url)
    with psycopg.connect(endpoint, autocommit=True) as target:
        return failures + compare_checksums("Restore", expected_checksums, target)

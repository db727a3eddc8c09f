"""Runs the side workload and writes its history. The tables side_* are replaced.

The load ends after --duration or on SIGTERM. The cluster must be reachable from then on.
"""

import argparse
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict

from faults.history import COMMITTED, RECOVERY_TIMEOUT_SECONDS, Statement
from faults.side.client import PipelineClient, SharedHistoryWriter
from faults.side.workload import FINAL_READS, TABLES, SideWorkload, list_setup_statements
from harness.programs import TESSERA_BINARY

BACKUP_INTERVAL_SECONDS = 15
LIBPQ_VARIABLES = {
    "host": "PGHOST", "port": "PGPORT", "user": "PGUSER", "password": "PGPASSWORD",
    "dbname": "PGDATABASE",
}


def take_backup(client: PipelineClient, backup_directory: Path) -> None:
    parameters = conninfo_to_dict(random.choice(client.connection_strings))
    variables = {LIBPQ_VARIABLES[name]: str(value) for name, value in parameters.items()}
    with client.record_transaction("backup") as transaction:
        path, start_time = str(backup_directory / str(transaction.number)), time.monotonic()
        result = subprocess.run(
            [TESSERA_BINARY, "backup", "--jobs=2", path], env={**os.environ, **variables},
            capture_output=True, text=True,
        )
        transaction.statements.append(
            Statement("backup", [path], start_time, time.monotonic(), message=result.stderr[-400:])
        )
        if result.returncode == 0:
            transaction.outcome = COMMITTED


def run_client(
    client: PipelineClient, run_transaction: Callable[[PipelineClient], None],
    interval_seconds: float, load_stopped: threading.Event,
) -> None:
    while not load_stopped.wait(random.uniform(0, 2 * interval_seconds)):
        if client.ensure_connection():
            run_transaction(client)
    client.close_connection()


def read_final_state(client: PipelineClient) -> None:
    """Also takes every lock, which fails if one was never released."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        if client.ensure_connection():
            with client.record_transaction("final_read") as transaction:
                client.send_requests(
                    ("BEGIN",), (f"LOCK TABLE {', '.join(TABLES)}",),
                    ("SELECT pg_advisory_xact_lock(key) FROM generate_series(71, 73) AS key",),
                    *FINAL_READS,
                    *((f"SELECT tessera_check_indexes('{table}')",) for table in TABLES),
                )
                client.run_commit(("COMMIT",))
            if transaction.outcome == COMMITTED:
                return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-d", "--connection", action="append", required=True,
                        help="libpq connection string; repeat it for each coordinator")
    parser.add_argument("--history", type=Path, required=True, help="output file")
    parser.add_argument("--duration", type=float, default=60, help="seconds of load")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--bulk-mib", type=int, default=1, help="size of the largest update")
    parser.add_argument("--backup-directory", type=Path, help="take backups into this directory")
    arguments = parser.parse_args()
    with psycopg.connect(arguments.connection[0], autocommit=True) as connection:
        for sql in list_setup_statements(arguments.bulk_mib):
            connection.execute(sql.encode())
    clients = SideWorkload(arguments.seed).list_clients()
    if arguments.backup_directory:
        arguments.backup_directory.mkdir()
        run_backup = partial(take_backup, backup_directory=arguments.backup_directory)
        clients.append((run_backup, BACKUP_INTERVAL_SECONDS))
    load_stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: load_stopped.set())
    print("Recording", flush=True)
    with arguments.history.open("w") as output_file, ThreadPoolExecutor(len(clients)) as executor:
        create_client = partial(
            PipelineClient, SharedHistoryWriter(output_file), arguments.connection
        )
        futures = [
            executor.submit(run_client, create_client(index), *client, load_stopped)
            for index, client in enumerate(clients)
        ]
        deadline = time.monotonic() + arguments.duration
        while not load_stopped.is_set() and time.monotonic() < deadline:
            time.sleep(0.1)
        load_stopped.set()
        for future in futures:
            future.result()
        read_final_state(create_client(0))


if __name__ == "__main__":
    main()

"""Measures the uniform mix alone, with four times the clients, and beside clients of one row.

It needs a loaded cluster that the PG* variables name, and pgbench.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import psycopg

from harness.programs import run_tessera

HOT_ROW_SCRIPT = """
BEGIN;
UPDATE overload_rows SET value = value + 1 WHERE id = 1{returning};
UPDATE overload_rows SET value = value - 1 WHERE id = 2;
COMMIT;
"""
# A transaction that reads the new value needs the exclusive lock. Plain increments do not wait.
RETURNING_CLAUSES = {"waiters": " RETURNING value", "incrementing clients": ""}
START_TIMEOUT_SECONDS = 60
COUNTER_QUERY = "value FROM overload_rows WHERE id = 1"


def measure_mix(client_count: int, bench_flags: list[str]) -> str:
    output = run_tessera(
        "bench", "run", "--uniform", "--json", "--progress=0", "-c", client_count, *bench_flags
    ).stdout
    total = json.loads(output)["total"]
    return f"{total['tps']:.0f} tps, p99 {total['p99_ms']:.1f} ms, {total['retries']} retries"


@contextmanager
def run_hot_row_clients(connection: psycopg.Connection[Any], count: int,
                        returning_clause: str) -> Iterator[None]:
    """Enters the context once the `count` clients have committed as many transactions."""
    connection.execute(
        "DROP TABLE IF EXISTS overload_rows;"
        "CREATE TABLE overload_rows (id int PRIMARY KEY, value bigint);"
        "SELECT create_distributed_table('overload_rows', 'id');"
        "INSERT INTO overload_rows VALUES (1, 0), (2, 0)"
    )
    with tempfile.NamedTemporaryFile("w") as script:
        script.write(HOT_ROW_SCRIPT.format(returning=returning_clause))
        script.flush()
        command = ["pgbench", "-n", "-Mprepared", f"-c{count}", "-j4", "-T86400", "-f", script.name]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as pgbench:
            try:
                deadline = time.monotonic() + START_TIMEOUT_SECONDS
                while read_value(connection, COUNTER_QUERY) < count:
                    if pgbench.poll() is not None or time.monotonic() > deadline:
                        sys.exit(f"pgbench did not commit {count} transactions")
                    time.sleep(0.2)
                yield
            finally:
                pgbench.terminate()
    if read_value(connection, "sum(value) FROM overload_rows") != 0:
        sys.exit("the sum of overload_rows is not 0")
    connection.execute("DROP TABLE overload_rows")


def read_value(connection: psycopg.Connection[Any], select_list: str) -> int:
    return int(connection.execute(f"SELECT {select_list}").fetchall()[0][0])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other arguments go to `tessera bench run`."
    )
    parser.add_argument("--clients", type=int, default=512, help="the best number of clients")
    parser.add_argument("--waiters", type=int, default=1000)
    arguments, bench_flags = parser.parse_known_args()
    for client_count in (arguments.clients, 4 * arguments.clients):
        print(f"{client_count} clients: {measure_mix(client_count, bench_flags)}", flush=True)
    with psycopg.connect(autocommit=True) as connection:
        for name, returning_clause in RETURNING_CLAUSES.items():
            with run_hot_row_clients(connection, arguments.waiters, returning_clause):
                start_time, start_value = time.monotonic(), read_value(connection, COUNTER_QUERY)
                result = measure_mix(arguments.clients, bench_flags)
                commit_count = read_value(connection, COUNTER_QUERY) - start_value
                rate = commit_count / (time.monotonic() - start_time)
                waiter_count = read_value(connection, "count(*) FROM tessera_lock_waits")
            print(f"{arguments.clients} clients beside {arguments.waiters} {name}: {result};"
                  f" the row had {rate:.0f} commits/s and {waiter_count} waiters", flush=True)


if __name__ == "__main__":
    main()

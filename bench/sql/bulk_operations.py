"""Times COPY and reports over the workload's orders on one or more PostgreSQL-protocol servers.

The servers alternate in each repetition, and every result is checked. The table is distributed on
a server that has create_distributed_table. It is named bulk_orders, so workload/ can run beside it.
"""

import argparse
import hashlib
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

Connection = psycopg.Connection[Any]
ORDERS_PER_BUYER = 5
STATUSES = ["expired", "paid", "cart", "refunded"]
SCHEMA_PATH = Path(__file__).resolve().parents[2] / "workload/schema.sql"


@dataclass
class Report:
    name: str
    query: str
    expected_rows: list[tuple[Any, ...]]


def list_reports(row_count: int) -> list[Report]:
    group_count = row_count // ORDERS_PER_BUYER
    status_rows = [
        (status, len(ids), len(ids))
        for index, status in enumerate(STATUSES)
        for ids in [range(index, row_count, len(STATUSES))]
    ]

    def make_large_report(name: str, column: str) -> Report:
        return Report(
            name,
            f"SELECT count(*), min(order_count), sum(quantity) FROM (SELECT {column}, count(*) AS"
            f" order_count, sum(quantity) AS quantity FROM bulk_orders GROUP BY {column}) AS g",
            [(group_count, ORDERS_PER_BUYER, row_count)],
        )

    return [
        Report("count(*)", "SELECT count(*) FROM bulk_orders", [(row_count,)]),
        Report(
            f"GROUP BY, {len(STATUSES)} groups",
            "SELECT status, count(*), sum(quantity) FROM bulk_orders GROUP BY status",
            sorted(status_rows),
        ),
        make_large_report(f"GROUP BY another column, {group_count} groups", "listing_id"),
        make_large_report(f"GROUP BY the distribution column, {group_count} groups", "buyer_id"),
    ]


def write_orders(path: Path, row_count: int) -> None:
    """Writes the rows of workload/load.sql, but with several statuses, in COPY's text format."""
    group_count = row_count // ORDERS_PER_BUYER
    with path.open("w") as output:
        for index in range(row_count):
            details = hashlib.md5(str(index).encode()).hexdigest() * 4
            output.write(
                f"{1 + index // ORDERS_PER_BUYER}\t{1 + index % ORDERS_PER_BUYER}\t"
                f"{1 + index % group_count}\t1\t0\t{STATUSES[index % len(STATUSES)]}\t"
                f"2025-01-01 12:00:00+00\t{details}\n"
            )


def create_table(connection: Connection) -> None:
    columns = SCHEMA_PATH.read_text().split("CREATE TABLE orders")[1].split(";")[0]
    connection.execute("DROP TABLE IF EXISTS bulk_orders")
    connection.execute(f"CREATE TABLE bulk_orders {columns}")
    try:
        connection.execute("SELECT create_distributed_table('bulk_orders', 'buyer_id')")
    except psycopg.errors.UndefinedFunction:
        pass


def time_copy(connection_string: str, path: Path, row_count: int, truncates: bool = False) -> float:
    command = ["psql", "-X", "--single-transaction", connection_string]
    command += ["-c", "TRUNCATE bulk_orders"] if truncates else []
    command += ["-c", f"\\copy bulk_orders FROM '{path}'"]
    start_time = time.perf_counter()
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    elapsed_seconds = time.perf_counter() - start_time
    if not output.endswith(f"COPY {row_count}\n"):
        raise RuntimeError(f"COPY answered {output!r}, expected {row_count} rows")
    return elapsed_seconds


def time_report(connection: Connection, report: Report) -> float:
    start_time = time.perf_counter()
    rows = connection.execute(report.query).fetchall()
    elapsed_seconds = time.perf_counter() - start_time
    if sorted(rows) != report.expected_rows:
        raise RuntimeError(f"{report.name} returned {rows}, expected {report.expected_rows}")
    return elapsed_seconds


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="*", default=[""], metavar="CONNECTION_STRING",
                        help="default: the server that the PG* variables name")
    parser.add_argument("--rows", type=int, default=5_000_000,
                        help=f"a positive multiple of {ORDERS_PER_BUYER}")
    parser.add_argument("--loads", type=int, default=1,
                        help="timed loads of each server; with 0, the table must exist")
    parser.add_argument("--repeats", type=int, default=5, help="timed runs of each report")
    parser.add_argument("--settle-seconds", type=float, default=10,
                        help="the pause after a load, for flushes and checkpoints")
    arguments = parser.parse_args()
    if arguments.rows <= 0 or arguments.rows % ORDERS_PER_BUYER != 0:
        parser.error(f"--rows is {arguments.rows}, expected a multiple of {ORDERS_PER_BUYER}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    connections = [psycopg.connect(server, autocommit=True) for server in arguments.servers]
    samples: dict[tuple[str, int], list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="tessera-bulk-") as directory:
        path = Path(directory, "orders.tsv")
        if arguments.loads > 0:
            write_orders(path, arguments.rows)
        for _ in range(arguments.loads):
            for index, connection in enumerate(connections):
                create_table(connection)
                seconds = time_copy(arguments.servers[index], path, arguments.rows)
                samples["COPY, rows/s", index].append(arguments.rows / seconds)
                connection.execute("VACUUM ANALYZE bulk_orders")
                time.sleep(arguments.settle_seconds)
    for report in list_reports(arguments.rows):
        for repetition in range(arguments.repeats + 1):
            for index, connection in enumerate(connections):
                seconds = time_report(connection, report)
                # The first run fills the caches.
                if repetition > 0:
                    samples[f"{report.name}, ms", index].append(1000 * seconds)
    for (name, index), values in samples.items():
        print(f"{name:<55} port {connections[index].info.port:<6} median "
              f"{statistics.median(values):>9,.0f}  ({min(values):,.0f} to {max(values):,.0f})")


if __name__ == "__main__":
    main()

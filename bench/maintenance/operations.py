"""Times loads, rewrites and index builds on a new local cluster.

Arguments that this script does not know are flags of `tessera cluster start`, as --name=number.
"""

import argparse
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import psycopg

from common.cluster_setup import add_core_arguments, get_endpoints, run_default_cluster
from marketplace.mix_cpu import read_thread_counters
from sql.bulk_operations import create_table, time_copy, write_orders

DISTRIBUTE = "SELECT create_distributed_table{}('bulk_copy', 'buyer_id')"
CREATE_COPY = "CREATE TABLE bulk_copy AS TABLE bulk_orders"
DROP_COPY = "DROP TABLE IF EXISTS bulk_copy"
CREATE_EMPTY_COPY = (f"{DROP_COPY}; CREATE TABLE bulk_copy (LIKE bulk_orders INCLUDING ALL);"
                     f" {DISTRIBUTE.format('')}")
DROP_INDEX = "DROP INDEX IF EXISTS timed"
UNIQUE_KEY = "(buyer_id * 7919 % 1000003 * 100000000 + buyer_id * 5 + order_id)"


@dataclass
class Operation:
    name: str
    # Both are SQL, and `setup` is not timed. An empty `statement` is a COPY.
    statement: str
    setup: str = ""


OPERATIONS = [
    Operation("copy", ""),
    Operation("truncate-copy", ""),
    Operation("local-index", "CREATE INDEX timed ON bulk_orders (listing_id)", DROP_INDEX),
    Operation("global-index", f"CREATE UNIQUE INDEX timed ON bulk_orders ({UNIQUE_KEY})",
              DROP_INDEX),
    Operation("rewrite", "ALTER TABLE bulk_orders ALTER quantity TYPE int USING quantity + 0",
              DROP_INDEX),
    Operation("create-as", CREATE_COPY, DROP_COPY),
    Operation("distribute", DISTRIBUTE.format(""), f"{DROP_COPY}; {CREATE_COPY}"),
    Operation("concurrently", DISTRIBUTE.format("_concurrently"), f"{DROP_COPY}; {CREATE_COPY}"),
    Operation("insert-select", "INSERT INTO bulk_copy TABLE bulk_orders", CREATE_EMPTY_COPY),
    Operation("update", "UPDATE bulk_orders SET status = status", DROP_COPY),
    Operation("delete", "DELETE FROM bulk_copy",
              f"{CREATE_EMPTY_COPY}; INSERT INTO bulk_copy TABLE bulk_orders"),
]


class Server:
    def __init__(self, endpoint: str, path: Path, row_count: int):
        self.endpoint, self.path, self.row_count = endpoint, path, row_count
        self.connection = psycopg.connect(endpoint, autocommit=True)

    def prepare_operation(self, operation: Operation) -> None:
        if operation.statement:
            self.connection.execute(operation.setup)
        else:
            create_table(self.connection)

    def time_operation(self, operation: Operation) -> float:
        if not operation.statement:
            return time_copy(self.endpoint, self.path, self.row_count,
                             truncates=operation.name == "truncate-copy")
        start_time = time.perf_counter()
        self.connection.execute(operation.statement)
        # A read waits until the shards have applied the commit.
        self.connection.execute("SELECT FROM bulk_orders LIMIT 1")
        return time.perf_counter() - start_time


def measure_operation(server: Server, operation: Operation, pids: list[int],
                      arguments: argparse.Namespace) -> str:
    """The CPU time includes the pause after each run, in which flushes and compactions finish."""
    durations = []
    counters: Counter[str] = Counter()
    for _ in range(arguments.repeats):
        try:
            server.prepare_operation(operation)
            time.sleep(arguments.settle_seconds)
            start_counters = read_thread_counters(pids)
            durations.append(server.time_operation(operation))
        except psycopg.Error as error:
            return f"error {error.sqlstate}"
        if pids:
            time.sleep(arguments.settle_seconds)
            counters += read_thread_counters(pids) - start_counters
    costs = [counters[group] / 1000 / arguments.rows / arguments.repeats
             for group in ("coordinator", "worker", "pool-log", "other")]
    text = " ".join(f"{seconds:.2f}" for seconds in sorted(durations)) + " s"
    return text + (f" ({'+'.join(f'{cost:.1f}' for cost in costs)} us/row)" if pids else "")


def parse_settings(flags: list[str]) -> dict[str, int]:
    settings = (flag.removeprefix("--").split("=") for flag in flags)
    return {name.replace("-", "_"): int(value) for name, value in settings}


def parse_arguments() -> tuple[argparse.Namespace, dict[str, int]]:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="CPU is in microseconds: coordinator loops + worker loops + log threads + others.")
    add_core_arguments(parser)
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--settle-seconds", type=float, default=2)
    parser.add_argument("--operations", nargs="+", default=[item.name for item in OPERATIONS],
                        help="the others need one of the first two")
    parser.add_argument("--peer", action="append", default=[], metavar="CONNECTION_STRING",
                        help="another server that runs the same statements")
    arguments, flags = parser.parse_known_args()
    return arguments, parse_settings(flags)


def main() -> None:
    arguments, settings = parse_arguments()
    operations = [item for item in OPERATIONS if item.name in arguments.operations]
    with (tempfile.TemporaryDirectory(prefix="tessera-maintenance-") as directory,
          run_default_cluster(arguments, **settings) as cluster):
        path = Path(directory, "orders.tsv")
        write_orders(path, arguments.rows)
        server, *peers = (Server(endpoint, path, arguments.rows)
                          for endpoint in [get_endpoints(cluster)[0], *arguments.peer])
        pids = list(cluster.get_pids().values())
        for operation in operations:
            cells = [measure_operation(server, operation, pids, arguments)]
            cells += [measure_operation(peer, operation, [], arguments) for peer in peers]
            print(f"{operation.name}: {' | '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()

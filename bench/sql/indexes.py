"""Times index builds, lookups and indexed writes on one or more PostgreSQL-protocol servers.

The servers alternate in each repetition, and the results of the queries are checked. The table
indexed_orders is distributed on a server that has create_distributed_table. pgbench measures rates.
"""

import argparse
import re
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass

import psycopg

ORDERS_PER_LISTING = 5
LOAD_BATCH_SIZE = 500_000
INSERT = "INSERT INTO indexed_orders VALUES (:id, -1, :count + :random, :random, 0)"


@dataclass
class IndexCase:
    name: str
    # For Tessera, {global} becomes WITH (global = true).
    definition: str
    # Statements for pgbench. Each query has a count that must not be 0.
    statements: dict[str, str]


BY_LISTING = "SELECT 1 / count(amount) FROM indexed_orders WHERE listing_id = :listing"
CASES = [
    IndexCase("no index", "", {
        "insert": INSERT,
        "newest of a buyer": "SELECT * FROM indexed_orders WHERE buyer_id = :listing"
                             " ORDER BY buyer_id DESC, number DESC LIMIT 1",
    }),
    IndexCase("local", "CREATE INDEX timed ON indexed_orders (listing_id)", {
        "lookup": BY_LISTING,
        "insert": INSERT,
        "last 10": "SELECT * FROM indexed_orders ORDER BY listing_id DESC LIMIT 10",
        "range of 1%": "SELECT 1 / count(amount) FROM indexed_orders"
                       " WHERE listing_id < :count / 500",
        "range of 100%": "SELECT 1 / count(amount) FROM indexed_orders WHERE listing_id >= 0",
        "join of 1000": "SELECT 1 / count(amount) FROM generate_series(1, 1000) AS n"
                        " JOIN indexed_orders ON listing_id = n",
    }),
    IndexCase("global", "CREATE INDEX timed ON indexed_orders (listing_id) {global}",
              {"lookup": BY_LISTING, "insert": INSERT}),
    IndexCase("unique", "CREATE UNIQUE INDEX timed ON indexed_orders (order_id)", {
        "lookup": "SELECT amount FROM indexed_orders WHERE order_id = :id \\gset",
        "update": "UPDATE indexed_orders SET amount = amount + 1 WHERE order_id = :id",
        "insert": INSERT,
        "upsert": "INSERT INTO indexed_orders VALUES (:id, -1, :id, 0, 0) ON CONFLICT (order_id)"
                  " DO UPDATE SET amount = 1",
    }),
    IndexCase("concurrent", "CREATE INDEX CONCURRENTLY timed ON indexed_orders (listing_id)", {}),
]


class Server:
    def __init__(self, connection_string: str, arguments: argparse.Namespace):
        self.connection_string = connection_string
        self.arguments = arguments
        self.connection = psycopg.connect(connection_string, autocommit=True)
        self.global_option = ""

    def load_table(self) -> None:
        row_count = self.arguments.rows
        self.connection.execute("DROP TABLE IF EXISTS indexed_orders")
        self.connection.execute(
            "CREATE TABLE indexed_orders (buyer_id bigint, number bigint, order_id bigint,"
            " listing_id bigint, amount int, PRIMARY KEY (buyer_id, number, order_id))"
        )
        with suppress(psycopg.errors.UndefinedFunction):
            self.connection.execute("SELECT create_distributed_table('indexed_orders', 'buyer_id')")
            self.global_option = "WITH (global = true)"
        for first in range(0, row_count, LOAD_BATCH_SIZE):
            last = min(first + LOAD_BATCH_SIZE, row_count) - 1
            self.connection.execute(
                f"INSERT INTO indexed_orders SELECT n / 5, n % 5, n,"
                f" n::bigint * 7919 % {row_count // ORDERS_PER_LISTING}, 1"
                f" FROM generate_series({first}, {last}) AS n"
            )
        self.connection.execute("VACUUM ANALYZE indexed_orders")

    def time_build(self, definition: str) -> float:
        start_time = time.monotonic()
        self.connection.execute(definition.replace("{global}", self.global_option))
        # A read waits until the shards have applied the commit.
        self.connection.execute("SELECT 1 FROM indexed_orders LIMIT 1")
        return time.monotonic() - start_time

    def measure_rate(self, statement: str) -> float:
        row_count = self.arguments.rows
        with tempfile.NamedTemporaryFile("w") as script:
            print(f"\\set count {row_count}", f"\\set id random(0, {row_count - 1})",
                  f"\\set listing random(0, {row_count // ORDERS_PER_LISTING - 1})",
                  "\\set random random(0, 1000000000000000)",
                  statement.replace(":count + :random", ":count::bigint + :random"),
                  sep="\n", file=script, flush=True)
            output = subprocess.run(
                ["pgbench", "--no-vacuum", "--protocol=prepared", f"--file={script.name}",
                 f"--client={self.arguments.clients}", f"--time={self.arguments.seconds}",
                 self.connection_string],
                check=True, stdout=subprocess.PIPE, text=True,
            ).stdout
        return float(re.findall(r"tps = ([0-9.]+)", output)[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="+", metavar="CONNECTION_STRING")
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--clients", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=2, help="duration of each pgbench run")
    parser.add_argument("--cases", nargs="+", default=[case.name for case in CASES])
    arguments = parser.parse_args()
    servers = [Server(connection_string, arguments) for connection_string in arguments.servers]
    for server in servers:
        server.load_table()
    for case in (case for case in CASES if case.name in arguments.cases):
        results: dict[str, dict[Server, list[float]]] = defaultdict(lambda: defaultdict(list))
        for server in servers * arguments.repeats:
            if case.definition:
                results["build (s)"][server].append(server.time_build(case.definition))
            for name, statement in case.statements.items():
                results[f"{name} (1/s)"][server].append(server.measure_rate(statement))
            server.connection.execute("DROP INDEX IF EXISTS timed")
        for name, values_by_server in results.items():
            cells = [f"{statistics.median(values):10.1f} [{min(values):.1f}, {max(values):.1f}]"
                     for values in values_by_server.values()]
            print(f"{case.name + ': ' + name:32}", *(f"{cell:34}" for cell in cells), flush=True)


if __name__ == "__main__":
    main()

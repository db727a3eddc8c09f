"""Times queries that need few of a table's rows on one or more PostgreSQL-protocol servers.

The servers alternate in each repetition and must return the same rows. The tables are distributed
on a server that has create_distributed_table. pgbench measures the queue.
"""

import argparse
import re
import statistics
import subprocess
import tempfile
import time
from contextlib import suppress

import psycopg

ORDERS_PER_USER = 10
PRODUCT_COUNT = 1000
LOAD_BATCH_SIZE = 500_000
WARMUP_SECONDS = 2
DISTRIBUTION_COLUMNS = {"plan_users": "id", "plan_products": "id", "plan_jobs": "id"}
TABLES = """
DROP TABLE IF EXISTS plan_users, plan_products, plan_orders, plan_jobs;
CREATE TABLE plan_users (id bigint PRIMARY KEY, name text);
CREATE TABLE plan_products (id bigint PRIMARY KEY, title text);
CREATE TABLE plan_orders (id bigint PRIMARY KEY, user_id bigint, product_id bigint,
                          created_at timestamp NOT NULL, amount int);
CREATE TABLE plan_jobs (id bigint PRIMARY KEY, payload text);
"""
PAIRS = ", ".join(f"({number}, {number % PRODUCT_COUNT})" for number in range(10_000))
QUERIES = {
    "latest 50, joined": """
        SELECT o.id, u.name, p.title FROM plan_orders o JOIN plan_users u ON u.id = o.user_id
        JOIN plan_products p ON p.id = o.product_id ORDER BY o.created_at DESC LIMIT 50""",
    "EXISTS for 500 rows": """
        SELECT id, EXISTS (SELECT FROM plan_orders WHERE user_id = u.id AND amount > 90)
        FROM plan_users u WHERE id < 500""",
    "LATERAL for 200 rows": """
        SELECT u.id, o.id FROM plan_users u, LATERAL (
            SELECT id FROM plan_orders WHERE user_id = u.id ORDER BY created_at DESC LIMIT 1) o
        WHERE u.id < 200""",
    "OR of two keys": "SELECT * FROM plan_orders WHERE id = 5 OR user_id = 777",
    "10,000 pairs": f"SELECT count(*) FROM plan_orders WHERE (id, product_id) IN ({PAIRS})",
}
QUEUE_SCRIPT = """
BEGIN;
SELECT id FROM plan_jobs ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED;
COMMIT;
"""


def load_tables(connection: psycopg.Connection, order_count: int, order_column: str) -> None:
    connection.execute(TABLES)
    with suppress(psycopg.errors.UndefinedFunction):
        for table, column in {**DISTRIBUTION_COLUMNS, "plan_orders": order_column}.items():
            connection.execute(f"SELECT create_distributed_table('{table}', '{column}')")
    user_count = order_count // ORDERS_PER_USER
    for table, values, row_count in [
        ("plan_users", "'user ' || n", user_count),
        ("plan_products", "'product ' || n", PRODUCT_COUNT),
        ("plan_jobs", "'job ' || n", user_count),
        ("plan_orders", f"n::bigint * 7919 % {user_count}, n % {PRODUCT_COUNT},"
                        " timestamp '2026-01-01' + n * interval '1 s', n % 97", order_count),
    ]:
        for first in range(0, row_count, LOAD_BATCH_SIZE):
            last = min(first + LOAD_BATCH_SIZE, row_count) - 1
            connection.execute(
                f"INSERT INTO {table} SELECT n, {values} FROM generate_series({first}, {last}) AS n"
            )
    connection.execute("CREATE INDEX ON plan_orders (user_id)")
    connection.execute("CREATE INDEX ON plan_orders (created_at)")
    connection.execute("VACUUM ANALYZE")


def time_query(connections: list[psycopg.Connection], query: str) -> list[float]:
    """Returns the milliseconds on each connection, or infinity past a time or stack limit."""
    durations = []
    results = set()
    for connection in connections:
        start_time = time.monotonic()
        try:
            rows = connection.execute(query, prepare=False).fetchall()
        except (psycopg.errors.QueryCanceled, psycopg.errors.StatementTooComplex):
            durations.append(float("inf"))
            continue
        durations.append((time.monotonic() - start_time) * 1000)
        results.add(tuple(sorted(rows)))
    if len(results) > 1:
        raise RuntimeError(f"the servers return different rows for {query[:200]}")
    return durations


def measure_query(connections: list[psycopg.Connection], query: str,
                  repeat_count: int) -> list[list[float]]:
    """Fills each server's caches, and then returns the results of time_query."""
    for connection in connections:
        deadline = time.monotonic() + WARMUP_SECONDS
        while time.monotonic() < deadline:
            time_query([connection], query)
    return [time_query(connections, query) for _ in range(repeat_count)]


def measure_queue_rate(connection_string: str, seconds: int) -> float:
    with tempfile.NamedTemporaryFile("w") as script:
        print(QUEUE_SCRIPT, file=script, flush=True)
        output = subprocess.run(
            ["pgbench", "--no-vacuum", f"--file={script.name}", "--client=8", f"--time={seconds}",
             connection_string],
            check=True, stdout=subprocess.PIPE, text=True,
        ).stdout
    return float(re.findall(r"tps = ([0-9.]+)", output)[0])


def print_results(name: str, repetitions: list[list[float]]) -> None:
    """Prints the median and the range of each server."""
    cells = [f"{statistics.median(values):8.1f} [{min(values):.1f}, {max(values):.1f}]"
             for values in zip(*repetitions)]
    print(f"{name:28}", *(f"{cell:28}" for cell in cells), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="+", metavar="CONNECTION_STRING")
    parser.add_argument("--orders", type=int, default=500_000)
    parser.add_argument("--distribute-orders-by", choices=["id", "user_id"], default="id")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=2, help="duration of each pgbench run")
    parser.add_argument("--timeout", default="10s", help="statement_timeout of the queries")
    parser.add_argument("--no-load", action="store_true", help="use the tables of an earlier run")
    arguments = parser.parse_args()
    connections = [psycopg.connect(server, autocommit=True) for server in arguments.servers]
    for connection in connections:
        if not arguments.no_load:
            load_tables(connection, arguments.orders, arguments.distribute_orders_by)
        connection.execute("SELECT set_config('statement_timeout', %s, false)", [arguments.timeout])
        # Compiling 10,000 comparisons takes longer than running them.
        connection.execute("SET jit = off")
    for name, query in QUERIES.items():
        print_results(f"{name} (ms)", measure_query(connections, query, arguments.repeats))
    print_results("queue, 8 clients (tps)", [
        [measure_queue_rate(server, arguments.seconds) for server in arguments.servers]
        for _ in range(arguments.repeats)
    ])


if __name__ == "__main__":
    main()

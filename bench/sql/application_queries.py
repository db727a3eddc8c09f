"""Times ordinary reads of a web shop, and sorts them by the ratio of their latency to PostgreSQL's.

It starts a cluster with 2,048 shards and a PostgreSQL server, unless --servers names running ones.
The servers alternate in each repetition and must return the same rows. The large tables are
distributed on a server that has create_distributed_table.
"""

import argparse
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import psycopg

from common.cluster_setup import add_core_arguments, get_endpoints, run_default_cluster, use_cores
from harness.postgres_server import run_postgres_server

# The first runs fill the caches and build the key directories.
WARMUP_RUN_COUNT = 250
WARMUP_SECONDS = 2.5
MEASURED_SECONDS = 0.3
TABLES = """
DROP TABLE IF EXISTS regions, categories, products, customers, orders, items, payments, reviews;
CREATE TABLE regions (id int PRIMARY KEY, name text);
CREATE TABLE categories (id int PRIMARY KEY, name text);
CREATE TABLE products (id bigint PRIMARY KEY, category_id int, sku text, price int);
CREATE TABLE customers (id bigint PRIMARY KEY, region_id int, email text, is_vip bool);
CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL, status text,
                     created_at timestamp NOT NULL, total int);
CREATE TABLE items (order_id bigint, line int, product_id bigint, quantity int,
                    PRIMARY KEY (order_id, line));
CREATE TABLE payments (order_id bigint PRIMARY KEY, method text, amount int);
CREATE TABLE reviews (id bigint PRIMARY KEY, product_id bigint, customer_id bigint, stars int);
"""
DISTRIBUTION_COLUMNS = {
    "products": "id", "customers": "id", "orders": "id", "items": "order_id",
    "payments": "order_id", "reviews": "id",
}
INDEXES = [
    "products (category_id)", "products (sku)", "customers (region_id)", "customers (email)",
    "orders (customer_id)", "orders (status)", "orders (created_at)", "items (product_id)",
    "reviews (product_id)",
]
QUERIES = {
    "key lookup": "SELECT * FROM orders WHERE id = 4242",
    "index lookup": "SELECT * FROM customers WHERE email = 'user777@example.com'",
    "list of 10 keys": f"SELECT * FROM orders WHERE id IN {tuple(range(7, 7000, 700))}",
    "range of 100 keys": "SELECT * FROM orders WHERE id BETWEEN 5000 AND 5099",
    "latest": "SELECT * FROM orders ORDER BY created_at DESC LIMIT 20",
    "latest by key": "SELECT * FROM orders ORDER BY id DESC LIMIT 20",
    "latest with second key": "SELECT * FROM orders ORDER BY created_at DESC, total LIMIT 20",
    "latest with 6% filter": """
        SELECT * FROM orders WHERE total < 6 ORDER BY created_at DESC LIMIT 20""",
    "latest of a customer": """
        SELECT * FROM orders WHERE customer_id = 42 ORDER BY created_at DESC LIMIT 5""",
    "latest with customers": """
        SELECT o.id, c.email FROM orders o JOIN customers c ON c.id = o.customer_id
        ORDER BY o.created_at DESC, o.total LIMIT 20""",
    "latest with items": """
        SELECT o.id, i.line FROM orders o JOIN items i ON i.order_id = o.id
        ORDER BY o.created_at DESC, i.line LIMIT 20""",
    "latest, SERIALIZABLE": """
        BEGIN ISOLATION LEVEL SERIALIZABLE;
        SELECT * FROM orders ORDER BY created_at DESC LIMIT 20; COMMIT""",
    "mixed directions": "SELECT * FROM orders ORDER BY customer_id, id DESC LIMIT 20",
    "WITH TIES": "SELECT * FROM orders ORDER BY customer_id FETCH FIRST 25 ROWS WITH TIES",
    "joined WITH TIES": """
        SELECT o.id, p.amount FROM orders o LEFT JOIN payments p ON p.order_id = o.id
        ORDER BY o.customer_id FETCH FIRST 25 ROWS WITH TIES""",
    "page of DISTINCT": "SELECT DISTINCT customer_id FROM orders ORDER BY 1 LIMIT 20",
    "page of DISTINCT ON": """
        SELECT DISTINCT ON (customer_id) * FROM orders
        ORDER BY customer_id, created_at DESC LIMIT 20""",
    "any DISTINCT values": """
        SELECT count(*) FROM (SELECT DISTINCT customer_id FROM orders LIMIT 20) AS page""",
    "page of groups": """
        SELECT customer_id, count(*), sum(total) FROM orders GROUP BY 1 ORDER BY 1 LIMIT 20""",
    "page of a union": """
        SELECT id FROM orders UNION ALL SELECT id FROM reviews ORDER BY id DESC LIMIT 20""",
    "start of a cursor": """
        BEGIN; DECLARE page CURSOR FOR SELECT * FROM orders ORDER BY created_at;
        FETCH 100 FROM page; COMMIT""",
    "page of 5,000 rows": """
        SELECT sum(total) FROM (SELECT total FROM orders ORDER BY created_at LIMIT 5000) AS page""",
    "page by prefix": "SELECT * FROM customers WHERE email LIKE 'user7%' ORDER BY email LIMIT 10",
    "max": "SELECT max(created_at) FROM orders",
    "max with filter": "SELECT max(created_at) FROM orders WHERE total = 7",
    "count of distinct values": "SELECT count(DISTINCT customer_id) FROM reviews",
    "page by offset": "SELECT * FROM orders ORDER BY created_at DESC LIMIT 25 OFFSET 500",
    "page by row key": """
        SELECT * FROM orders WHERE (created_at, id) < ('2026-03-01', 1000000)
        ORDER BY created_at DESC, id DESC LIMIT 25""",
    "page by expanded key": """
        SELECT * FROM orders
        WHERE created_at > '2026-03-01' OR (created_at = '2026-03-01' AND id > 7)
        ORDER BY created_at, id LIMIT 25""",
    "page of rare status": "SELECT * FROM orders WHERE status = 'disputed' ORDER BY id LIMIT 25",
    "page of common status": """
        SELECT * FROM orders WHERE status = 'done' ORDER BY created_at DESC LIMIT 25""",
    "page with joined filter": """
        SELECT o.id, c.email FROM customers c JOIN orders o ON o.customer_id = c.id
        WHERE c.region_id = 3 ORDER BY o.created_at DESC LIMIT 25""",
    "page with counts": """
        SELECT o.id, count(i.line) FROM orders o LEFT JOIN items i ON i.order_id = o.id
        GROUP BY o.id ORDER BY o.id DESC LIMIT 25""",
    "two indexed filters": "SELECT * FROM orders WHERE status = 'done' AND customer_id = 4242",
    "3 tables by email": """
        SELECT o.id, i.line FROM items i, orders o, customers c
        WHERE i.order_id = o.id AND o.customer_id = c.id AND o.status = 'done'
          AND c.email = 'user777@example.com'""",
    "4 tables by sku": """
        SELECT c.email, o.id FROM customers c JOIN orders o ON o.customer_id = c.id
        JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id
        WHERE c.region_id = 3 AND p.sku LIKE 'sku-4242%'""",
    "6 tables for a day": """
        SELECT r.name, k.name, sum(i.quantity) FROM regions r
        JOIN customers c ON c.region_id = r.id JOIN orders o ON o.customer_id = c.id
        JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id
        JOIN categories k ON k.id = p.category_id
        WHERE o.created_at BETWEEN '2026-03-01' AND '2026-03-01 06:00' AND r.name <> 'region 0'
        GROUP BY 1, 2""",
    "revenue of a category": """
        SELECT sum(i.quantity * p.price) FROM items i JOIN products p ON p.id = i.product_id
        JOIN categories k ON k.id = p.category_id WHERE k.name = 'category 7'""",
    "revenue by category": """
        SELECT p.category_id, sum(i.quantity) FROM items i JOIN products p ON p.id = i.product_id
        GROUP BY 1""",
    "recent totals": """
        SELECT status, count(*), sum(total) FROM orders
        WHERE created_at >= '2026-12-10' AND status IN ('done', 'shipped') GROUP BY 1""",
    "unpaid recent orders": """
        SELECT o.id FROM orders o LEFT JOIN payments p ON p.order_id = o.id
        WHERE p.order_id IS NULL AND o.created_at >= '2026-12-10'""",
    "VIPs without a dispute": """
        SELECT count(*) FROM customers c WHERE is_vip AND NOT EXISTS (
            SELECT FROM orders o WHERE o.customer_id = c.id AND o.status = 'disputed')""",
    "buyers of a product": """
        SELECT c.email FROM customers c WHERE EXISTS (
            SELECT FROM orders o JOIN items i ON i.order_id = o.id
            WHERE o.customer_id = c.id AND i.product_id = 4242)""",
    "min and max": "SELECT min(created_at), max(created_at), max(id) FROM orders",
    "DISTINCT ON": """
        SELECT DISTINCT ON (customer_id) customer_id, id FROM orders
        WHERE customer_id BETWEEN 100 AND 199 ORDER BY customer_id, created_at DESC""",
    "grouped subquery": """
        SELECT p.sku, s.stars
        FROM (SELECT product_id, sum(stars) AS stars FROM reviews GROUP BY 1) s
        JOIN products p ON p.id = s.product_id WHERE p.category_id = 7""",
}


def load_tables(connection: psycopg.Connection, order_count: int) -> None:
    connection.execute(TABLES)
    with suppress(psycopg.errors.UndefinedFunction):
        for table, column in DISTRIBUTION_COLUMNS.items():
            connection.execute(f"SELECT create_distributed_table('{table}', '{column}')")
    customer_count = order_count // 10
    product_count = order_count // 50
    status = """CASE WHEN n % 2003 = 0 THEN 'disputed' WHEN n % 23 = 0 THEN 'shipped'
                ELSE 'done' END"""
    for table, values, row_count in [
        ("regions", "n, 'region ' || n", 20),
        ("categories", "n, 'category ' || n", 100),
        ("products", "n, n % 100, 'sku-' || n, n % 89", product_count),
        ("customers", "n, n % 20, 'user' || n || '@example.com', n % 101 = 0", customer_count),
        ("orders", f"n, n * 7919 % {customer_count}, {status}, timestamp '2026-01-01'"
                   f" + n * interval '{30_000_000 / order_count} s', n % 97", order_count),
        ("items", f"n / 2, n % 2, n * 104729 % {product_count}, n % 5 + 1", 2 * order_count),
        ("payments", "n + n / 49, 'card', n % 97", order_count * 49 // 50),
        ("reviews", f"n, n * 31 % {product_count}, n % {customer_count}, n % 5", order_count // 5),
    ]:
        numbers = f"generate_series(0::bigint, {row_count - 1}) AS n"
        connection.execute(f"INSERT INTO {table} SELECT {values} FROM {numbers}")
    for index in INDEXES:
        connection.execute(f"CREATE INDEX ON {index}")
    connection.execute("VACUUM ANALYZE")


def run_query(connection: psycopg.Connection, query: str) -> tuple[float, list[str]]:
    """Returns the milliseconds and the sorted rows of all statements in `query`."""
    start_time = time.monotonic()
    cursor = connection.execute(query, prepare=False)
    duration = (time.monotonic() - start_time) * 1000
    rows = cursor.fetchall() if cursor.description else []
    while cursor.nextset():
        rows += cursor.fetchall() if cursor.description else []
    return duration, sorted(map(repr, rows))


def measure_query(connections: list[psycopg.Connection], query: str,
                  min_run_count: int) -> list[float]:
    """Returns the median milliseconds on each connection."""
    deadline = time.monotonic() + WARMUP_SECONDS
    for connection in connections * WARMUP_RUN_COUNT:
        if time.monotonic() < deadline:
            run_query(connection, query)
    runs: list[tuple[float, ...]] = []
    deadline = time.monotonic() + MEASURED_SECONDS
    while len(runs) < min_run_count or time.monotonic() < deadline:
        durations, results = zip(*(run_query(connection, query) for connection in connections))
        if any(rows != results[0] for rows in results):
            raise RuntimeError(f"the servers return different rows for {query}")
        runs.append(durations)
    return [statistics.median(durations) for durations in zip(*runs)]


def start_servers(arguments: argparse.Namespace, cleanup: ExitStack) -> list[str]:
    with use_cores(arguments.server_cores):
        postgres = cleanup.enter_context(run_postgres_server())
        with postgres.open_connection() as connection:
            connection.execute("ALTER SYSTEM SET shared_buffers = '2GB'")
            connection.execute("ALTER SYSTEM SET fsync = on")
        postgres.stop_server()
        postgres.start_server()
    cluster = cleanup.enter_context(run_default_cluster(arguments))
    return [get_endpoints(cluster)[0], postgres.uri]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--servers", nargs="+", metavar="CONNECTION_STRING",
                        help="the ratio compares the first with the last")
    parser.add_argument("--orders", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3, help="the minimum for each query")
    parser.add_argument("--no-load", action="store_true", help="use the tables of an earlier run")
    parser.add_argument("--queries", default="", help="regular expression for the query names")
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        connections = [
            cleanup.enter_context(psycopg.connect(server, autocommit=True))
            for server in arguments.servers or start_servers(arguments, cleanup)
        ]
        if not arguments.no_load:
            with ThreadPoolExecutor() as pool:
                list(pool.map(load_tables, connections, [arguments.orders] * len(connections)))
        for connection in connections:
            connection.execute("SET jit = off")
        results = {
            name: measure_query(connections, query, arguments.repeats)
            for name, query in QUERIES.items() if re.search(arguments.queries, name)
        }
    print(f"{'Query':26}{'Ratio':>8}   Median milliseconds on each server")
    for name, durations in sorted(results.items(), key=lambda item: item[1][-1] / item[1][0]):
        columns = "".join(f"{duration:10.2f}" for duration in durations)
        print(f"{name:26}{durations[0] / durations[-1]:8.1f}{columns}")


if __name__ == "__main__":
    main()

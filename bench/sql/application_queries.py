"""Times ordinary queries of a web shop on one or more PostgreSQL-protocol servers.

The servers alternate in each repetition and must return the same rows. The large tables are
distributed on a server that has create_distributed_table.
"""

import argparse
import re
from contextlib import suppress

import psycopg

from sql.query_plans import measure_query, print_results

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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="+", metavar="CONNECTION_STRING")
    parser.add_argument("--orders", type=int, default=500_000)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--no-load", action="store_true", help="use the tables of an earlier run")
    parser.add_argument("--queries", default="", help="regular expression for the query names")
    arguments = parser.parse_args()
    connections = [psycopg.connect(server, autocommit=True) for server in arguments.servers]
    for connection in connections:
        if not arguments.no_load:
            load_tables(connection, arguments.orders)
        connection.execute("SET statement_timeout = '10s'; SET jit = off")
    for name, query in QUERIES.items():
        if re.search(arguments.queries, name):
            print_results(name, measure_query(connections, query, arguments.repeats))


if __name__ == "__main__":
    main()

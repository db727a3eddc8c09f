"""A subquery in FROM has the same rows for all chunks of a join's left input."""

from reproductions.harness.promises import check_equal

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, customer int);
    CREATE TABLE addresses (id int PRIMARY KEY, customer int, priority int);
    SELECT create_distributed_table('orders', 'id'), create_distributed_table('addresses', 'id');
    CREATE INDEX ON addresses (customer);
    INSERT INTO orders SELECT n, n % 100 + 1 FROM generate_series(1, 5000) n;
    INSERT INTO addresses SELECT n, n / 10, 1 FROM generate_series(1, 200000) n;
    ANALYZE"""
WINDOW = "customer, id, row_number() OVER (PARTITION BY customer ORDER BY {}) FROM addresses"
SUBQUERIES = [
    WINDOW.format("priority"),
    WINDOW.format("random()"),
    "customer, min(random()), 1 FROM addresses GROUP BY 1",
    "customer, string_agg(id::text, ','), 1 FROM addresses GROUP BY 1",
    "customer, sum(id), 1 FROM addresses WHERE id % 2 = 0 OR random() < 0.5 GROUP BY 1",
]


def test_join_reevaluates_subquery(database):
    """SQL-1: all orders of a customer are joined with the same row of the subquery."""
    database.run_script(SCHEMA)
    connection = database.open_connection()
    for subquery in SUBQUERIES:
        query = f"""
            SELECT count(DISTINCT (s.customer, value))
            FROM orders o LEFT JOIN (SELECT {subquery}) s (customer, value, row_number)
            ON s.customer = o.customer AND row_number = 1"""
        check_equal((subquery, connection.execute(query).fetchone()[0]), (subquery, 100))

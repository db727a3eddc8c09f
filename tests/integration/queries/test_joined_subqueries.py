"""Joins with a subquery in FROM, and the semi-joins of EXISTS."""

from harness.promises import check_equal

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, customer int);
    CREATE TABLE addresses (id int PRIMARY KEY, customer int, priority int);
    SELECT create_distributed_table('orders', 'id'), create_distributed_table('addresses', 'id');
    CREATE INDEX ON addresses (customer);
    INSERT INTO orders SELECT n, n % 100 + 1 FROM generate_series(1, 5000) n;
    INSERT INTO addresses SELECT n, n / 10, 1 FROM generate_series(1, 200000) n;
    ANALYZE"""
WINDOW = "customer, id, row_number() OVER (PARTITION BY customer ORDER BY {}) FROM addresses"
VARYING_SCALE = "round(1, id % 10)"
SUBQUERIES = [
    WINDOW.format("priority"),
    WINDOW.format("random()"),
    "customer, min(random()), 1 FROM addresses GROUP BY 1",
    "customer, string_agg(id::text, ','), 1 FROM addresses GROUP BY 1",
    "customer, sum(id), 1 FROM addresses WHERE id % 2 = 0 OR random() < 0.5 GROUP BY 1",
    "id, (SELECT random() + id), 1 FROM addresses",
    f"customer, max({VARYING_SCALE}), 1 FROM addresses GROUP BY 1",
    f"customer, {VARYING_SCALE}, 1 FROM addresses GROUP BY 1, 2",
    f"DISTINCT customer, {VARYING_SCALE}, 1 FROM addresses",
]


def test_join_reevaluates_subquery(database):
    """SQL-1: all orders of a customer are joined with the same row of the subquery."""
    database.run_script(SCHEMA)
    connection = database.open_connection()
    for subquery in SUBQUERIES:
        query = f"""
            SELECT count(DISTINCT (s.customer, value::text))
            FROM orders o LEFT JOIN (SELECT {subquery}) s (customer, value, row_number)
            ON s.customer = o.customer AND row_number = 1"""
        check_equal((subquery, connection.execute(query).fetchone()[0]), (subquery, 100))


def test_semi_join_stops_at_limit(database):
    """SQL-3: a semi-join returns its first match before the end of its right input."""
    output = database.run_script("""
        SET statement_timeout = '20s';
        WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers)
        SELECT id FROM unnest(ARRAY[3, -1]) id WHERE EXISTS (SELECT FROM numbers WHERE n = id)
        LIMIT 1""")
    check_equal(output, "3")


def test_exists_restricts_union_all(database):
    """SQL-1: EXISTS selects the keys of a UNION ALL of tables before its outputs are evaluated."""
    database.run_script(SCHEMA)
    output = database.run_script("""
        CREATE TABLE selected (id int PRIMARY KEY);
        INSERT INTO selected VALUES (5);
        ANALYZE selected;
        SELECT ratio FROM (SELECT id, 100 / (id - 9) FROM addresses
          UNION ALL SELECT id, 100 / (id - 9) FROM orders) u (id, ratio)
        WHERE EXISTS (SELECT FROM selected WHERE id = u.id)""")
    check_equal(output, "-25\n-25")


def test_exists_keeps_source_order(database):
    """SQL-1: EXISTS keeps the order of a function's rows."""
    database.run_script(SCHEMA)
    output = database.run_script("""
        SELECT n FROM generate_series(200, 1, -1) n
        WHERE EXISTS (SELECT FROM addresses WHERE id = n)""")
    check_equal(output.split(), [str(number) for number in range(200, 0, -1)])

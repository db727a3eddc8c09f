"""The planner chooses between lookups and one read of a table that is not colocated."""


def test_join_of_most_rows_reads_each_table_once(database):
    connection = database.open_connection()
    connection.execute("""
        CREATE TABLE customers (id int PRIMARY KEY, region_id int);
        CREATE TABLE orders (id int PRIMARY KEY, customer_id int, total int);
        SELECT create_distributed_table('customers', 'id');
        SELECT create_distributed_table('orders', 'id');
        INSERT INTO customers SELECT n, n FROM generate_series(0, 39999) AS n;
        INSERT INTO orders SELECT n, n % 40000, 1 FROM generate_series(1, 80000) AS n;
        CREATE INDEX ON orders (customer_id)""")
    connection.execute("ANALYZE customers, orders")
    query = "SELECT sum(total) FROM orders JOIN customers ON customers.id = customer_id"
    for condition, method, expected in [("true", "Hash", 80000), ("region_id < 50", "Lookup", 100)]:
        statement = f"{query} WHERE {condition}"
        assert f"{method} Join" in str(connection.execute(f"EXPLAIN {statement}").fetchall())
        assert connection.execute(statement).fetchall() == [(expected,)]

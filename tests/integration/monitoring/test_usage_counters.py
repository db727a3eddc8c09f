"""pg_stat_database, pg_stat_user_tables and pg_stat_user_indexes sum over all coordinators."""

import psycopg
import pytest


def test_scans_are_counted_by_index(cluster):
    reader, observer = cluster.open_connection(0), cluster.open_connection(1)
    reader.execute("""
        CREATE TABLE orders (id int PRIMARY KEY, buyer int, code text, note text);
        SELECT create_distributed_table('orders', 'id');
        INSERT INTO orders SELECT id, id, id, id FROM generate_series(1, 2000) id;
        CREATE INDEX by_buyer ON orders (buyer); CREATE UNIQUE INDEX by_code ON orders (code);
        CREATE INDEX unused ON orders (note);
        CREATE PROCEDURE find_buyer() LANGUAGE plpgsql
            AS $$ BEGIN PERFORM FROM orders WHERE buyer = 5; END $$""")

    def read_counts():
        return dict(observer.execute(
            "SELECT indexrelname::text, idx_scan FROM pg_stat_user_indexes UNION ALL"
            " SELECT 'sequential', seq_scan FROM pg_stat_user_tables UNION ALL"
            " SELECT 'all indexes', idx_scan FROM pg_stat_user_tables").fetchall())

    for connection, statement, name in [
        (reader, "SELECT * FROM orders WHERE id = 1", "orders_pkey"),
        (observer, "UPDATE orders SET buyer = 1 WHERE id = 1", "orders_pkey"),
        (reader, "SELECT (SELECT note FROM orders WHERE buyer = 7)", "by_buyer"),
        (reader, "CALL find_buyer()", "by_buyer"),
        (reader, "SELECT * FROM orders WHERE code = '7'", "by_code"),
        (reader, "SELECT sum(id + buyer) FROM orders", "sequential"),
    ]:
        expected = read_counts()
        connection.execute(statement)
        expected[name] += 1
        expected["all indexes"] += name != "sequential"
        assert read_counts() == expected, statement
    assert expected["unused"] == 0


def test_transactions_are_counted_by_database(cluster):
    observer = cluster.open_connection()
    observer.execute("CREATE DATABASE shop")
    first, second = (cluster.open_connection(index, dbname="shop") for index in range(2))
    first.execute("CREATE TABLE items (id int)")
    second.execute("INSERT INTO items VALUES (1)")
    first.execute("BEGIN; SAVEPOINT a; ROLLBACK TO a; COMMIT")
    second.execute("BEGIN; ROLLBACK")
    for statement in ("SELECT 1 / 0", "BEGIN; SELECT 1 / 0"):
        with pytest.raises(psycopg.errors.DivisionByZero):
            first.execute(statement)
    first.execute("COMMIT")
    assert observer.execute("SELECT numbackends, xact_commit, xact_rollback FROM pg_stat_database"
                            " WHERE datname = 'shop'").fetchone() == (2, 3, 3)

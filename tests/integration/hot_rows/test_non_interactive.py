"""Transactions that arrive in one piece speculate on default tables, and no client can tell."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

CLIENT_COUNT = 12
SALE_COUNT_PER_CLIENT = 120
SALE = "UPDATE items SET available = available - 1 WHERE id = 1 AND available >= 1 RETURNING id"

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def create_items(cluster, available):
    session = cluster.open_session()
    session.run_query(f"""
        DROP TABLE IF EXISTS items, sales;
        CREATE TABLE items (id int PRIMARY KEY, available int);
        CREATE TABLE sales (id int PRIMARY KEY, number int);
        SELECT create_distributed_table('items', 'id'), create_distributed_table('sales', 'id');
        INSERT INTO items VALUES (1, {available})""")
    return session


def run_sales(cluster, sell):
    """Returns the results of `sell(connection, sale_id)`."""
    def run_client(client_index):
        with cluster.open_session().connection as connection:
            return [sell(connection, index * CLIENT_COUNT + client_index)
                    for index in range(SALE_COUNT_PER_CLIENT)]

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        return sum(executor.map(run_client, range(CLIENT_COUNT)), [])


def test_procedure_stops_at_zero(cluster):
    session = create_items(cluster, available=1000)
    session.run_query(f"""
        CREATE PROCEDURE sell(sale_id int) LANGUAGE plpgsql AS $$ DECLARE item_id int; BEGIN
            {SALE} INTO item_id;
            IF NOT FOUND THEN RAISE EXCEPTION 'sold out'; END IF;
            INSERT INTO sales VALUES (sale_id);
        END $$""")

    def sell(connection, sale_id):
        try:
            connection.execute("CALL sell(%s)", (sale_id,))
        except psycopg.errors.RaiseException:
            return False
        return True

    assert sum(run_sales(cluster, sell)) == 1000
    assert session.run_query("SELECT available, (SELECT count(*) FROM sales) FROM items") == [
        (0, 1000)]


@pytest.mark.parametrize("is_prepared", [False, True])
def test_pipeline_that_reads_after_its_increment_has_a_mutex(cluster, is_prepared):
    session = create_items(cluster, available=10_000)

    def sell(connection, sale_id):
        number = "(SELECT count(*) FROM sales)" if sale_id % 200 < 3 else "NULL"
        insert = f"INSERT INTO sales VALUES (%s, {number}) RETURNING id"
        with connection.pipeline():
            cursors = [
                connection.execute(text, parameters, prepare=is_prepared)
                for text, parameters in [
                    ("BEGIN", ()), (SALE, ()), (insert, (sale_id,)), ("COMMIT", ())]]
        assert [cursor.fetchall() for cursor in cursors[1:3]] == [[(1,)], [(sale_id,)]]

    sale_count = len(run_sales(cluster, sell))
    assert session.run_query("""
        SELECT count(*), count(number) - count(DISTINCT number), (SELECT available FROM items)
        FROM sales""") == [(sale_count, 0, 10_000 - sale_count)]


def test_hot_keys_suggest_the_option_for_an_interactive_queue(cluster):
    session = create_items(cluster, available=10_000)

    def sell(connection, _sale_id):
        with connection.transaction():
            connection.execute(SALE)

    run_sales(cluster, sell)
    query = "SELECT suggestion FROM tessera_hot_keys WHERE suggestion IS NOT NULL"
    statement = "ALTER TABLE public.items SET (speculative_increments = true)"
    assert session.run_query(query) == [(statement,)]
    session.run_query(statement)
    assert session.run_query(query) == []

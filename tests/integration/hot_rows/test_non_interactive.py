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


def count_reruns(cluster):
    return sum(cluster.read_metric(f"coordinator-{number}", "speculation_reruns_total")
               for number in (1, 2))


def run_pipeline(connection, statements):
    """Sends `statements` and the Sync in one packet, and returns their command tags."""
    client = connection.pgconn
    client.enter_pipeline_mode()
    for statement in statements:
        client.send_query_params(statement.encode(), None)
    client.pipeline_sync()
    results = [connection.wait(psycopg.generators.execute(client)) for _ in [*statements, "Sync"]]
    client.exit_pipeline_mode()
    return [result.command_status.decode() for [result] in results[:-1]]


def run_simple_query(connection, statements):
    cursor = connection.execute("; ".join(statements))
    tags = [cursor.statusmessage]
    while cursor.nextset():
        tags.append(cursor.statusmessage)
    return tags


@pytest.mark.parametrize("run_statements", [run_pipeline, run_simple_query])
def test_read_after_an_increment_has_a_mutex(cluster, run_statements):
    session = create_items(cluster, available=10_000)

    def sell(connection, sale_id):
        number = "(SELECT count(*) FROM sales)" if sale_id % 150 < 2 else "NULL"
        statements = ["BEGIN", SALE, f"INSERT INTO sales VALUES ({sale_id}, {number})", "COMMIT"]
        tags = run_statements(connection, statements)
        assert tags == ["BEGIN", "UPDATE 1", "INSERT 0 1", "COMMIT"]

    rerun_count = count_reruns(cluster)
    sale_count = len(run_sales(cluster, sell))
    assert count_reruns(cluster) > rerun_count
    assert session.run_query("""
        SELECT count(*), count(number) - count(DISTINCT number), (SELECT available FROM items)
        FROM sales""") == [(sale_count, 0, 10_000 - sale_count)]


def test_lock_protects_a_read_on_another_connection(cluster):
    session = create_items(cluster, available=10_000)
    reader = cluster.open_session()

    def sell(connection, sale_id):
        with connection.transaction():
            connection.execute(SALE)
            [(number,)] = reader.run_query("SELECT count(*) FROM sales")
            connection.execute("INSERT INTO sales VALUES (%s, %s)", (sale_id, number))

    sale_count = len(run_sales(cluster, sell))
    assert session.run_query("SELECT count(DISTINCT number) FROM sales") == [(sale_count,)]


def test_hot_keys_suggest_the_option_for_an_interactive_queue(cluster):
    session = create_items(cluster, available=10_000)

    def sell(connection, _sale_id):
        with connection.transaction():
            connection.execute(SALE)

    run_sales(cluster, sell)
    query = "SELECT suggestion FROM tessera_hot_keys WHERE suggestion IS NOT NULL"
    statement = "ALTER TABLE public.items SET (speculative_increments = true)"
    assert session.run_query(query) == [(statement,)]
    [(advice,)] = session.run_query("SELECT advice FROM tessera_hot_keys LIMIT 1")
    assert "only if the table's row locks protect nothing outside" in advice
    session.run_query(statement)
    assert session.run_query(query) == []

"""Rewrites and loads of tables whose rows exceed the workers' transaction memory."""

import psycopg
import pytest

from harness.session import retry_query

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=256, cache_mib=None)

# In one transaction, this many rows exceed the memory of an undistributed table's worker.
ROW_COUNT = 300_000
ID_SUM = ROW_COUNT * (ROW_COUNT + 1) // 2
SUMMARY_QUERY = "SELECT count(*), sum(user_id) FROM orders"
CREATE_ORDERS = f"""
    CREATE TABLE orders AS
    SELECT n AS id, n AS user_id, md5(n::text) AS code FROM generate_series(1, {ROW_COUNT}) n"""


def copy_orders(session, order_ids):
    with session.connection.cursor().copy("COPY orders (id, user_id) FROM STDIN") as copy:
        copy.write("".join(f"{order_id}\t{order_id}\n" for order_id in order_ids))


def test_rewrites_keep_rows_and_indexes(server):
    session = server.open_session()
    session.run_query(CREATE_ORDERS)
    session.run_query("ALTER TABLE orders ADD PRIMARY KEY (code)")
    session.run_query("SELECT create_distributed_table('orders', 'id')")
    session.run_query("ALTER TABLE orders ALTER user_id TYPE numeric(20, 2), ADD number serial")
    assert session.run_query(SUMMARY_QUERY) == [(ROW_COUNT, ID_SUM)]
    assert session.fetch_value("SELECT count(DISTINCT number) FROM orders") == ROW_COUNT
    assert session.try_query("INSERT INTO orders VALUES (0, 0, md5('7'))").sqlstate == "23505"
    duplicate_last_code = f"""
        ALTER TABLE orders ALTER code TYPE text USING md5((id % {ROW_COUNT - 1})::text)"""
    assert session.try_query(duplicate_last_code).sqlstate == "23505"
    last_id = session.fetch_value(f"SELECT id FROM orders WHERE code = md5('{ROW_COUNT}')")
    assert last_id == ROW_COUNT


def test_index_builds_exceed_memory(cluster):
    session = cluster.open_session()
    session.run_query(CREATE_ORDERS)
    session.run_query("CREATE UNIQUE INDEX ON orders (code); CREATE INDEX ON orders (user_id)")
    session.run_query("SELECT create_distributed_table('orders', 'id')")
    session.run_query("ALTER TABLE orders ADD UNIQUE (user_id); REINDEX TABLE orders")
    session.run_query("ALTER TABLE orders ADD FOREIGN KEY (id) REFERENCES orders (user_id)")
    # Each global index has two entries for a row.
    assert session.fetch_value("SELECT tessera_check_indexes('orders')") == 5 * ROW_COUNT
    result = session.try_query(f"CREATE UNIQUE INDEX ON orders ((id % {ROW_COUNT - 1}))")
    assert (result.sqlstate, "=(1) is duplicated" in result.error_message) == ("23505", True)
    assert session.fetch_value("SELECT count(*) FROM pg_indexes WHERE tablename = 'orders'") == 3


def test_load_is_visible_to_the_snapshot_of_its_transaction(server):
    session, reader = server.open_sessions(2)
    session.run_query(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; {CREATE_ORDERS}")
    session.run_query("DELETE FROM orders WHERE id = 1; CREATE UNIQUE INDEX ON orders (code)")
    session.run_query("UPDATE orders SET user_id = 3 WHERE code = md5('2')")
    assert session.run_query(SUMMARY_QUERY) == [(ROW_COUNT - 1, ID_SUM)]
    session.run_query("COMMIT")
    assert reader.run_query(SUMMARY_QUERY) == [(ROW_COUNT - 1, ID_SUM)]


def test_rewrite_is_part_of_its_transaction(server):
    session, reader = server.open_sessions(2)
    session.run_query(CREATE_ORDERS)
    session.run_query("BEGIN; UPDATE orders SET user_id = 11 WHERE id = 1; SAVEPOINT s")
    session.run_query("ALTER TABLE orders ALTER user_id TYPE int USING 0")
    assert session.run_query(SUMMARY_QUERY) == [(ROW_COUNT, 0)]
    session.run_query("ROLLBACK TO s; ALTER TABLE orders ADD PRIMARY KEY (id)")
    session.run_query("DELETE FROM orders WHERE id = 2; COMMIT")
    session.run_query("BEGIN; ALTER TABLE orders ALTER user_id TYPE int USING 0; ROLLBACK")
    assert reader.run_query(SUMMARY_QUERY) == [(ROW_COUNT - 1, ID_SUM + 8)]


def test_copy_fills_a_table_of_its_transaction(server):
    session, reader = server.open_sessions(2)
    session.run_query("CREATE TABLE orders (id int PRIMARY KEY, user_id int, number serial)")
    session.run_query("BEGIN; TRUNCATE orders; SAVEPOINT s")
    order_ids = range(1, ROW_COUNT + 1)
    with pytest.raises(psycopg.errors.UniqueViolation, match=f"line {ROW_COUNT + 1}"):
        copy_orders(session, [*order_ids, 1])
    session.run_query("ROLLBACK TO s")
    assert session.run_query(SUMMARY_QUERY) == [(0, None)]
    copy_orders(session, order_ids)
    # The table is no longer empty, so this COPY must not replace it.
    negative_ids = range(-70_000, 0)
    copy_orders(session, negative_ids)
    session.run_query("COMMIT")
    expected_summary = (ROW_COUNT + len(negative_ids), ID_SUM + sum(negative_ids))
    assert reader.run_query(SUMMARY_QUERY) == [expected_summary]


def test_copy_fills_an_empty_table_of_an_earlier_transaction(server):
    session, reader = server.open_sessions(2)
    session.run_query("CREATE TABLE orders (id int, user_id int); CREATE TABLE loads (id int)")
    assert reader.run_query(SUMMARY_QUERY) == [(0, None)]
    session.run_query("BEGIN; INSERT INTO loads VALUES (1)")
    copy_orders(session, range(1, ROW_COUNT + 1))
    session.run_query("COMMIT")
    assert reader.run_query(SUMMARY_QUERY) == [(ROW_COUNT, ID_SUM)]
    assert reader.run_query("TABLE loads") == [(1,)]


def test_large_copy_skips_no_sequence_values(server):
    session = server.open_session()
    session.run_query(
        """CREATE SEQUENCE numbers;
           CREATE TABLE orders (id int, user_id int, number int DEFAULT nextval('numbers'),
               same_number int DEFAULT currval('numbers'),
               descending int GENERATED ALWAYS AS IDENTITY (INCREMENT -2 START -2))"""
    )
    copy_orders(session, range(1, ROW_COUNT + 1))
    matching_count = session.fetch_value(
        "SELECT count(*) FROM orders WHERE (number, same_number, descending) = (id, id, -2 * id)"
    )
    assert matching_count == ROW_COUNT


def test_copy_keeps_a_concurrently_inserted_row(cluster):
    session, writer = cluster.open_sessions(2)
    session.run_query("CREATE TABLE orders (id int, user_id int)")
    writer.run_query("BEGIN; INSERT INTO orders VALUES (0, 5)")
    copy_orders(session, range(1, ROW_COUNT + 1))
    writer.run_query("COMMIT")
    assert writer.run_query(SUMMARY_QUERY) == [(ROW_COUNT + 1, ID_SUM + 5)]


def test_cleanup_keeps_the_rows_of_an_open_transaction(cluster):
    session = cluster.open_session()
    session.run_query(f"BEGIN; {CREATE_ORDERS}")
    cluster.kill_nodes("coordinator-2")
    cluster.start_nodes()
    session.run_query("COMMIT")
    cluster.kill_nodes()
    cluster.start_nodes()
    assert retry_query(cluster.open_session(1), SUMMARY_QUERY, 30).rows == [(ROW_COUNT, ID_SUM)]

"""Writes to tables that have rows, in transactions that exceed the workers' memory."""

import pytest

from harness.programs import run_tessera
from harness.session import retry_query
from harness.statements import get_sqlstate

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=256, cache_mib=None)

# In one transaction, this many rows exceed the memory of an undistributed table's worker.
ROW_COUNT = 200_000
ID_SUM = ROW_COUNT * (ROW_COUNT + 1) // 2
SUMMARY_QUERY = "SELECT count(*), sum(user_id) FROM orders"
UPDATE_ALL = "UPDATE orders SET user_id = user_id + 1"


def load_orders(server, setup_sql="SELECT"):
    session = server.open_session()
    session.run_query("CREATE TABLE orders (id int PRIMARY KEY, user_id bigint, note text)")
    session.run_query(setup_sql)
    session.run_query(f"""
        INSERT INTO orders SELECT n, n, repeat(md5(n::text), 4)
        FROM generate_series(1, {ROW_COUNT}) n""")
    return session


def test_savepoints_and_own_writes(server):
    session = load_orders(server, "CREATE INDEX ON orders (user_id)")
    reader = server.open_session()
    session.run_query(f"BEGIN; {UPDATE_ALL}; SAVEPOINT s; DELETE FROM orders WHERE id % 2 = 0")
    assert session.fetch_value("SELECT count(*) FROM orders") == ROW_COUNT // 2
    assert session.try_query("INSERT INTO orders VALUES (1)").sqlstate == "23505"
    session.run_query("ROLLBACK TO s; UPDATE orders SET user_id = 0 WHERE user_id = 3")
    assert reader.run_query(SUMMARY_QUERY) == [(ROW_COUNT, ID_SUM)]
    assert reader.try_query("SELECT FROM orders WHERE id = 4 FOR UPDATE NOWAIT").sqlstate == "55P03"
    update = reader.start_query(f"{UPDATE_ALL} WHERE id = 4 RETURNING user_id")
    session.run_query("COMMIT")
    assert update.result().rows == [(6,)]
    assert reader.run_query("SELECT id FROM orders WHERE user_id = 0") == [(2,)]
    assert reader.run_query(SUMMARY_QUERY) == [(ROW_COUNT, ID_SUM + ROW_COUNT - 2)]


@pytest.mark.cluster_options(workers=3, shards=4, memory_mib=256, cache_mib=None)
def test_uncommitted_insertions_stay_hidden_in_copies_and_after_crashes(cluster):
    session = load_orders(cluster, """
        SELECT create_distributed_table('orders', 'id'); CREATE INDEX ON orders (user_id)""")
    session.run_query(f"""
        BEGIN; INSERT INTO orders SELECT -n, n, repeat(md5(n::text), 4)
        FROM generate_series(1, {ROW_COUNT}) n""")
    workers = cluster.list_nodes("worker")
    cluster.kill_nodes(*workers)
    cluster.wipe_node(workers[0])
    cluster.start_nodes()
    assert cluster.wait_for_catch_up()
    reader = cluster.open_session()
    assert retry_query(reader, SUMMARY_QUERY, 30).rows == [(ROW_COUNT, ID_SUM)]
    reader.run_query("INSERT INTO orders VALUES (-1, 0)")
    assert reader.run_query("SELECT id FROM orders WHERE user_id <= 1 ORDER BY id") == [(-1,), (1,)]
    run_tessera("check", env=cluster.get_environment())


@pytest.mark.cluster_options(workers=3, shards=1, threads=1, memory_mib=256, cache_mib=None)
def test_concurrent_insertions_of_wide_rows_spill(cluster):
    """A batch of 1,024 such rows from each session exceeds the memory for transactions."""
    sessions = cluster.open_sessions(6)
    sessions[0].run_query("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    insertions = [
        session.start_query(f"""
            BEGIN; INSERT INTO notes SELECT n * 6 + {index}, repeat(md5(n::text), 120)
            FROM generate_series(1, 2500) n; COMMIT""", delay_seconds=0)
        for index, session in enumerate(sessions)]
    assert [insertion.result().sqlstate for insertion in insertions] == [None] * 6
    assert sessions[0].fetch_value("SELECT count(*) FROM notes") == 6 * 2500


def test_update_moves_all_rows_between_shards(server):
    session = load_orders(server, "SELECT create_distributed_table('orders', 'id')")
    session.run_query("UPDATE orders SET id = -id, note = repeat(note, 3)")
    assert session.run_query("SELECT count(*), sum(id) FROM orders") == [(ROW_COUNT, -ID_SUM)]


@pytest.mark.parametrize("timing", ["DEFERRABLE", "INITIALLY DEFERRED"])
def test_keys_of_pending_checks_are_spilled(server, timing):
    """The only violation is among the first keys, which are in a temporary file at the check."""
    session = load_orders(server, "SELECT create_distributed_table('orders', 'id')")
    session.run_query(f"""
        CREATE TABLE refunds (id int REFERENCES orders {timing}, code int UNIQUE {timing})""")
    insert_rows = f"INSERT INTO refunds SELECT {{}} FROM generate_series(1, {ROW_COUNT}) n"
    assert session.try_query(insert_rows.format("n - 1, NULL")).sqlstate == "23503"
    assert session.try_query(insert_rows.format("NULL, greatest(n, 2)")).sqlstate == "23505"
    session.run_query(insert_rows.format("n, n"))
    assert session.fetch_value("SELECT count(*) FROM refunds") == ROW_COUNT


def test_keys_of_a_cascade_are_spilled(server):
    session = load_orders(server, "SELECT create_distributed_table('orders', 'id')")
    session.run_query("""
        CREATE TABLE items (id int PRIMARY KEY REFERENCES orders ON DELETE CASCADE,
            replaced_id int REFERENCES orders);
        CREATE TABLE refunds (id int REFERENCES items ON DELETE SET NULL);
        INSERT INTO items SELECT id FROM orders;
        INSERT INTO refunds SELECT id FROM items""")
    session.run_query("DELETE FROM orders WHERE id > 1")
    assert session.run_query("TABLE items") == [(1, None)]
    assert session.run_query("SELECT count(*), count(id) FROM refunds") == [(ROW_COUNT, 1)]


@pytest.mark.cluster_options(memory_mib=1024)
@pytest.mark.parametrize("new_id, new_sum", [("-id", -ID_SUM), ("id - 1", ID_SUM - ROW_COUNT)])
def test_keys_of_an_update_cascade_are_spilled(server, new_id, new_sum):
    session = load_orders(server, "SELECT create_distributed_table('orders', 'id')")
    session.run_query("""
        CREATE TABLE items (id int REFERENCES orders ON UPDATE CASCADE);
        INSERT INTO items SELECT id FROM orders""")
    session.run_query(f"UPDATE orders SET id = {new_id}")
    assert session.fetch_value("SELECT sum(DISTINCT id) FROM items") == new_sum


def test_all_rows_take_the_global_key_of_their_predecessor(server):
    session = load_orders(server, "SELECT create_distributed_table('orders', 'id')")
    session.run_query("CREATE UNIQUE INDEX ON orders (user_id)")
    session.run_query("UPDATE orders SET user_id = user_id - 1")
    assert session.run_query("SELECT id FROM orders WHERE user_id = 7") == [(8,)]


@pytest.mark.parametrize("id_constraint, row_count", [("PRIMARY KEY", 4), ("UNIQUE", 10_000)])
def test_moving_rows_take_global_keys_in_the_order_of_insertion(server, id_constraint, row_count):
    session = server.open_session()
    session.run_query(f"""
        CREATE TABLE ranks (id int {id_constraint}, code int UNIQUE);
        SELECT create_distributed_table('ranks', 'id');
        INSERT INTO ranks SELECT {row_count} + 1 - n, n FROM generate_series(1, {row_count}) n;
        SET work_mem = '64kB'""")
    session.run_query("UPDATE ranks SET id = -id, code = code - 1")
    assert session.run_query("SELECT id FROM ranks WHERE code = 0") == [(-row_count,)]


def test_escrow_column_of_all_rows_is_incremented(cluster):
    session = load_orders(cluster, "ALTER TABLE orders ALTER user_id SET (escrow = true)")
    session.run_query(UPDATE_ALL)
    assert session.run_query(SUMMARY_QUERY) == [(ROW_COUNT, ID_SUM + ROW_COUNT)]


def test_crash_keeps_only_the_committed_transaction(cluster):
    session = load_orders(cluster)
    other = cluster.open_session()
    other.run_query("BEGIN; INSERT INTO orders SELECT -id, user_id, note FROM orders")
    session.run_query(UPDATE_ALL)
    cluster.kill_nodes()
    cluster.start_nodes()
    session = cluster.open_session()
    assert retry_query(session, SUMMARY_QUERY, 30).rows == [(ROW_COUNT, ID_SUM + ROW_COUNT)]
    assert retry_query(session, "INSERT INTO orders VALUES (-1)", 30).sqlstate is None


@pytest.mark.cluster_options(memory_mib=2048)
def test_key_of_nearly_the_maximum_row_size(cluster):
    """A merge of its index entry, with the key as both bounds, would not fit in a log entry."""
    session = cluster.open_session()
    session.run_query("CREATE TABLE notes (id int PRIMARY KEY, body text UNIQUE)")
    session.run_query("INSERT INTO notes VALUES (1, repeat('x', 30000000))")
    assert session.run_query("DELETE FROM notes RETURNING length(body)") == [(30_000_000,)]


def test_transaction_rewrites_wide_rows_repeatedly(start_cluster):
    """MEM-2: locks and insertions load the spilled values of their rows, which spill again."""
    connection = start_cluster(shards=4, memory_mib=256).open_connection()
    insert = "INSERT INTO documents SELECT n, 0, repeat('x', 250000) FROM generate_series(1, 24) n"
    lock = "SELECT FROM documents FOR UPDATE"
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, revision int, body text)")
    connection.execute(f"BEGIN; {insert}" + "; UPDATE documents SET revision = revision + 1" * 4)
    for statement in (lock, "DELETE FROM documents", insert, "COMMIT"):
        assert get_sqlstate(connection, statement) == "00000", statement

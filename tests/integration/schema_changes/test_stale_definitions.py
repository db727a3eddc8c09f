"""DDL takes effect in every session."""

import time

import pytest

from harness.concurrency import poll_until

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def test_partitioned_coordinator_uses_replaced_view(network_cluster):
    """While coordinator-2 cannot reach the controllers, a view is redirected to a new table. After
    that DDL is acknowledged, a session of coordinator-2 inserts through the view.
    """
    admin, client = network_cluster.open_session(0), network_cluster.open_session(1)
    admin.run_query("""
        CREATE TABLE old_events (id int);
        CREATE TABLE new_events (id int);
        CREATE VIEW events AS TABLE old_events""")
    with network_cluster.partition_node("coordinator-2", peer_role="controller"):
        time.sleep(2.5)
        client.run_query("INSERT INTO events VALUES (1)")
        admin.run_query("""
            BEGIN; LOCK old_events; INSERT INTO new_events TABLE old_events;
            CREATE OR REPLACE VIEW events AS TABLE new_events; COMMIT""")
        sqlstate = client.try_query("INSERT INTO events VALUES (2)").sqlstate
    rows = admin.run_query("SELECT id FROM events ORDER BY 1")
    assert (sqlstate, rows) in [(None, [(1,), (2,)]), ("40001", [(1,)])]


def test_coordinator_finds_user_schema_after_partition(network_cluster):
    """While coordinator-2 cannot reach the controllers, the "$user" schema is created with a table
    that shadows one in `public`. The partition then ends.
    """
    admin, client = network_cluster.open_session(0), network_cluster.open_session(1)
    admin.run_query("CREATE TABLE notes AS SELECT 'public' AS schema_name")
    assert client.fetch_value("TABLE notes") == "public"
    with network_cluster.partition_node("coordinator-2", peer_role="controller"):
        time.sleep(2.5)
        admin.run_query("CREATE SCHEMA tessera")
        admin.run_query("CREATE TABLE tessera.notes AS SELECT 'tessera' AS schema_name")
    assert admin.fetch_value("TABLE notes") == "tessera"
    poll_until(lambda: client.try_query("TABLE notes").rows == [("tessera",)], timeout_seconds=10)
    assert client.fetch_value("TABLE notes") == "tessera"


def test_prepared_insert_maintains_index_of_retried_migration(server):
    """A transaction creates a unique index and executes a prepared INSERT. It is rolled back, and
    then repeated and committed.
    """
    session = server.open_session()
    session.run_query("CREATE TABLE users (id int PRIMARY KEY, email text)")
    session.run_query("PREPARE add_user (int, text) AS INSERT INTO users VALUES ($1, $2)")
    for end_command in ("ROLLBACK", "COMMIT"):
        session.run_query("BEGIN; CREATE UNIQUE INDEX ON users (email)")
        session.run_query("EXECUTE add_user (1, 'a')")
        session.run_query(end_command)
    rows = session.run_query("SELECT id FROM users WHERE email = 'a'")
    duplicate_sqlstate = session.try_query("INSERT INTO users VALUES (2, 'a')").sqlstate
    assert (rows, duplicate_sqlstate) == ([(1,)], "23505")


def test_prepared_insert_obeys_check_added_after_rolled_back_ddl(server):
    """A prepared INSERT runs in a transaction whose DDL is rolled back. Another session then adds
    a CHECK constraint.
    """
    session, admin = server.open_sessions(2)
    session.run_query("CREATE TABLE accounts (id int PRIMARY KEY, cents int)")
    session.run_query("PREPARE add_account (int, int) AS INSERT INTO accounts VALUES ($1, $2)")
    session.run_query("BEGIN; ALTER TABLE accounts ALTER cents SET DEFAULT 0")
    session.run_query("EXECUTE add_account (1, 1)")
    session.run_query("ROLLBACK")
    admin.run_query("ALTER TABLE accounts ADD CHECK (cents >= 0)")
    assert session.try_query("EXECUTE add_account (2, -5)").sqlstate in ("23514", "40001")
    assert admin.run_query("TABLE accounts") == []


def test_waiting_insert_follows_replaced_view(network_cluster):
    """Without the partition, the replacement would wait for the INSERT, as in PostgreSQL."""
    admin, client = network_cluster.open_session(0), network_cluster.open_session(1)
    admin.run_query("""
        CREATE TABLE old_events (id int);
        CREATE TABLE new_events (id int);
        CREATE VIEW events AS TABLE old_events""")
    admin.run_query("BEGIN; LOCK old_events IN EXCLUSIVE MODE")
    insertion = client.start_query("INSERT INTO events VALUES (1)")
    with network_cluster.partition_node("coordinator-2", peer_role="coordinator"):
        admin.run_query("CREATE OR REPLACE VIEW events AS TABLE new_events; COMMIT")
        assert insertion.result().sqlstate is None
    assert admin.run_query("TABLE events") == [(1,)]


def test_shards_reject_table_that_user_schema_shadows(network_cluster):
    """coordinator-2 never receives the invalidation."""
    admin, client = network_cluster.open_session(0), network_cluster.open_session(1)
    admin.run_query("CREATE TABLE notes AS SELECT 'public' AS schema_name")
    admin.run_query("CREATE VIEW labels AS SELECT 'public' AS schema_name")
    assert client.run_query("TABLE notes UNION TABLE labels") == [("public",)]
    with network_cluster.partition_node("coordinator-2", peer_role="coordinator"):
        admin.run_query("""
            CREATE SCHEMA tessera;
            CREATE TABLE tessera.notes AS SELECT 'tessera' AS schema_name;
            CREATE VIEW tessera.labels AS SELECT 'tessera' AS schema_name""")
        assert client.fetch_value("TABLE notes") == "tessera"
        assert client.fetch_value("TABLE labels") == "tessera"


def test_whole_row_index_follows_added_and_dropped_columns(cluster):
    session = cluster.open_session()
    session.run_query("""
        CREATE TABLE orders (id int PRIMARY KEY, note text);
        INSERT INTO orders VALUES (1, NULL), (2, 'paid');
        CREATE INDEX ON orders ((orders IS NOT NULL))""")
    for action in ("DROP note", "ADD amount int"):
        session.run_query(f"ALTER TABLE orders {action}")
        assert session.try_query("SELECT tessera_check_indexes('orders')").sqlstate is None

"""A statement takes effect once or not at all, and its response says which."""

import time

import pytest

from psycopg import pq

from harness.placements import locate_keys

DEFERRED_SCHEMA = """
    CREATE TABLE parents (id int PRIMARY KEY);
    CREATE TABLE children (parent_id int REFERENCES parents INITIALLY DEFERRED, note text);
    CREATE TABLE seats (seat int UNIQUE INITIALLY DEFERRED, note text);
    INSERT INTO parents VALUES (1)"""

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def execute_pipeline(session, statements):
    """Sends `statements` before one Sync. Returns the last result before that of the Sync."""
    connection = session.connection.pgconn
    connection.enter_pipeline_mode()
    for statement in statements:
        connection.send_query_params(statement.encode(), [])
    connection.pipeline_sync()
    results = []
    while not results or results[-1].status != pq.ExecStatus.PIPELINE_SYNC:
        if (result := connection.get_result()) is not None:
            results.append(result)
    connection.exit_pipeline_mode()
    return results[-2]


def execute_query_string(session, statements):
    return session.connection.pgconn.exec_("; ".join(statements).encode())


def test_implicit_transaction_commits_after_its_deferred_checks(server):
    session, observer = server.open_sessions(2)
    session.run_query(DEFERRED_SCHEMA)
    for execute_statements in (execute_query_string, execute_pipeline):
        for table, violation in [("children", b"23503"), ("seats", b"23505")]:
            for rows, expected_sqlstate in [("(7), (7)", violation), ("(1)", None)]:
                result = execute_statements(
                    session,
                    [f"INSERT INTO {table} VALUES {rows}", f"UPDATE {table} SET note = 'x'"],
                )
                assert result.error_field(pq.DiagnosticField.SQLSTATE) == expected_sqlstate
            assert observer.run_query("SELECT id FROM parents FOR UPDATE NOWAIT") == [(1,)]
            assert observer.run_query(f"DELETE FROM {table} RETURNING *") == [(1, "x")]


def test_write_that_loses_its_index_halfway_applies_once(server):
    writer, blocker, admin = server.open_sessions(3)
    admin.run_query("""
        CREATE TABLE balances (id int PRIMARY KEY, group_id int, balance int);
        CREATE TABLE owners (id int PRIMARY KEY REFERENCES balances ON DELETE CASCADE);
        INSERT INTO balances SELECT n, 1, 0 FROM generate_series(1, 2000) n;
        INSERT INTO owners SELECT id FROM balances""")
    for statement, query, expected_rows in [
        ("UPDATE balances SET balance = balance + 1", "DISTINCT balance FROM balances", [(1,)]),
        ("DELETE FROM balances", "count(*) FROM owners", [(0,)]),
    ]:
        admin.run_query("CREATE INDEX balances_group ON balances (group_id)")
        blocker.run_query("BEGIN; SELECT FROM balances WHERE id = 10 FOR UPDATE")
        write = writer.start_query(f"BEGIN; SAVEPOINT s; {statement} WHERE group_id = 1; COMMIT")
        index_drop = admin.start_query("DROP INDEX CONCURRENTLY balances_group")
        blocker.run_query("COMMIT")
        assert (write.result().sqlstate, index_drop.result().sqlstate) == (None, None)
        assert admin.run_query(f"SELECT {query}") == expected_rows


def test_statement_that_has_changed_the_session_does_not_run_again(server):
    writer, admin = server.open_sessions(2)
    admin.run_query("CREATE TABLE claims (is_granted bool)")
    admin.run_query("BEGIN; ALTER TABLE claims ADD note text")
    insert = writer.start_query("INSERT INTO claims VALUES (pg_try_advisory_lock(1))")
    admin.run_query("COMMIT")
    assert insert.result().sqlstate in (None, "40001")
    assert [writer.fetch_value("SELECT pg_advisory_unlock(1)") for _ in range(2)] == [True, False]


def test_on_commit_action_is_part_of_its_transaction(cluster):
    session, observer = cluster.open_sessions(2)
    session.run_query("CREATE TEMPORARY TABLE staging (id int) ON COMMIT DELETE ROWS")
    [placement] = locate_keys(session, "staging", [1])
    session.run_query("BEGIN; INSERT INTO staging VALUES (1); SET LOCAL statement_timeout = 200")
    with cluster.pause_node(placement.primary):
        commit = session.start_query("COMMIT", delay_seconds=0.4)
    assert commit.result().sqlstate in (None, "57014", "40001")
    assert session.run_query("TABLE staging") == []

    reserved_id = session.fetch_value("SELECT tessera_next_xact_id()")
    session.run_query("SELECT 1")
    assert observer.fetch_value(f"SELECT tessera_resolve_xact({reserved_id})") == "aborted"


def test_timeout_while_sending_rows_does_not_hide_a_commit(server):
    session, observer = server.open_sessions(2)
    session.run_query("""
        CREATE TABLE documents (revision int, body text);
        INSERT INTO documents VALUES (0, repeat('x', 16000000))""")
    session.run_query("SET statement_timeout = '1s'")
    connection = session.connection.pgconn
    connection.send_query(b"UPDATE documents SET revision = 1 RETURNING body")
    time.sleep(2)
    *_, result = iter(connection.get_result, None)
    sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
    revision = observer.fetch_value("SELECT revision FROM documents")
    assert (sqlstate, revision) in [(None, 1), (b"57014", 0)]


def test_cursor_whose_scan_starts_late_keeps_its_snapshot(server):
    session, writer = server.open_sessions(2)
    session.run_query("CREATE TABLE items (id int)")
    for query in (
        "SELECT 0 UNION ALL SELECT id FROM items",
        "WITH rest AS MATERIALIZED (TABLE items) SELECT 0 UNION ALL TABLE rest",
        "SELECT CASE n WHEN 0 THEN 0 ELSE (SELECT max(id) FROM items WHERE id >= n) END"
        " FROM generate_series(0, 1) n",
    ):
        session.run_query("DELETE FROM items; INSERT INTO items VALUES (1)")
        session.run_query(f"BEGIN; DECLARE ids CURSOR FOR {query}")
        writer.run_query("INSERT INTO items VALUES (2)")
        session.run_query("INSERT INTO items VALUES (3)")
        assert session.run_query("FETCH ALL ids") == [(0,), (1,)], query
        session.run_query("ROLLBACK")


def test_create_index_lowers_only_its_own_isolation_level(server):
    session = server.open_session()
    session.run_query("CREATE TABLE items (id int)")
    session.run_query("SET default_transaction_isolation = serializable")
    statements = [
        "CREATE INDEX ON items (id)",
        "INSERT INTO items VALUES (1)",
        "SELECT current_setting('transaction_isolation') FROM items WHERE id = 1",
    ]
    assert execute_pipeline(session, statements).get_value(0, 0) == b"serializable"


def test_side_effects_beside_an_oversized_broadcast_happen_once(cluster):
    session = cluster.open_session()
    session.run_query("""
        CREATE TABLE orders (id int PRIMARY KEY, code text);
        SELECT create_distributed_table('orders', 'id');
        CREATE TABLE codes (code text);
        SELECT create_reference_table('codes');
        INSERT INTO orders SELECT n, 'x' FROM generate_series(1, 5000) AS n;
        INSERT INTO codes SELECT repeat('x', 20000) FROM generate_series(1, 100);
        CREATE TABLE reports (id int)""")
    # Statistics do not tell how long the long values are.
    session.run_query("ANALYZE orders, codes")
    join = "SELECT count(*) FROM orders JOIN codes USING (code)"
    assert "Broadcast" in str(session.run_query(f"EXPLAIN {join}"))
    for columns in (f"(TABLE added), ({join})", f"({join}), (TABLE added)"):
        session.run_query(
            f"WITH added AS (INSERT INTO reports VALUES (1) RETURNING id) SELECT {columns}"
        )
        assert session.run_query("DELETE FROM reports RETURNING id") == [(1,)]

"""A portal or FOR UPDATE cursor that starts after other statements keeps its meaning."""

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal, known_bug
from harness.statements import receive_sqlstate, run_statement, send_statement, try_statement
from harness.wire_client import (
    SYNC, SqlError, encode_bind, encode_execute, encode_message, encode_parse, encode_query,
    extract_rows,
)

CREATE_ITEMS = """
    CREATE TABLE items (id int PRIMARY KEY, code int, price int, tax int);
    INSERT INTO items SELECT id, id, id, -id FROM generate_series(1, 200) id"""
CREATE_INDEX = "CREATE INDEX by_code ON items (code)"
PRICE_QUERY = "SELECT price FROM items WHERE code = 5"
# The setup, and the statements of the same and of another session before the first fetch.
CHANGES = {
    "own_create_index": ("", CREATE_INDEX, ""),
    "own_reindex": (CREATE_INDEX, "REINDEX TABLE items", ""),
    "own_drop_index": (CREATE_INDEX, "DROP INDEX by_code", ""),
    "own_rename_column": (
        "", "ALTER TABLE items RENAME price TO cost; ALTER TABLE items RENAME tax TO price", ""
    ),
    "own_replace_column": ("", "ALTER TABLE items DROP price, ADD price int DEFAULT 7", ""),
    "own_rename_table": ("", "ALTER TABLE items RENAME TO goods; CREATE TABLE items ()", ""),
    "other_create_index": ("", "", CREATE_INDEX),
    "other_concurrent_reindex": (CREATE_INDEX, "", "REINDEX INDEX CONCURRENTLY by_code"),
    "search_path": ("", "SET LOCAL search_path = pg_catalog", CREATE_INDEX),
    "role": ("", "CREATE ROLE portal_guest; SET LOCAL ROLE portal_guest", ""),
}


def bind_portal(session, query, name="reader"):
    extract_rows(session.exchange_messages(encode_parse(query), encode_bind(portal=name), SYNC))


def fetch_rows(session, row_limit, name="reader"):
    return extract_rows(session.exchange_messages(encode_execute(name, row_limit), SYNC))


@pytest.mark.parametrize("change", CHANGES)
def test_replanned_cursor_loses_rows(database, change):
    """ISO-5, IDX-1: the first fetch returns the rows of DECLARE or Bind."""
    setup, own_statements, other_statement = CHANGES[change]
    session, other = database.open_wire_connection(0), database.open_wire_connection(1)
    session.run_query(f"{CREATE_ITEMS}; {setup}")
    session.run_query("BEGIN")
    # The table lock of FOR UPDATE would block the other session.
    if not other_statement:
        session.run_query(f"DECLARE prices CURSOR FOR {PRICE_QUERY} FOR UPDATE")
        bind_portal(session, f"{PRICE_QUERY} FOR UPDATE", "locker")
    bind_portal(session, PRICE_QUERY)
    session.run_query(own_statements)
    other.run_query(other_statement)
    check_equal(fetch_rows(session, 10), [("5",)])
    if not other_statement:
        check_equal(fetch_rows(session, 10, "locker"), [("5",)])
        check_equal(session.run_query("FETCH ALL prices"), [("5",)])
    session.run_query("ROLLBACK")


def test_replanned_portal_keeps_its_time_zone(database):
    """PRO-4: a new plan interprets literals with the settings of Bind."""
    session = database.open_wire_connection()
    session.run_query(f"{CREATE_ITEMS}; SET timezone = 'UTC'")
    session.run_query("BEGIN")
    bind_portal(session, f"{PRICE_QUERY} AND to_timestamp(price) = '1970-01-01 00:00:05'")
    session.run_query("SET timezone = 'Asia/Tokyo'; ALTER TABLE items ADD note text")
    check_equal(fetch_rows(session, 0), [("5",)])


def test_large_copy_keeps_the_table_of_a_portal(database):
    """PRO-4: COPY into a new table does not fail a portal that was bound before it."""
    session = database.open_wire_connection()
    session.run_query("BEGIN; CREATE TABLE events (id int)")
    bind_portal(session, "SELECT count(*) FROM events")
    data = encode_message(b"d", b"1\n" * 70000) + encode_message(b"c")
    extract_rows(session.exchange_messages(encode_query("COPY events FROM STDIN"), data))
    check_equal(fetch_rows(session, 0), [("0",)])


@pytest.mark.parametrize("query", [
    "SELECT id FROM items ORDER BY id",
    "SELECT id FROM items ORDER BY id FOR UPDATE",
    "SELECT id FROM items JOIN items other USING (id) ORDER BY id",
    "SELECT generate_series(1, 9)",
])
def test_rollback_to_closes_earlier_portal(database, query):
    """PRO-1, TX-11: a portal belongs to the savepoint of its Bind, not of its first Execute."""
    session = database.open_wire_connection()
    session.run_query(f"{CREATE_ITEMS}; COMMIT; BEGIN")
    bind_portal(session, query)
    session.run_query("SAVEPOINT batch")
    assert fetch_rows(session, 2) == [("1",), ("2",)]
    session.run_query("ROLLBACK TO batch")
    check_equal(fetch_rows(session, 2), [("3",), ("4",)])


def test_portal_returns_no_row_whose_lock_was_rolled_back(database):
    """ISO-5: a rollback closes a portal whose first Execute has locked all rows."""
    session = database.open_wire_connection()
    session.run_query(f"{CREATE_ITEMS}; COMMIT; BEGIN")
    bind_portal(session, "SELECT id FROM (TABLE items FOR UPDATE) locked ORDER BY id")
    session.run_query("SAVEPOINT batch")
    assert fetch_rows(session, 1) == [("1",)]
    session.run_query("ROLLBACK TO batch")
    with pytest.raises(SqlError, match="34000"):
        fetch_rows(session, 1)


def test_failover_fails_partly_fetched_portal(start_cluster):
    """REP-18: a read continues after the first failover of its shard."""
    cluster = start_cluster()
    session = cluster.open_wire_connection()
    session.run_query("""
        CREATE TABLE notes (owner int, body text);
        SELECT create_distributed_table('notes', 'owner');
        INSERT INTO notes SELECT 1, repeat('x', 1000) FROM generate_series(1, 8000)""")
    primary_name = session.fetch_value("""
        SELECT primary_worker FROM tessera_shards
        WHERE shard_id = get_shard_id_for_distribution_column('notes', 1)""")
    session.run_query("BEGIN")
    bind_portal(session, "SELECT body FROM notes")
    assert len(fetch_rows(session, 1)) == 1
    cluster.kill_nodes(primary_name)
    messages = session.exchange_messages(encode_execute("reader"), SYNC)
    check_equal(messages[-2], ("C", "SELECT 7999"))


def declare_ordered_cursor(reader):
    reader.execute("""CREATE TABLE events (id int PRIMARY KEY, code int);
        SELECT create_distributed_table('events', 'id');
        INSERT INTO events SELECT id, id FROM generate_series(1, 3000) id;
        CREATE INDEX by_code ON events (code)""")
    reader.execute("ANALYZE events")
    reader.execute("BEGIN; DECLARE codes CURSOR FOR SELECT code FROM events ORDER BY code")


@pytest.mark.parametrize("command", ["DROP", "REINDEX"])
def test_ordered_cursor_survives_concurrent_index_drop(database, command):
    """ISO-5: as in PostgreSQL, the command waits for the cursor instead of failing it."""
    reader, migration = database.open_connection(), database.open_connection()
    declare_ordered_cursor(reader)
    migration.execute("SET lock_timeout = '1s'")
    check_equal(try_statement(migration, f"{command} INDEX CONCURRENTLY by_code"), "55P03")
    check_equal(try_statement(reader, "MOVE ALL FROM codes; COMMIT"), None)
    migration.execute("RESET lock_timeout; DROP TABLE events")


def test_concurrent_index_drop_does_not_wait_for_blocked_cursor(database):
    """The cursor's transaction waits for the advisory lock of the migration."""
    reader, migration = database.open_connection(), database.open_connection()
    declare_ordered_cursor(reader)
    migration.execute("SELECT pg_advisory_lock(1)")
    send_statement(reader, "SELECT pg_advisory_xact_lock(1)")
    migration.execute("SET statement_timeout = '100s'")
    check_equal(try_statement(migration, "DROP INDEX CONCURRENTLY by_code"), None)
    migration.execute("SELECT pg_advisory_unlock(1)")
    check_equal(receive_sqlstate(reader), "00000")


@pytest.mark.parametrize("target", ["INDEX by_code", "TABLE events"])
def test_ordered_cursor_survives_reindex(database, target):
    """ISO-5: as in PostgreSQL, REINDEX waits for the cursor."""
    reader, migration = database.open_connection(), database.open_connection()
    declare_ordered_cursor(reader)
    migration.execute("SET lock_timeout = '1s'")
    check_equal(try_statement(migration, f"REINDEX {target}"), "55P03")
    migration.execute("RESET lock_timeout")
    send_statement(migration, f"REINDEX {target}")
    check_equal(try_statement(reader, "MOVE ALL FROM codes; COMMIT"), None)
    check_equal(receive_sqlstate(migration), "00000")


def test_reindex_waits_for_cursor_that_starts_during_build(database):
    """A writer delays the build until the cursor exists."""
    reader, writer, migration = (database.open_connection() for _ in range(3))
    declare_ordered_cursor(reader)
    reader.execute("COMMIT")
    writer.execute("BEGIN; UPDATE events SET code = 0 WHERE id = 1")
    send_statement(migration, "REINDEX INDEX by_code")
    wait_until(lambda: reader.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
    reader.execute("BEGIN; DECLARE codes CURSOR FOR SELECT code FROM events ORDER BY code")
    writer.execute("COMMIT")
    check_equal(receive_sqlstate(migration, timeout_seconds=2), None)
    check_equal(try_statement(reader, "MOVE ALL FROM codes; COMMIT"), None)
    check_equal(receive_sqlstate(migration), "00000")


@known_bug
def test_cursor_starts_before_commit_of_reindex(database):
    """In PostgreSQL, DECLARE waits for that commit."""
    reader, migration = database.open_connection(), database.open_connection()
    declare_ordered_cursor(reader)
    reader.execute("COMMIT")
    migration.execute("BEGIN; REINDEX INDEX by_code")
    send_statement(reader, "BEGIN; DECLARE codes CURSOR FOR SELECT code FROM events ORDER BY code")
    has_declared = receive_sqlstate(reader, timeout_seconds=60)
    migration.execute("COMMIT")
    assert (has_declared or receive_sqlstate(reader)) == "00000"
    check_equal(try_statement(reader, "MOVE ALL FROM codes"), None)


@pytest.mark.parametrize("statement", [
    "TABLE notes", "INSERT INTO notes VALUES (1)", "COMMENT ON TABLE events IS 'log'",
])
def test_reindex_does_not_wait_for_blocked_cursor(database, statement):
    """The cursor's transaction waits for a lock of the migration."""
    reader, migration = database.open_connection(), database.open_connection()
    migration.execute("CREATE TABLE notes (id int)")
    declare_ordered_cursor(reader)
    migration.execute("BEGIN; LOCK notes; COMMENT ON TABLE events IS 'journal'")
    send_statement(reader, statement)
    migration.execute("SET statement_timeout = '100s'")
    check_equal(try_statement(migration, "REINDEX INDEX by_code; COMMIT"), None)
    check_equal(receive_sqlstate(reader), "00000")


def test_reindex_commands_do_not_wait_for_each_other(database):
    """LOCK-1: each transaction rebuilds the index that the other's cursor reads."""
    first, second = database.open_connection(), database.open_connection()
    second.execute("""CREATE TABLE notes (id int PRIMARY KEY, rank int);
        SELECT create_distributed_table('notes', 'id');
        INSERT INTO notes SELECT id, id FROM generate_series(1, 3000) id;
        CREATE INDEX by_rank ON notes (rank)""")
    second.execute("ANALYZE notes")
    declare_ordered_cursor(first)
    second.execute("BEGIN; DECLARE ranks CURSOR FOR SELECT rank FROM notes ORDER BY rank")
    send_statement(first, "SET statement_timeout = '100s'; REINDEX INDEX by_rank; COMMIT")
    second.execute("SET statement_timeout = '100s'")
    check_equal(try_statement(second, "REINDEX INDEX by_code; COMMIT"), None)
    check_equal(receive_sqlstate(first), "00000")


def test_loop_with_exit_survives_commit_of_reindex(database):
    """SQL-1: the loop starts after the build, and its first iteration waits for the commit."""
    reader, migration = database.open_connection(), database.open_connection()
    declare_ordered_cursor(reader)
    reader.execute("COMMIT")
    migration.execute("BEGIN; SELECT pg_advisory_xact_lock(1); REINDEX INDEX by_code")
    send_statement(reader, """DO $$ DECLARE next_code int; BEGIN
        FOR next_code IN SELECT code + 1 FROM events WHERE code < 500 ORDER BY code LOOP
            IF next_code = 2 THEN PERFORM pg_advisory_xact_lock(1); END IF;
            EXIT WHEN next_code > 1000;
        END LOOP; END $$""")
    wait_until(lambda: migration.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
    migration.execute("COMMIT")
    check_equal(receive_sqlstate(reader), "00000")


def test_cursor_with_calls_reads_table_after_own_ddl(database):
    """ISO-5: a later FETCH can be the first to read a table that has got a trigger."""
    connection = database.open_connection()
    connection.execute("""CREATE TABLE events (id int PRIMARY KEY);
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'""")
    connection.execute("""BEGIN;
        DECLARE names CURSOR FOR SELECT current_user::text UNION ALL SELECT id::text FROM events;
        FETCH names;
        CREATE TRIGGER skip AFTER INSERT ON events EXECUTE FUNCTION skip()""")
    check_equal(try_statement(connection, "FETCH names"), None)


@pytest.mark.parametrize("query", [
    "SELECT id FROM events",
    "SELECT id FROM events WHERE code = 1",
    "SELECT (SELECT id FROM events WHERE id = n) FROM generate_series(1, 1) n",
    "SELECT events.id FROM generate_series(1, 1) n JOIN events ON code = n",
])
def test_cursor_with_calls_reads_table_after_online_ddl(database, query):
    """ISO-5: a later FETCH can be the first to read a table that another session has indexed."""
    reader, migration = database.open_connection(), database.open_connection()
    reader.execute("""CREATE TABLE events (id int PRIMARY KEY, code int UNIQUE, note text);
        SELECT create_distributed_table('events', 'id'); INSERT INTO events VALUES (1, 1)""")
    reader.execute(f"""BEGIN;
        DECLARE ids CURSOR FOR SELECT length(current_user) UNION ALL {query}; FETCH ids""")
    migration.execute("CREATE INDEX ON events (note)")
    migration.execute("INSERT INTO events VALUES (2, 2)")
    check_equal(run_statement(reader, "FETCH ALL ids"), [(1,)])


def test_prepared_fetch_describes_current_cursor(database):
    """SQL-1: a prepared FETCH returns other columns only after a Describe of its portal."""
    session = database.open_wire_connection()
    session.run_query("DECLARE results CURSOR WITH HOLD FOR SELECT 1 AS id")
    extract_rows(session.exchange_messages(encode_parse("FETCH ALL results", "fetch"), SYNC))
    session.run_query("CLOSE results")
    session.run_query("DECLARE results CURSOR WITH HOLD FOR SELECT 'a' AS code, 'b' AS label")
    bind, describe = encode_bind(statement="fetch"), encode_message(b"D", b"P\0")
    messages = session.exchange_messages(bind, describe, encode_execute(), SYNC)
    check_equal(extract_rows(messages), [("a", "b")])
    check_equal(dict(messages)["T"], (("code", 25, -1, 0), ("label", 25, -1, 0)))
    # Without Describe, the client would decode the rows with the columns of Parse.
    check_equal(dict(session.exchange_messages(bind, encode_execute(), SYNC))["E"][0], "0A000")
    # The cursor also must not change between Describe and Execute.
    session.run_query("BEGIN")
    extract_rows(session.exchange_messages(
        encode_bind(statement="fetch", portal="reader"), encode_message(b"D", b"Preader\0"), SYNC))
    session.run_query("CLOSE results; DECLARE results CURSOR FOR SELECT 1 AS id")
    check_equal(dict(session.exchange_messages(encode_execute("reader"), SYNC))["E"][0], "0A000")
    session.run_query("ROLLBACK")

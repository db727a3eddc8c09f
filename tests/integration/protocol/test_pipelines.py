"""A pipeline behaves as if its statements ran in order."""

import time
from contextlib import suppress

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.wire_client import (
    FLUSH, SYNC, SqlError, encode_bind, encode_execute, encode_parse, encode_query,
    encode_statement, extract_rows,
)


def test_group_leaves_lock_timeout_for_cursor(database):
    """PRO-2, LOCK-1: after pipelined inserts, a FETCH waits for a lock if lock_timeout is 0."""
    session, holder = database.open_wire_connection(0), database.open_wire_connection(1)
    session.run_query("CREATE TABLE results (id bigint PRIMARY KEY)")
    session.run_query("SELECT create_distributed_table('results', 'id')")
    session.exchange_messages(encode_parse("INSERT INTO results VALUES ($1)", "add_result"), SYNC)
    holder.run_query("BEGIN; SELECT pg_advisory_xact_lock(3)")

    session.run_query(
        "BEGIN; DECLARE jobs CURSOR FOR"
        " SELECT id, pg_advisory_xact_lock(id) FROM generate_series(1, 5) AS id; FETCH 1 FROM jobs"
    )
    inserts = [encode_bind([key], "add_result") + encode_execute() for key in range(6)]
    extract_rows(session.exchange_messages(*inserts, SYNC))
    session.send_messages(encode_query("FETCH ALL FROM jobs"))
    time.sleep(1)
    holder.run_query("COMMIT")
    responses = session.read_until("Z")
    results = [value if kind == "E" else "row" for kind, value in responses if kind in "DE"]
    check_equal(results, ["row"] * 4)


ROW_COUNT = 5000


def test_grouped_inserts_reorder_sequence_values(start_cluster):
    """PRO-2, TX-10: the sequence values of large pipelined inserts do not interleave."""
    statement_count = 4
    cluster = start_cluster()
    connection = cluster.open_wire_connection(timeout_seconds=60)
    connection.run_query(
        "CREATE TABLE documents (id bigserial PRIMARY KEY, statement_number int, body text)"
    )
    connection.run_query("SELECT create_distributed_table('documents', 'id')")
    text = "INSERT INTO documents (statement_number, body) VALUES "
    text += ", ".join(["($1, $2)"] * ROW_COUNT)
    extract_rows(connection.exchange_messages(encode_parse(text, "insert_documents"), SYNC))
    pipeline = []
    for number in range(statement_count):
        pipeline += [encode_bind([number, "x" * 3000], "insert_documents"), encode_execute()]
    extract_rows(connection.exchange_messages(*pipeline, SYNC))

    ranges = connection.run_query(
        "SELECT min(id), max(id) FROM documents GROUP BY statement_number ORDER BY statement_number"
    )
    print(f"id ranges of the statements: {ranges}")
    overlap_count = sum(int(left[1]) > int(right[0]) for left, right in zip(ranges, ranges[1:]))
    check_equal(overlap_count, 0)


INSERT = "INSERT INTO tokens VALUES ($1, md5(repeat($2, 4000000)))"


def encode_insert(key):
    return encode_bind([key, "secret"], "add_token") + encode_execute()


@pytest.mark.exclusive
def test_grouped_inserts_share_statement_timeout(start_cluster):
    """PRO-2, PRO-3: statement_timeout applies to each statement of a pipeline."""
    statement_count = 64
    cluster = start_cluster()
    connection = cluster.open_wire_connection(timeout_seconds=100)
    connection.run_query("CREATE TABLE tokens (id bigint PRIMARY KEY, digest text)")
    connection.run_query("SELECT create_distributed_table('tokens', 'id')")
    extract_rows(connection.exchange_messages(encode_parse(INSERT, "add_token"), SYNC))
    start_time = time.monotonic()
    extract_rows(connection.exchange_messages(encode_insert(-1), SYNC))
    timeout_ms = round(12 * 1000 * (time.monotonic() - start_time))
    connection.run_query(f"SET statement_timeout = {timeout_ms}")

    pipeline = [encode_insert(key) for key in range(statement_count)]
    responses = connection.exchange_messages(*pipeline, SYNC)
    row_count = responses.count(("C", "INSERT 0 1"))
    sqlstates = [value[0] for message_type, value in responses if message_type == "E"]
    check_equal((row_count, sqlstates), (statement_count, []))


def test_terminated_session_keeps_locks_and_commits(database):
    """PRO-5, PRO-1: a session that is terminated before its Sync holds no lock and commits nothing.
    """
    session, operator = database.open_wire_connection(0), database.open_wire_connection(1)
    operator.run_query("CREATE TABLE accounts (id bigint PRIMARY KEY, cents bigint)")
    operator.run_query("SELECT create_distributed_table('accounts', 'id')")
    operator.run_query("INSERT INTO accounts VALUES (1, 100), (2, 100)")

    update = encode_statement("UPDATE accounts SET cents = 0")
    session.send_messages(update, FLUSH)
    session.read_until("C")
    assert (
        operator.fetch_value(f"SELECT pg_terminate_backend({session.process_id})") == "t"
    ), f"pg_terminate_backend({session.process_id}) did not return true"
    time.sleep(5)
    lock_sqlstate = None
    try:
        operator.run_query("SELECT FROM accounts WHERE id = 1 FOR UPDATE NOWAIT")
    except SqlError as error:
        lock_sqlstate = error.sqlstate
    with suppress(OSError):
        session.exchange_messages(SYNC)
    total = operator.fetch_value("SELECT sum(cents) FROM accounts")
    check_equal((lock_sqlstate, total), (None, "200"))


def test_terminated_statement_gets_no_ready_message(database):
    """Drivers take a connection for usable after ReadyForQuery."""
    session, operator = database.open_wire_connection(0), database.open_wire_connection(1)
    operator.run_query("SELECT pg_advisory_lock(5)")
    session.send_messages(encode_query("SELECT pg_advisory_lock(5)"))
    wait_until(
        lambda: operator.fetch_value(f"SELECT pg_blocking_pids({session.process_id})") != "{}")
    assert operator.fetch_value(f"SELECT pg_terminate_backend({session.process_id})") == "t"
    check_equal(session.read_until("E")[-1][1][0], "57P01")
    with pytest.raises(ConnectionError):
        session.read_message()


def test_termination_hides_commit(database):
    """TX-1: no error precedes the ReadyForQuery of a committed write whose result is unread."""
    session, operator = database.open_wire_connection(0), database.open_wire_connection(1)
    operator.run_query("CREATE TABLE accounts (id int PRIMARY KEY, cents int)")
    operator.run_query("INSERT INTO accounts VALUES (1, 0)")
    update = "UPDATE accounts SET cents = 1 WHERE id = 1 RETURNING repeat('x', cents * 12000000)"
    session.send_messages(encode_statement(update), SYNC)
    wait_until(lambda: operator.fetch_value("SELECT cents FROM accounts") == "1")
    assert operator.fetch_value(f"SELECT pg_terminate_backend({session.process_id})") == "t"
    check_equal([message[0] for message in session.read_until("E")][-3:], ["C", "Z", "E"])


@pytest.mark.parametrize("lock_clause", ["", "FOR SHARE"])
def test_portal_ignores_later_writes_of_its_pipeline(database, lock_clause):
    """PRO-4: a portal does not see a write between its Bind and its Execute."""
    session = database.open_wire_connection(0)
    session.run_query("CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1)")
    messages = session.exchange_messages(
        encode_parse(f"SELECT id FROM holds {lock_clause}"),
        encode_bind(portal="reader"),
        encode_statement("INSERT INTO holds VALUES (2)"),
        encode_execute("reader"),
        SYNC,
    )
    check_equal([row[0] for row in extract_rows(messages)], ["1"])
    check_equal(session.fetch_value("SELECT count(*) FROM holds"), "2")


def test_portal_ignores_commits_after_its_sync(database):
    """PRO-4: a bound portal sees neither a later commit nor a truncated table."""
    session, writer = database.open_wire_connection(0), database.open_wire_connection(1)
    session.run_query("CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1)")
    session.run_query("BEGIN")
    binds = [encode_bind(portal=name) for name in ("first", "second")]
    session.exchange_messages(encode_parse("SELECT id FROM holds"), *binds, SYNC)
    writer.run_query("UPDATE holds SET id = 2")
    messages = session.exchange_messages(encode_execute("first"), SYNC)
    check_equal([row[0] for row in extract_rows(messages)], ["1"])
    with pytest.raises(SqlError) as error:
        session.run_query("TRUNCATE holds")
        extract_rows(session.exchange_messages(encode_execute("second"), SYNC))
    check_equal(error.value.sqlstate, "55006")


@pytest.mark.parametrize("start", ["BEGIN", "RESET ALL"])
@pytest.mark.parametrize("later_count", [0, 4])
def test_portal_ignores_commits_after_its_flush(database, start, later_count):
    """PRO-4: a portal sees no commit after its BindComplete, and later portals do."""
    session, writer = database.open_wire_connection(0), database.open_wire_connection(1)
    session.run_query("CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1)")
    session.run_query(start)
    session.send_messages(encode_parse("SELECT id FROM holds"), encode_bind(), FLUSH)
    session.read_until("2")
    writer.run_query("UPDATE holds SET id = 2")
    later_statements = [encode_bind() + encode_execute()] * later_count
    messages = session.exchange_messages(encode_execute(), *later_statements, SYNC)
    check_equal([row[0] for row in extract_rows(messages)], ["1"] + ["2"] * later_count)


def test_flush_before_execute_delivers_bind_complete(database):
    """PRO-4: BindComplete arrives without a later Flush or Sync, also if Execute waits."""
    session, holder = database.open_wire_connection(0), database.open_wire_connection(1)
    holder.run_query("CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1)")
    for query in ("SELECT id FROM holds", "SELECT id FROM holds FOR UPDATE"):
        holder.run_query("BEGIN; SELECT FROM holds FOR UPDATE")
        session.send_messages(encode_parse(query), encode_bind(), FLUSH, encode_execute())
        session.read_until("2")
        holder.run_query("COMMIT")
        check_equal([row[0] for row in extract_rows(session.exchange_messages(SYNC))], ["1"])


@pytest.mark.parametrize("ending, response", [(FLUSH, "1"), (SYNC, "Z")], ids=["flush", "sync"])
def test_parse_fixes_repeatable_read_snapshot(database, ending, response):
    """ISO-2: Parse of a query or write takes the snapshot, and Parse of a utility does not."""
    session, writer = database.open_wire_connection(0), database.open_wire_connection(1)
    session.run_query("CREATE TABLE holds (id int PRIMARY KEY)")
    expected_counts = {
        "SELECT 1": "0",
        "DELETE FROM holds": "0",
        "EXPLAIN TABLE holds": "0",
        "DECLARE reader CURSOR FOR TABLE holds": "0",
        "SHOW TimeZone": "1",
        "LOCK holds": "1",
    }
    counts = {}
    for text in expected_counts:
        session.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.send_messages(encode_parse(text), ending)
        session.read_until(response)
        writer.run_query("INSERT INTO holds VALUES (1)")
        counts[text] = session.fetch_value("SELECT count(*) FROM holds")
        session.run_query("ROLLBACK; DELETE FROM holds")
    check_equal(counts, expected_counts)


def test_later_error_undoes_database_command(database):
    """PRO-1: CREATE DATABASE and DROP DATABASE commit before the next statement of a pipeline."""
    session = database.open_wire_connection()
    name = f"{database.database_name}_copy"
    for command, expected_count in [("CREATE", "1"), ("DROP", "0")]:
        responses = session.exchange_messages(
            encode_statement(f"{command} DATABASE {name}"), encode_statement("SELECT 1 / 0"), SYNC)
        assert ("C", f"{command} DATABASE") in responses
        query = f"SELECT count(*) FROM pg_database WHERE datname = '{name}'"
        check_equal(session.fetch_value(query), expected_count)


def test_termination_waits_for_unread_results(database):
    """pg_terminate_backend ends a session whose client reads none of its pipelined results."""
    session, administrator = database.open_wire_connection(), database.open_session()
    session.run_query("SELECT pg_advisory_lock(5)")
    session.send_messages(encode_query("SELECT repeat('x', 50000)") * 1000)
    query = f"SELECT query_start FROM pg_stat_activity WHERE pid = {session.process_id}"
    wait_until(
        lambda: administrator.fetch_value(f"SELECT now() - ({query}) > '1 s'"), timeout_seconds=60)
    assert administrator.fetch_value(f"SELECT pg_terminate_backend({session.process_id})")
    administrator.run_query("SET lock_timeout = '20s'")
    check_equal(administrator.try_query("SELECT pg_advisory_lock(5)"), [("",)])

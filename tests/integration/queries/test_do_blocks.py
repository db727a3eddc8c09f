"""DO blocks obey the session's limits. tests/sql/cases/do_blocks.sql compares their results."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import get_sqlstate


@pytest.mark.parametrize(
    "body",
    [
        "LOOP END LOOP;",
        "LOOP PERFORM 1; COMMIT; END LOOP;",
        "LOOP BEGIN PERFORM pg_sleep(1); EXCEPTION WHEN OTHERS THEN END; END LOOP;",
    ],
)
def test_endless_loop_obeys_statement_timeout(database, body):
    connection = database.open_connection()
    connection.execute("SET statement_timeout = 100")
    check_equal(get_sqlstate(connection, f"DO $$ BEGIN {body} END $$"), "57014")
    check_equal(connection.execute("SELECT 1").fetchall(), [(1,)])


def test_recursion_has_a_depth_limit(database):
    connection = database.open_connection()
    statement = "DO $$ BEGIN EXECUTE current_setting('app.statement'); END $$"
    connection.execute("SELECT set_config('app.statement', %s, false)", [statement])
    check_equal(get_sqlstate(connection, statement), "54001")


def test_others_does_not_hide_unsupported_sql(database):
    connection = database.open_connection()
    block = "DO $$ BEGIN {}; EXCEPTION WHEN {} THEN END $$"
    check_equal(get_sqlstate(connection, block.format("LOAD 'plpgsql'", "OTHERS")), "0A000")
    connection.execute(block.format("LOAD 'plpgsql'", "feature_not_supported"))
    connection.execute(block.format("RAISE feature_not_supported", "OTHERS"))


@pytest.mark.parametrize(("level", "row_count"), [("READ COMMITTED", 1), ("REPEATABLE READ", 0)])
def test_statement_snapshot_follows_isolation_level(database, level, row_count):
    writer, reader = database.open_session(), database.open_session()
    writer.run_query("CREATE TABLE items (id int)")
    writer.run_query("BEGIN; INSERT INTO items VALUES (1); SELECT pg_advisory_xact_lock(1)")
    future = reader.start_blocked_query(f"""BEGIN ISOLATION LEVEL {level}; DO $$ BEGIN
        PERFORM pg_advisory_xact_lock(1);
        ASSERT (SELECT count(*) FROM items) = {row_count};
        END $$""")
    writer.run_query("COMMIT")
    check_equal(future.result(), "DO")


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize(
    ("first_transaction", "sqlstate", "payment_count"),
    [
        ("INSERT INTO payments VALUES (1); COMMIT", "25000", 1),
        ("INSERT INTO payments VALUES (1); ROLLBACK", "40001", 0),
        ("PERFORM FROM payments; COMMIT", "40001", 0),
    ],
)
def test_error_after_committed_write_is_not_retryable(
    database, first_transaction, sqlstate, payment_count, is_prepared
):
    connection, writer = database.open_connection(), database.open_connection()
    writer.execute("""CREATE TABLE payments (id int); CREATE TABLE accounts (balance int);
        INSERT INTO accounts VALUES (0)""")
    writer.execute("BEGIN; UPDATE accounts SET balance = 1")
    connection.execute("SET default_transaction_isolation = 'repeatable read'")
    block = f"DO $$ BEGIN {first_transaction}; UPDATE accounts SET balance = 2; END $$"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(connection.execute, block, prepare=is_prepared)
        query = f"SELECT cardinality(pg_blocking_pids({connection.info.backend_pid}))"
        wait_until(lambda: writer.execute(query).fetchone() == (1,))
        writer.execute("COMMIT")
    check_equal(future.exception().sqlstate, sqlstate)
    check_equal(connection.execute("SELECT count(*) FROM payments").fetchone(), (payment_count,))
    check_equal(get_sqlstate(connection, "DO 'BEGIN RAISE serialization_failure; END'"), "40001")


@pytest.mark.parametrize("command", ["COMMIT", "ROLLBACK"])
def test_block_commits_under_reserved_id_or_not_at_all(database, command):
    connection = database.open_connection()
    connection.execute("CREATE TABLE payments (id int)")
    block = "DO 'BEGIN INSERT INTO payments VALUES (1); {}; INSERT INTO payments VALUES (2); END'"
    for statement, sqlstate, expected in [
        (command, "2D000", ("aborted", 0)),
        ("NULL", "00000", ("committed", 2)),
    ]:
        (transaction_id,) = connection.execute("SELECT tessera_next_xact_id()").fetchone()
        check_equal(get_sqlstate(connection, block.format(statement)), sqlstate)
        query = f"SELECT tessera_resolve_xact({transaction_id}), count(*) FROM payments"
        check_equal(connection.execute(query).fetchone(), expected)

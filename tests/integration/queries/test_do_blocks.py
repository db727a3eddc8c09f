"""DO blocks obey the session's limits. tests/sql/cases/do_blocks.sql compares their results."""

import pytest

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

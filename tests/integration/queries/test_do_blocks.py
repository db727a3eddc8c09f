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


@pytest.mark.parametrize("coordinator_index", [0, 1])
def test_row_variable_follows_ddl_of_another_session(database, coordinator_index):
    connection, other = database.open_connection(), database.open_connection(coordinator_index)
    connection.execute("CREATE TABLE fees AS SELECT 1 AS obsolete, 2 AS cents, 3 AS tax")
    other.execute("SELECT pg_advisory_lock(1)")

    def drop_column(_notice):
        other.execute("ALTER TABLE fees DROP obsolete")
        other.execute("SELECT pg_advisory_unlock(1)")

    connection.add_notice_handler(drop_column)
    statement = """DO $$ DECLARE fee fees%ROWTYPE; BEGIN
        COMMIT; RAISE NOTICE 'started'; PERFORM pg_advisory_xact_lock(1);
        SELECT * INTO fee FROM fees; ASSERT fee.cents = 2;
    END $$"""
    connection.execute("SET statement_timeout = '30s'")
    check_equal(connection.execute(statement).statusmessage, "DO")


@pytest.mark.xfail(strict=True, reason="docs/reference/do-blocks.md lists these differences")
@pytest.mark.parametrize(
    "body",
    [
        "PREPARE echo(int) AS SELECT $1;",
        "PERFORM pg_sleep(0.01); COMMIT;"
        " ASSERT (SELECT statement_timestamp() < now() FROM items LIMIT 1);",
        "SELECT 1 / (3 - id) INTO quotient FROM items ORDER BY id;",
    ],
)
def test_block_succeeds_as_in_postgres(database, body):
    connection = database.open_connection()
    connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
    connection.execute("SELECT create_distributed_table('items', 'id')")
    connection.execute("INSERT INTO items SELECT generate_series(1, 3000)")
    statement = f"DO $$ DECLARE quotient int; BEGIN {body} END $$"
    check_equal(connection.execute(statement).statusmessage, "DO")

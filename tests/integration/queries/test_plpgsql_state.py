"""PL/pgSQL beside the DDL of other sessions and the settings of its own."""

import pytest

from harness.promises import check_equal
from harness.statements import get_sqlstate


def test_unimplemented_settings_are_rejected(database):
    connection = database.open_connection()
    connection.execute("SET plpgsql.check_asserts = on")
    for setting in (
        "check_asserts = off", "extra_errors = too_many_rows", "variable_conflict = use_column"
    ):
        check_equal(get_sqlstate(connection, f"SET plpgsql.{setting}"), "0A000")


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


@pytest.mark.parametrize(
    "body",
    [
        "PREPARE echo(int) AS SELECT $1;",
        "SELECT 1 / (3 - id) INTO quotient FROM items ORDER BY id;",
        "SELECT 6 / (3 - id) INTO quotient FROM items WHERE id > 1 ORDER BY id;"
        " ASSERT quotient = 6;",
        pytest.param(
            "FOR quotient IN SELECT 1 / (300 - id) FROM items ORDER BY id LOOP EXIT; END LOOP;",
            marks=pytest.mark.xfail(strict=True, reason="docs/reference/do-blocks.md lists it"),
        ),
        pytest.param(
            "SELECT 1 / (300 - a.id) INTO quotient FROM items a JOIN items b USING (id)"
            " ORDER BY id;",
            marks=pytest.mark.xfail(strict=True, reason="docs/reference/do-blocks.md lists it"),
        ),
    ],
)
def test_block_succeeds_as_in_postgres(database, body):
    connection = database.open_connection()
    connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
    connection.execute("SELECT create_distributed_table('items', 'id')")
    connection.execute("INSERT INTO items SELECT generate_series(1, 3000)")
    statement = f"DO $$ DECLARE quotient int; BEGIN {body} END $$"
    check_equal(connection.execute(statement).statusmessage, "DO")

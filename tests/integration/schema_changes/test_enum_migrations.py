"""The names of enum types, and statements that are prepared before an enum changes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal

SCHEMA = """
    CREATE SCHEMA shop;
    CREATE TYPE shop.status AS ENUM ('paid', 'settled');
    CREATE TABLE payments (status shop.status)"""
CHANGE_LABELS = """
    ALTER TYPE {0} RENAME VALUE 'paid' TO 'authorized';
    ALTER TYPE {0} RENAME VALUE 'settled' TO 'paid';
    ALTER TYPE {0} ADD VALUE 'refunded'"""
PREPARE_STATEMENTS = """
    PREPARE insert_payment AS INSERT INTO payments VALUES ($1) RETURNING status::text;
    PREPARE get_first (shop.status[]) AS SELECT $1[1]::text"""


def execute_prepared(connection, name, parameter):
    """Returns the only value of the result, or the error message."""
    result = connection.pgconn.exec_prepared(name, [parameter])
    return result.error_message or result.get_value(0, 0)


@pytest.mark.parametrize("rename_statement, new_name", [
    ("SELECT", "shop.status"),
    ("ALTER TYPE shop.status RENAME TO state", "shop.state"),
    ("ALTER TYPE shop.status SET SCHEMA public", "public.status"),
    ("ALTER SCHEMA shop RENAME TO store", "store.status"),
])
def test_prepared_enum_parameter_keeps_old_labels(database, rename_statement, new_name):
    """DDL-7, SQL-5: a prepared statement stores the label that the client sends."""
    connection = database.open_connection()
    connection.execute(SCHEMA)
    connection.execute(PREPARE_STATEMENTS)
    migration = database.open_connection()
    migration.execute(rename_statement)
    migration.execute(CHANGE_LABELS.format(new_name))
    check_equal(execute_prepared(connection, b"insert_payment", b"paid"), b"paid")
    check_equal(execute_prepared(connection, b"insert_payment", b"refunded"), b"refunded")
    check_equal(execute_prepared(connection, b"get_first", b"{refunded}"), b"refunded")


def test_prepared_enum_parameter_waits_for_migration(database):
    """DDL-7: a statement that has waited for a change of its enum uses the new labels."""
    connection, migration = database.open_connection(), database.open_connection()
    connection.execute(SCHEMA)
    connection.execute(PREPARE_STATEMENTS)
    query = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
    migration.execute("ALTER TABLE payments ADD note text")
    with ThreadPoolExecutor() as executor, migration.transaction():
        migration.execute("LOCK payments; ALTER TYPE shop.status RENAME TO state")
        migration.execute(CHANGE_LABELS.format("shop.state"))
        insert = executor.submit(execute_prepared, connection, b"insert_payment", b"paid")
        wait_until(lambda: migration.execute(query).fetchone()[0], timeout_seconds=20)
    check_equal(insert.result(), b"paid")


def test_alter_type_refuses_qualified_enum(check_sql_case):
    """PRO-4: ALTER COLUMN TYPE accepts the qualified names that TypeORM and Drizzle write."""
    check_sql_case()


def test_enum_array_has_no_underscore_name(check_sql_case):
    """PRO-4, SQL-9: the `udt_name` of an enum array column names its type."""
    check_sql_case()


def test_pg_typeof_omits_enum_schema(check_sql_case):
    """SQL-4: pg_typeof qualifies an enum that the search path does not find."""
    check_sql_case()


def test_pg_typeof_of_enum_fails_in_upsert(database):
    """SQL-1: ON CONFLICT DO UPDATE can call pg_typeof with an enum."""
    output = database.run_script("""
        CREATE TYPE f AS ENUM ('x'); CREATE TABLE t (id int PRIMARY KEY, f f, s text);
        INSERT INTO t VALUES (1, 'x');
        INSERT INTO t VALUES (1, 'x') ON CONFLICT (id) DO UPDATE SET s = pg_typeof(excluded.f)
        RETURNING s""", check=False)
    check_equal(output, "f")

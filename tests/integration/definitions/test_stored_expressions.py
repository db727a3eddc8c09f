"""Stored expressions and views keep their meaning when DDL changes what they use."""

import pytest

from harness.promises import check_equal
from harness.statements import get_sqlstate, run_statement


def test_trigger_condition_reads_wrong_column(check_sql_case):
    """TRG-1, DDL-6: WHEN reads the same columns after ADD COLUMN."""
    check_sql_case()


def test_whole_row_condition_keeps_old_columns(check_sql_case):
    """TRG-1, DDL-6: a whole row in WHEN has the current columns."""
    check_sql_case()


def test_trigger_condition_follows_columns(check_sql_case):
    """TRG-1, DDL-6: WHEN keeps its fields, overloads and sequences."""
    check_sql_case()


def test_dropped_enum_column_breaks_expressions(check_sql_case):
    """TYPE-1, DDL-6: a bound form does not need the type of a dropped column."""
    check_sql_case()


def test_function_view_changes_after_add_column(check_sql_case):
    """DDL-6, TYPE-2: a view sees the fields that a function's result had at its creation."""
    check_sql_case()


def test_subdomain_loses_default_function(check_sql_case):
    """TYPE-1, BAK-1: a domain inherits a default with its functions."""
    check_sql_case()


def test_temporary_distribution_type_is_removed(check_sql_case):
    """BAK-3: a distribution column does not keep a temporary schema from being removed."""
    check_sql_case()


def test_type_change_ignores_readers(database):
    """TYPE-2, DDL-3: a change of a composite type waits for the readers of its tables."""
    reader, migration = database.open_session(0), database.open_session(1)
    reader.run_query(
        """
        CREATE TYPE address AS (city text);
        CREATE TABLE orders AS SELECT id, '(Hue)'::address FROM generate_series(1, 10) id"""
    )
    reader.run_query("BEGIN; DECLARE ids CURSOR FOR SELECT id FROM orders ORDER BY id")
    reader.run_query("FETCH 9 FROM ids")
    future = migration.start_blocked_query("ALTER TYPE address ADD ATTRIBUTE country text")
    check_equal(reader.try_query("FETCH ALL FROM ids"), [(10,)])
    reader.run_query("COMMIT")
    check_equal(future.result(), "ALTER TYPE")


def test_like_uses_old_type_name(database):
    """DDL-3: CREATE TABLE ... LIKE succeeds after it has waited for the rename of a type."""
    migration, copier = database.open_session(0), database.open_session(1)
    migration.run_query("CREATE TYPE status AS ENUM ('new'); CREATE TABLE orders (status status)")
    migration.run_query("BEGIN; ALTER TYPE status RENAME TO order_status")
    future = copier.start_blocked_query("CREATE TABLE staged_orders (LIKE orders)")
    migration.run_query("COMMIT")
    check_equal(future.result(), "CREATE TABLE")


def test_cached_plan_ignores_transition_table(check_sql_case):
    """TRG-3: a transition table hides a table, also after another trigger has read that table."""
    check_sql_case()


def test_view_trigger_keeps_references(check_sql_case):
    """TRG-1, DDL-6: replacing a view keeps what its WHEN uses, and CASCADE keeps the view."""
    check_sql_case()


def test_domain_function_names_composite_type(check_sql_case):
    """TYPE-1: a domain's copy of a function does not contain the domain."""
    check_sql_case()


def test_replaced_function_breaks_domain(database):
    """BAK-2: a domain's function cannot gain a default that a restore would refuse."""
    connection = database.open_connection()
    definition = "FUNCTION is_valid(value int, bound int DEFAULT {}) RETURNS bool RETURN true"
    connection.execute(f"""
        CREATE TYPE pair AS (a int, b int); CREATE {definition.format(1)};
        CREATE DOMAIN code AS int CHECK (is_valid(VALUE))""")
    replacement = "CREATE OR REPLACE " + definition.format("(ROW(1, 2)::pair).a")
    check_equal(get_sqlstate(connection, replacement), "0A000")


OVERLOADS = """
    CREATE FUNCTION halve(numeric) RETURNS numeric IMMUTABLE RETURN $1 / 2;
    {};
    CREATE FUNCTION halve(int) RETURNS numeric IMMUTABLE RETURN $1 / 2"""


def test_ddl_keeps_called_overload(check_sql_case):
    """DDL-6: VALIDATE, LIKE and a type change keep an expression's function beside a later one."""
    check_sql_case()


@pytest.mark.parametrize("result, index, sqlstate", [
    ("int STABLE RETURN extract(day FROM $1)", "(get_day(created_at))", "42P17"),
    ("int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'", "(get_day(created_at))", "42P17"),
    ("int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
     "(id) WHERE get_day(created_at) > 0", "42P17"),
    ("json IMMUTABLE RETURN '1'::json", "(get_day(created_at))", "42704")])
def test_type_change_refuses_unindexable_overload(database, result, index, sqlstate):
    """The overload for the new type must pass the checks of CREATE INDEX."""
    connection = database.open_connection()
    connection.execute(f"""
        CREATE FUNCTION get_day(timestamp) RETURNS int IMMUTABLE RETURN extract(day FROM $1);
        CREATE FUNCTION get_day(timestamptz) RETURNS {result};
        CREATE TABLE events (id int, created_at timestamp); CREATE INDEX ON events {index}""")
    statement = "ALTER TABLE events ALTER created_at TYPE timestamptz"
    check_equal(get_sqlstate(connection, statement), sqlstate)


def test_other_expression_adds_overload(database):
    """DDL-6: a domain or view keeps its function when another expression has a later one."""
    connection = database.open_connection()
    connection.execute(OVERLOADS.format("""
        CREATE DOMAIN odd AS int DEFAULT halve(5) * 2 CHECK (halve(VALUE) % 1 = 0.5);
        CREATE VIEW halves AS SELECT halve(5)::float8"""))
    connection.execute("""
        ALTER DOMAIN odd ADD CHECK (halve(VALUE) > 0);
        CREATE TABLE counts (value odd);
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip AFTER INSERT ON halves WHEN (halve(1) > 0) EXECUTE FUNCTION skip()""")
    check_equal(run_statement(connection, "TABLE halves"), [(2.5,)])
    check_equal(run_statement(connection, "INSERT INTO counts DEFAULT VALUES RETURNING *"), [(5,)])


def test_rename_creates_overload(database):
    """DDL-6: a rename does not move a call to another function of the same definition."""
    connection = database.open_connection()
    connection.execute("""
        CREATE FUNCTION halve(numeric) RETURNS numeric RETURN $1 / 2;
        CREATE FUNCTION negate(int) RETURNS int RETURN -$1;
        CREATE VIEW results AS SELECT halve(5)::float8, negate(5)""")
    check_equal(get_sqlstate(connection, "ALTER FUNCTION negate RENAME TO halve"), "0A000")
    check_equal(run_statement(connection, "TABLE results"), [(2.5, -5)])

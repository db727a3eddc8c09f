"""A body of BEGIN ATOMIC or RETURN is bound at its creation, and printed from its syntax tree."""

from pathlib import Path

import pytest

from harness.postgres_server import run_postgres_server
from harness.programs import run_program, run_psql
from harness.promises import check_equal, known_bug
from harness.statements import fetch_value, get_sqlstate

FORMS = (Path(__file__).parent / "sql" / "body_forms.sql").read_text()
# Each new name could capture a name in a body.
MIGRATION = """
    ALTER TABLE items ADD extra int, ADD flag bool, ADD note text;
    ALTER TABLE notes ADD extra int DEFAULT 8, ADD level int;
    CREATE OR REPLACE VIEW open_items AS SELECT id, name, extra, note FROM items WHERE is_open;
    ALTER TYPE level RENAME VALUE 'low' TO 'minimal';
    CREATE FUNCTION enlarge(value int, factor int DEFAULT 0) RETURNS int RETURN 0;
    CREATE FUNCTION count_values(VARIADIC numbers int[]) RETURNS int RETURN 0;"""
CALLS = r"""
    SET datestyle = 'ISO, DMY';
    SELECT 'BEGIN', format('SELECT %L, f::text FROM %1$s(1) f ORDER BY 2', proname), 'ROLLBACK'
    FROM pg_proc WHERE proname LIKE 'form\_%' ORDER BY proname \gexec"""


@pytest.fixture
def postgres_environment():
    with run_postgres_server() as server:
        yield server.get_environment()


def dump_database(database):
    return run_program("pg_dump", "--no-owner", environment=database.get_tool_environment()).stdout


def test_unquoted_body_is_bound_again(check_sql_case):
    """PROC-1, DDL-6: names and literals keep the meaning that they had at CREATE."""
    check_sql_case()


def test_dump_loses_unquoted_upsert(check_sql_case):
    """PROC-5: ON CONFLICT needs its index only when the body runs."""
    check_sql_case()


def test_body_forms_survive_migration_and_dump(database, postgres_environment):
    """PROC-1, PROC-5, BAK-6: each form of statement has PostgreSQL's result."""
    for script in (FORMS, MIGRATION):
        run_psql(script, postgres_environment)
        database.run_script(script)
        expected = run_psql(CALLS, postgres_environment).splitlines()
        check_equal(database.run_script(CALLS, check=False).splitlines(), expected)
    dump = dump_database(database)
    target = database.create_database()
    target.run_script(dump)
    check_equal(target.run_script(CALLS).splitlines(), expected)
    run_psql("DROP SCHEMA public CASCADE; CREATE SCHEMA public", postgres_environment)
    run_psql(dump, postgres_environment)
    check_equal(run_psql(CALLS, postgres_environment).splitlines(), expected)


def test_function_body_runs_as_sql_in_dump(database):
    """SEC-4, BAK-6: psql divides a dump into statements as the server does."""
    connection = database.open_connection()
    connection.execute(
        "CREATE FUNCTION fail() RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE ''x''; END'")
    for name, body in enumerate([
        "BEGIN ATOMIC SELECT 1 AS end; SELECT fail()::text; END",
        "BEGIN ATOMIC SELECT 1 AS begin; SELECT 'a'; END",
        "BEGIN ATOMIC SELECT E'a'\n'\\'; END; SELECT public.fail(); SELECT \\''; END",
        "RETURN E'a'\n'\\'; SELECT public.fail(); --'",
    ]):
        connection.execute(f"CREATE FUNCTION f{name}() RETURNS text {body}")
    connection.execute("CREATE TABLE calls AS SELECT f1(), f2(), f3()")
    target = database.create_database()
    output = run_psql(dump_database(database), target.get_tool_environment(), check=False)
    check_equal([line for line in output.splitlines() if "ERROR" in line], [])
    check_equal(target.run_script("SELECT f1(), f2(), f3()"), target.run_script("TABLE calls"))


def test_dumped_routines_keep_extensions(database, postgres_environment):
    """BAK-6, PROC-5: signatures and bodies name the schemas of citext and pgcrypto."""
    database.run_script(
        """
        CREATE EXTENSION citext;
        CREATE EXTENSION pgcrypto;
        CREATE TABLE accounts AS SELECT 'Ann@Example.com'::citext AS email;
        CREATE FUNCTION find_accounts(address citext) RETURNS citext[]
            RETURN (SELECT array_agg(email) FROM accounts WHERE email = address);
        CREATE FUNCTION hash_token(token text) RETURNS bytea RETURN digest(token, 'sha256');"""
    )
    query = "SELECT find_accounts('ann@example.com'), hash_token('a')"
    print(run_psql(dump_database(database), postgres_environment, check=False))
    check_equal(run_psql(query, postgres_environment, check=False), database.run_script(query))


def test_function_rename_keeps_implicit_names(check_sql_case):
    check_sql_case()


def test_schema_rename_moves_overloads(check_sql_case):
    check_sql_case()


def test_body_dependencies(check_sql_case):
    """PROC-1, DDL-6: DDL on what a body uses is refused or followed as in PostgreSQL."""
    check_sql_case()


def test_composite_parameter_hides_table_of_body(check_sql_case):
    """PROC-1: in LANGUAGE sql, a column takes precedence over a parameter's field."""
    check_sql_case()


def test_domain_check_function_loses_body(check_sql_case):
    """TYPE-1: DDL refuses a check that the writes of the domain could not evaluate."""
    check_sql_case()


@known_bug
def test_printed_body_locks_table_beside_hidden_column(database):
    """BAK-2: the printed body of a function can lock the rows that the original locks."""
    with database.open_connection() as connection:
        connection.execute("""
            CREATE TABLE items (id int, amount int);
            CREATE FUNCTION lock_items() RETURNS TABLE (id int, first int, second int) BEGIN ATOMIC
                SELECT pairs.* FROM items locked, (items JOIN items other USING (id)) pairs
                    WHERE locked.id = pairs.id FOR UPDATE OF locked;
            END;
            ALTER TABLE items ADD added int""")
        query = "SELECT pg_get_functiondef('lock_items'::regproc)"
        printed_call = fetch_value(connection, query) + "; SELECT lock_items()"
        check_equal(get_sqlstate(connection, printed_call), "00000")

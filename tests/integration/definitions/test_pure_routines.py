"""Stored functions that workers interpret; see journal/pure-routines.md.

tests/sql/cases/pure_routines.sql compares their results with PostgreSQL's.
"""

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.postgres_server import POSTGRES_BINARY_DIRECTORY
from harness.programs import run_program
from harness.statements import fetch_value, get_sqlstate, receive_sqlstate, send_statement

HELPER = """CREATE OR REPLACE FUNCTION weigh_bit(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS $$ BEGIN LOOP RETURN value * {}; END LOOP; END $$"""
SCHEMA = HELPER.format(1) + """;
    CREATE FUNCTION count_bits(mask int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
    DECLARE
        bit_count int := 0;
    BEGIN
        WHILE mask <> 0 LOOP
            -- It never ends for -1.
            bit_count := (bit_count + weigh_bit(mask & 1)) % 1000;
            mask := mask >> 1;
        END LOOP;
        RETURN bit_count;
    END $$;
    CREATE TABLE seats (id int PRIMARY KEY, mask int);
    SELECT create_distributed_table('seats', 'id');
    INSERT INTO seats VALUES (1, 1), (2, 3), (3, 7)"""
USES = {
    "check": "ALTER TABLE seats ADD CHECK (count_bits(mask) < 20)",
    "generated_column":
        "ALTER TABLE seats ADD sold int GENERATED ALWAYS AS (count_bits(mask)) STORED",
    "local_index": "CREATE INDEX ON seats (count_bits(mask))",
    "global_index": "CREATE UNIQUE INDEX ON seats (count_bits(mask))",
    "index_predicate": "CREATE INDEX ON seats (id) WHERE count_bits(mask) > 1",
}
LOOKUP = "SELECT array_agg(id) FROM seats WHERE count_bits(mask) = {}"


@pytest.fixture
def connection(database):
    connection = database.open_connection()
    connection.execute(SCHEMA)
    return connection


def run_until_timeout(connection, statement):
    connection.execute("SET statement_timeout = '100ms'")
    sqlstate = get_sqlstate(connection, statement)
    wait_until(lambda: get_sqlstate(connection, "RESET statement_timeout") == "00000")
    return sqlstate


@pytest.mark.parametrize("use", USES)
def test_timeout_ends_endless_loop(connection, detached_computations, use):
    connection.execute("INSERT INTO seats VALUES (4, -1)")
    assert run_until_timeout(connection, USES[use]) == "57014"
    connection.execute("DELETE FROM seats WHERE id = 4")
    connection.execute(USES[use])
    for statement in [
        "INSERT INTO seats VALUES (4, -1)", "INSERT INTO seats SELECT id + 3, -mask FROM seats",
        "UPDATE seats SET mask = mask - 2 WHERE id = 1",
        "UPDATE seats SET id = 9, mask = -1 WHERE id = 1",
        "INSERT INTO seats VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET mask = -1",
        "INSERT INTO seats VALUES (4, -1) ON CONFLICT DO NOTHING",
        "MERGE INTO seats USING (SELECT) s ON id = 1 WHEN MATCHED THEN UPDATE SET mask = -1",
    ]:
        assert run_until_timeout(connection, statement) == "57014", statement
    connection.execute("UPDATE seats SET mask = mask * 2")
    assert fetch_value(connection, "SELECT array_agg(mask ORDER BY id) FROM seats") == [2, 6, 14]


def test_index_serves_lookups_and_follows_its_callee(database, connection):
    connection.execute(USES["global_index"])
    connection.execute("INSERT INTO seats VALUES (4, 15)")
    plan = "\n".join(line for line, in connection.execute("EXPLAIN " + LOOKUP.format(2)))
    assert "seats_count_bits_idx" in plan
    assert fetch_value(connection, LOOKUP.format(2)) == [2]
    assert get_sqlstate(connection, HELPER.format(0)) == "23505"
    database.open_connection(1).execute(HELPER.format(2))
    assert fetch_value(connection, LOOKUP.format(2)) == [1]
    assert get_sqlstate(connection, "INSERT INTO seats VALUES (5, 5)") == "23505"


def test_callee_stays_pure_and_reachable(connection):
    connection.execute(USES["check"])
    connection.execute(USES["local_index"])
    for statement, sqlstate in [
        ("DROP FUNCTION weigh_bit", "2BP01"),
        ("ALTER FUNCTION weigh_bit RENAME TO scale_bit", "0A000"),
        (HELPER.format("(SELECT count(*) FROM seats)"), "0A000"),
        (HELPER.format("random()"), "0A000"),
        ("ALTER FUNCTION count_bits RENAME TO count_seats", "00000"),
        ("ALTER SCHEMA public RENAME TO theater", "00000"),
        ("INSERT INTO theater.seats VALUES (4, 2147483647)", "23514"),
        ("DROP FUNCTION theater.weigh_bit CASCADE", "00000"),
        ("INSERT INTO theater.seats VALUES (4, 2147483647)", "00000"),
    ]:
        assert get_sqlstate(connection, statement) == sqlstate, statement


def test_dropped_type_of_body_takes_its_checks(connection):
    connection.execute("""
        CREATE TYPE tier AS ENUM ('1', '3', '7');
        CREATE FUNCTION is_tier(value int) RETURNS boolean LANGUAGE plpgsql
            AS 'DECLARE label tier := value; BEGIN RETURN true; END';
        CREATE DOMAIN tier_number AS int CHECK (is_tier(VALUE));
        ALTER TABLE seats ADD CHECK (is_tier(mask)), ADD number tier_number""")
    for statement, sqlstate in [
        ("INSERT INTO seats VALUES (4, 2, 1)", "22P02"),
        ("ALTER TYPE tier ADD VALUE '2'", "00000"), ("INSERT INTO seats VALUES (4, 2, 2)", "00000"),
        ("INSERT INTO seats VALUES (5, 2, 4)", "22P02"), ("DROP TYPE tier", "2BP01"),
        ("DROP TYPE tier CASCADE", "00000"), ("INSERT INTO seats VALUES (5, 4, 4)", "00000"),
    ]:
        assert get_sqlstate(connection, statement) == sqlstate, statement


def test_replacement_waits_for_new_user_of_callee(database, connection):
    replacer, monitor = database.open_connection(1), database.open_connection()
    connection.execute("BEGIN; " + USES["global_index"])
    send_statement(replacer, HELPER.format(2))
    wait_until(
        lambda: fetch_value(monitor, f"SELECT pg_blocking_pids({replacer.info.backend_pid})"))
    connection.execute("COMMIT")
    assert receive_sqlstate(replacer) == "00000"
    assert fetch_value(connection, LOOKUP.format(2)) == [1]


@pytest.mark.parametrize("statement", [
    "PERFORM FROM seats", "PERFORM FROM pg_class", "DELETE FROM seats", "EXECUTE 'SELECT 1'",
    "PERFORM current_setting('role')", "PERFORM current_user", "PERFORM nextval('ids')",
    "PERFORM read_seats()", "DECLARE copy seats%ROWTYPE; BEGIN END",
    "DECLARE rows CURSOR FOR SELECT 1; BEGIN OPEN rows; END", "PERFORM now()::date",
    "PERFORM 'seats'::regclass::oid", "PERFORM value::regrole", "PERFORM 'seats'::regtype",
    "PERFORM to_tsvector('seats')", "PERFORM 'seat' % 'seats'::text",
    "DECLARE day date := to_timestamp(value); BEGIN END",
    "DECLARE item record; BEGIN SELECT 1 AS id INTO item;"
    " PERFORM FROM seats WHERE id = item.id; END",
])
def test_index_refuses_function_that_needs_a_session(connection, statement):
    connection.execute(f"""CREATE SEQUENCE ids;
        CREATE FUNCTION read_seats() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM seats';
        CREATE FUNCTION inspect(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
            IF value < 0 THEN {statement}; END IF; RETURN value; END $$""")
    assert get_sqlstate(connection, "CREATE INDEX ON seats (inspect(mask))") == "0A000"


def test_index_refuses_inlined_function_that_reads_search_settings(connection):
    """A session with another default_text_search_config would not find the old entry of a row."""
    function = """CREATE OR REPLACE FUNCTION split_words(value text) RETURNS tsvector
        LANGUAGE sql IMMUTABLE AS $$ SELECT to_tsvector({}) $$"""
    index = "CREATE INDEX ON seats USING gin (split_words(mask::text))"
    connection.execute(function.format("value"))
    assert get_sqlstate(connection, index) == "0A000"
    connection.execute(function.format("'english', value"))
    connection.execute(index)
    assert get_sqlstate(connection, function.format("value")) == "0A000"


def test_index_keys_ignore_extra_float_digits(connection):
    connection.execute("""
        CREATE TABLE weights (id int PRIMARY KEY, weight float8);
        CREATE UNIQUE INDEX ON weights ((weight::text));
        CREATE INDEX ON weights USING gin ((ARRAY[weight::text]));
        INSERT INTO weights VALUES (1, 0.1::float8 + 0.2)""")
    connection.execute("SET extra_float_digits = 0")
    connection.execute("UPDATE weights SET weight = weight * 2")
    connection.execute("RESET extra_float_digits")
    connection.execute("INSERT INTO weights VALUES (2, 0.1::float8 + 0.2)")
    connection.execute("SELECT tessera_check_indexes('weights')")


def test_raised_error_has_its_fields_but_no_sqlstate_of_a_node(connection):
    connection.execute("""
        CREATE FUNCTION reject(code text) RETURNS boolean LANGUAGE plpgsql STRICT AS $$
            BEGIN RAISE 'refused' USING ERRCODE = code, HINT = 'ask'; END $$;
        ALTER TABLE seats ADD code text CHECK (reject(code))""")
    for code, expected_sqlstate in [("22023", "22023"), ("23505", "23505"), ("40P01", "P0001"),
                                    ("08007", "P0001"), ("TS002", "P0001")]:
        with pytest.raises(psycopg.Error) as error:
            connection.execute(f"UPDATE seats SET code = '{code}' WHERE id = 1")
        report = error.value.diag
        assert (report.sqlstate, report.message_primary, report.message_hint) == (
            expected_sqlstate, "refused", "ask")


@pytest.mark.parametrize("growth", [
    "document := document || document",
    "value := value + 1; parts[value - 1] := document || value"])
def test_memory_limit_ends_growing_variable(start_cluster, detached_computations, growth):
    cluster = start_cluster(workers=1, replicas=1, coordinators=1, memory_mib=256)
    connection = cluster.open_connection()
    connection.execute(f"""
        CREATE FUNCTION grow(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
        DECLARE
            document text := repeat('x', 10000);
            parts text[] := '{{}}';
        BEGIN
            WHILE value > 0 LOOP {growth}; END LOOP;
            RETURN 0;
        EXCEPTION WHEN out_of_memory THEN RETURN 1;
        END $$;
        CREATE TABLE items (value int); CREATE INDEX ON items (grow(value))""")
    assert get_sqlstate(connection, "INSERT INTO items VALUES (1)") == "53200"
    connection.execute("INSERT INTO items VALUES (0)")


@pytest.mark.parametrize("tool", ["backup", "pg_dump"])
def test_restored_table_keeps_its_functions(start_cluster, tmp_path, tool):
    source, target = start_cluster(), start_cluster()
    domain = "CREATE DOMAIN seat_mask AS int CHECK (count_bits(VALUE) < 3)"
    source.open_connection().execute("; ".join([SCHEMA, *USES.values(), domain]))
    if tool == "backup":
        source.run_tool("backup", tmp_path / "backup")
        target.run_tool("restore", tmp_path / "backup")
    else:
        dump = run_program(POSTGRES_BINARY_DIRECTORY / "pg_dump",
                           environment=source.get_tool_environment())
        target.run_script(dump.stdout)
    connection = target.open_connection()
    assert fetch_value(connection, "INSERT INTO seats VALUES (4, 15) RETURNING sold") == 4
    assert get_sqlstate(connection, "INSERT INTO seats VALUES (5, 5)") == "23505"
    assert get_sqlstate(connection, "INSERT INTO seats VALUES (5, 2147483647)") == "23514"
    assert get_sqlstate(connection, "SELECT 7::seat_mask") == "23514"
    connection.execute(HELPER.format(2))
    assert fetch_value(connection, LOOKUP.format(2)) == [1]
    target.run_tool("check")

"""MEM-1: what a session accumulates spills or gives an error, and is released afterwards."""

import re
import timeit
from pathlib import Path

import pytest

from harness.promises import check_equal, check_promise, known_bug
from harness.statements import fetch_value, get_sqlstate
from harness.wire_client import SYNC, encode_bind, encode_execute, encode_parse, encode_statement

MEMORY_MIB = 256
WIDE_QUERY = "SELECT * INTO item FROM measurements; "


def make_loop(declarations, iteration_count, body):
    return (f"DO $loop$DECLARE {declarations} BEGIN"
            f" FOR number IN 1..{iteration_count} LOOP {body} END LOOP; END$loop$")


# Each needs two or three times the coordinator's share of 100 MiB.
HOARDING_STATEMENTS = {
    "cursors": make_loop(
        "handle refcursor; document text;", 1200,
        "handle := NULL; document := repeat('x', 200000) || number;"
        " OPEN handle FOR SELECT length(document) FROM generate_series(1, 2);"),
    "sorting_cursors": make_loop(
        "handle refcursor;", 1200,
        "handle := NULL;"
        " OPEN handle FOR SELECT repeat('x', 200) || generate_series(1, 900) ORDER BY 1;"),
    "dynamic_parameters": "SELECT pass_document(1)",
    "prepared_statements": make_loop(
        "", 1500, "EXECUTE format('PREPARE query_%s AS TABLE measurements', number);"),
    "plans_of_block": f"DO $$DECLARE item record; BEGIN {WIDE_QUERY * 800} END$$",
    "record_types": make_loop(
        "item record;", 800,
        "EXECUTE format('SELECT *, 1 AS name_%s FROM measurements', number) INTO item;"),
    "handled_errors": "SELECT retry_import(1)",
    "raise_arguments": "DO $$DECLARE document text := repeat('x', 5000000); BEGIN"
                       f" RAISE '{'% ' * 40}' {', document' * 40}; END$$",
}


@pytest.fixture
def cluster(start_cluster):
    # The memory of a closed session returns only later, so the tests share no cluster.
    cluster = start_cluster(
        workers=1, replicas=1, coordinators=1, threads=1, cache_mib=None, memory_mib=MEMORY_MIB)
    with cluster.open_connection() as connection:
        connection.execute(f"""
            CREATE TABLE measurements ({', '.join(f'value_{index} int' for index in range(1000))});
            CREATE FUNCTION pass_document(depth int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
              IF depth < 40 THEN
                EXECUTE 'SELECT pass_document($1), length($2)'
                  USING depth + 1, repeat('x', 5000000) || depth;
              END IF;
              RETURN depth;
            END$$;
            CREATE FUNCTION retry_import(attempt int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
              RAISE 'invalid document' USING DETAIL = repeat('x', 5000000);
            EXCEPTION WHEN raise_exception THEN
              IF attempt = 40 THEN RETURN attempt; END IF;
              RETURN retry_import(attempt + 1);
            END$$""")
    return cluster


def check_coordinator_peak(cluster):
    status = Path(f"/proc/{cluster.get_pids()['coordinator-1']}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10
    check_promise(peak_mib < 1.5 * MEMORY_MIB, f"the coordinator reached {peak_mib} MiB")


def test_accumulated_objects_are_charged(cluster):
    connection = cluster.open_connection()
    for name, statement in HOARDING_STATEMENTS.items():
        check_equal((name, get_sqlstate(connection, statement)), (name, "53200"))
        connection.execute("DEALLOCATE ALL")
        # It needs the memory that the failed statement had.
        assert fetch_value(connection, "SELECT retry_import(35)") == 40


def test_named_portals_are_charged(cluster):
    connection = cluster.open_wire_connection()
    connection.run_query("BEGIN")
    document = "x" * 200_000
    binds = [encode_bind([document], portal=f"portal_{index}") for index in range(600)]
    messages = connection.exchange_messages(encode_parse("SHOW work_mem", "", [25]), *binds, SYNC)
    check_equal([value[0] for message_type, value in messages if message_type == "E"], ["53200"])


def test_completed_portals_of_separate_statements_exhaust_memory(cluster):
    connection = cluster.open_wire_connection()
    connection.run_query("BEGIN")
    queries = [encode_statement("SELECT 1", portal=f"portal_{index}") for index in range(600)]
    messages = connection.exchange_messages(*queries, SYNC)
    check_equal([value[0] for message_type, value in messages if message_type == "E"], [])


@pytest.mark.parametrize("row_limit", [0, 50])
def test_completed_portals_exhaust_memory(cluster, row_limit):
    connection = cluster.open_wire_connection()
    connection.run_query("BEGIN")
    names = [f"portal_{index}" for index in range(600)]
    messages = connection.exchange_messages(
        encode_parse("SELECT 1"), *(encode_bind(portal=name) for name in names),
        *(encode_execute(name, row_limit) for name in names), SYNC)
    check_equal([value[0] for message_type, value in messages if message_type == "E"], [])


def test_suspended_portals_are_charged(cluster):
    connection = cluster.open_wire_connection()
    connection.run_query("BEGIN")
    queries = [encode_bind(portal=f"portal_{index}") + encode_execute(f"portal_{index}", 1)
               for index in range(600)]
    messages = connection.exchange_messages(
        encode_parse("SELECT generate_series(1, 900) ORDER BY 1"), *queries, SYNC)
    check_equal([value[0] for message_type, value in messages if message_type == "E"], ["53200"])


def make_type_loop():
    """Returns a block that creates large enums, and rolls each of them back."""
    labels = ", ".join(f"'{index:060}'" for index in range(1500))
    return make_loop("", 300, f"""
        BEGIN CREATE TYPE status AS ENUM ({labels}); RAISE 'undo';
        EXCEPTION WHEN raise_exception THEN NULL; END;""")


def test_type_versions_have_a_limit(cluster):
    cluster.create_role("client")
    cluster.run_script("GRANT CREATE ON SCHEMA public TO client")
    connection = cluster.open_role_connection("client")
    check_equal(get_sqlstate(connection, make_type_loop()), "54000")
    check_coordinator_peak(cluster)
    connection.execute("CREATE TABLE orders (id int); SELECT ROW(1, 2)")


@known_bug
@pytest.mark.exclusive
def test_type_version_limit_outlasts_its_cause(cluster):
    """MEM-1: versions of types that were rolled back do not count toward the limit."""
    cluster.create_role("client")
    cluster.run_script("GRANT CREATE ON SCHEMA public TO client")
    connection = cluster.open_role_connection("client")
    assert get_sqlstate(connection, make_type_loop()) in ("00000", "54000")
    check_equal(get_sqlstate(connection, "CREATE TYPE mood AS ENUM ('calm')"), "00000")


def test_array_is_charged_before_its_expansion(cluster):
    block = """DO $$DECLARE flags bool[] := array_fill(NULL::bool, ARRAY[20000000]);
               BEGIN flags[2] := true; END$$"""
    check_equal(get_sqlstate(cluster.open_connection(), block), "53200")
    check_coordinator_peak(cluster)


def test_routine_cache_counts_plans(cluster):
    connection = cluster.open_connection()
    for index in range(30):
        connection.execute(f"CREATE FUNCTION run_report_{index}() RETURNS void LANGUAGE plpgsql"
                           f" AS 'DECLARE item record; BEGIN {WIDE_QUERY * 40} END'")
    for index in range(30):
        connection.execute(f"SELECT run_report_{index}()")
    check_coordinator_peak(cluster)


def test_rows_of_deferred_trigger_spill(cluster):
    connection = cluster.open_connection()
    connection.execute("""
        CREATE TABLE documents (id int PRIMARY KEY, body text);
        CREATE SEQUENCE valid_count;
        CREATE FUNCTION validate_document() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          IF NEW.body = repeat('x', 100000) || NEW.id THEN PERFORM nextval('valid_count'); END IF;
          RETURN NULL;
        END$$;
        CREATE CONSTRAINT TRIGGER validate_document AFTER INSERT ON documents INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION validate_document()""")
    connection.execute(make_loop(
        "", 1500, "INSERT INTO documents VALUES (number, repeat('x', 100000) || number);"))
    assert fetch_value(connection, "SELECT currval('valid_count')") == 1500
    check_coordinator_peak(cluster)


def test_small_definitions_have_a_total_limit(cluster):
    cluster.create_role("client")
    connection = cluster.open_role_connection("client")
    check_equal(get_sqlstate(connection, make_loop("", 600, """
        EXECUTE format('CREATE FUNCTION pg_temp.get_value_%s() RETURNS int LANGUAGE sql AS %L',
                       number, 'SELECT 1 --' || repeat('x', 60000));""")), "54000")
    connection.execute("CREATE TEMPORARY TABLE staging (id int)")


@pytest.mark.exclusive
def test_open_cursors_take_linear_time(start_cluster):
    """Opening a cursor takes no longer beside 30,000 others."""
    connection = start_cluster(memory_mib=4000, cache_mib=None).open_connection()
    block = make_loop("handle refcursor;", 1000, "handle := NULL; OPEN handle FOR SELECT 1;")
    # Nearly every cursor then writes its row to a temporary file.
    connection.execute("SET work_mem = 64; BEGIN")
    seconds = timeit.repeat(lambda: connection.execute(block), number=1, repeat=40)
    check_promise(min(seconds[-8:]) < 3 * min(seconds[1:5]), f"the blocks took {seconds} s")

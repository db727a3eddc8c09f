"""Stored functions across sessions and failures. See also tests/sql/cases/*function*.sql."""

import itertools
import random
import threading

import pytest

from harness.concurrency import poll_until, start_thread
from harness.promises import check_equal
from harness.statements import fetch_value, get_sqlstate, receive_sqlstate, send_statement

ACCOUNT_COUNT = 16
LEDGER = f"""
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL);
    CREATE TABLE calls (id serial PRIMARY KEY, argument int);
    SELECT create_distributed_table('accounts', 'id');
    SELECT create_distributed_table('calls', 'id');
    INSERT INTO accounts SELECT n, 0 FROM generate_series(1, {ACCOUNT_COUNT}) AS n;
    CREATE FUNCTION record_call(n int) RETURNS int BEGIN ATOMIC
        -- A comment; END
        INSERT INTO calls (argument) VALUES (n); RETURN CASE WHEN n > 0 THEN 1 END;
    END;
    CREATE FUNCTION get_balance(int) RETURNS int STABLE
        RETURN (SELECT balance FROM accounts WHERE id = $1);
    CREATE FUNCTION transfer(n int, source_id int, target_id int) RETURNS void
    LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance - record_call(n) WHERE id = source_id;
        UPDATE accounts SET balance = balance + 1 WHERE id = target_id;
    END $$;"""
AUDITS = (f"SELECT sum(get_balance(n)) FROM generate_series(1, {ACCOUNT_COUNT}) AS n",
          "SELECT count(*) FROM accounts WHERE get_balance(id) <> balance")


def define_function(signature, body, attributes=""):
    return (f"CREATE OR REPLACE FUNCTION {signature} {attributes} LANGUAGE plpgsql"
            f" AS $f$ BEGIN {body} END $f$;")


@pytest.mark.parametrize(
    ("statement", "expected_balance"),
    [
        ("SELECT transfer(1, 1, 2)", 9),
        ("SELECT transfer(1, 2, id) FROM accounts WHERE id = 1 FOR UPDATE", 11),
        ("UPDATE accounts SET balance = balance + record_call(id) WHERE id < 2", 11),
        ("INSERT INTO accounts VALUES (record_call(1), 0)"
         " ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1", 11),
        ("UPDATE accounts SET balance = get_balance(id) + record_call(1) WHERE id = 1", 1),
    ],
)
def test_effect_appears_once_after_lock_wait(database, statement, expected_balance):
    holder, waiter = database.open_connection(0), database.open_connection(1)
    holder.execute(LEDGER)
    holder.execute("BEGIN; UPDATE accounts SET balance = 10 WHERE id = 1")
    send_statement(waiter, statement)
    assert poll_until(lambda: fetch_value(holder, "SELECT bool_or(NOT granted) FROM pg_locks"), 30)
    holder.execute("COMMIT")
    check_equal(receive_sqlstate(waiter), "00000")
    rows = holder.execute("SELECT count(*), get_balance(1) FROM calls").fetchall()
    check_equal(rows, [(1, expected_balance)])


def test_effects_appear_once_beside_failovers(start_cluster):
    cluster = start_cluster(threads=1)
    cluster.run_script(LEDGER)
    numbers, outcomes, is_stopped = itertools.count(1), {}, threading.Event()

    def run_client(index):
        connection, generator = cluster.open_connection(index % 2), random.Random(index)
        while not is_stopped.is_set():
            number = next(numbers)
            source_id, target_id = sorted(generator.sample(range(1, ACCOUNT_COUNT + 1), 2))
            statement = f"SELECT transfer({number}, {source_id}, {target_id})"
            outcomes[number] = get_sqlstate(connection, statement)
            audit = f"SELECT 1 / (({generator.choice(AUDITS)}) = 0)::int"
            assert get_sqlstate(connection, audit) in ("00000", "40001")

    def wait_for_commits():
        expected_count = list(outcomes.values()).count("00000") + 100
        assert poll_until(lambda: list(outcomes.values()).count("00000") >= expected_count, 60)

    clients = [start_thread(run_client, index) for index in range(6)]
    try:
        for name in cluster.list_nodes("worker")[:2]:
            wait_for_commits()
            cluster.kill_nodes(name)
            wait_for_commits()
            cluster.restart_nodes(name)
            assert cluster.wait_for_catch_up()
    finally:
        is_stopped.set()
        for client in clients:
            client.result(60)
    assert set(outcomes.values()) <= {"00000", "40001", "08007"}
    connection = cluster.open_connection()
    recorded = fetch_value(connection, "SELECT array_agg(argument) FROM calls")
    check_equal(len(set(recorded)), len(recorded))
    check_equal({number for number in recorded if outcomes[number] != "08007"},
                {number for number, sqlstate in outcomes.items() if sqlstate == "00000"})
    check_equal(fetch_value(connection, AUDITS[0]), 0)


def test_plans_follow_replacement_on_all_coordinators(database):
    connections = [database.open_connection(index % 2) for index in range(4)]
    connections[0].execute(
        "CREATE FUNCTION get_fee(bigint) RETURNS int RETURN 0;"
        "CREATE VIEW fees AS SELECT get_fee(1); CREATE TABLE orders (fee int DEFAULT get_fee(1))")
    query = "INSERT INTO orders DEFAULT VALUES RETURNING get_fee(fee), fee, (TABLE fees)"
    for statement, expected in [
        ("CREATE OR REPLACE FUNCTION get_fee(bigint) RETURNS int RETURN 1", (1, 1, 1)),
        (define_function("get_fee(bigint) RETURNS int", "RETURN 2;"), (2, 2, 2)),
        ("CREATE FUNCTION get_fee(int) RETURNS int RETURN 3", (3, 2, 2)),
        ("DROP FUNCTION get_fee(int)", (2, 2, 2)),
    ]:
        connections[0].execute(statement)
        for connection in connections:
            check_equal(connection.execute(query, prepare=True).fetchall(), [expected])


def test_calls_need_privileges(database):
    database.create_role("reader")
    owner, reader = database.open_connection(), database.open_role_connection("reader")
    owner.execute(LEDGER + "CREATE FUNCTION get_secret() RETURNS int RETURN 42;"
                  "CREATE VIEW secrets AS SELECT get_secret(); GRANT SELECT ON secrets TO reader;"
                  + define_function("reset_role() RETURNS void", "RESET ROLE;", "SECURITY DEFINER"))
    for change, query, expected in [
        ("", "SELECT get_balance(1)", "42501"),
        ("ALTER FUNCTION get_balance SECURITY DEFINER", "SELECT get_balance(1)", "00000"),
        ("", "SELECT get_balance(1), record_call(1)", "42501"),
        ("", "SELECT reset_role()", "42501"),
        ("", "TABLE accounts", "42501"),
        ("", "PREPARE inlined AS SELECT get_secret(); EXECUTE inlined; TABLE secrets", "00000"),
        ("REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC", "EXECUTE inlined", "42501"),
        ("", "TABLE secrets", "42501"),
        ("GRANT EXECUTE ON FUNCTION get_secret TO reader", "EXECUTE inlined", "00000"),
    ]:
        owner.execute(change)
        check_equal((query, get_sqlstate(reader, query)), (query, expected))
    owner.execute("DROP OWNED BY reader; DROP ROLE reader")


def test_revoke_stops_prepared_insert_with_inlined_check(database):
    database.create_role("writer")
    owner, writer = database.open_connection(1), database.open_role_connection("writer")
    owner.execute("CREATE FUNCTION is_valid(int) RETURNS bool RETURN $1 > 0;"
                  "CREATE TABLE items (id int CHECK (is_valid(id))); GRANT ALL ON items TO writer")
    writer.execute("PREPARE add_item AS INSERT INTO items VALUES (1); EXECUTE add_item")
    owner.execute("REVOKE ALL ON FUNCTION is_valid FROM PUBLIC")
    check_equal(get_sqlstate(writer, "EXECUTE add_item"), "42501")


def test_domain_expressions_need_execute_privilege(database):
    database.create_role("domain_user")
    database.open_connection().execute(
        define_function("is_valid(int) RETURNS bool", "RETURN $1 > 0;") + """
        CREATE DOMAIN positive AS int CHECK (is_valid(VALUE));
        CREATE DOMAIN small AS positive CHECK (VALUE < 10);
        CREATE DOMAIN code AS int DEFAULT is_valid(1)::int;
        CREATE TABLE items (amount positive DEFAULT 1, code code); CREATE TABLE codes (code code);
        CREATE TABLE amounts (amount int CHECK (amount::small > 0));
        GRANT ALL ON items, codes, amounts TO domain_user;
        REVOKE ALL ON FUNCTION is_valid FROM PUBLIC""")
    connection = database.open_role_connection("domain_user")
    for statement, expected in [
        ("SELECT 1::positive", "42501"),
        ("SELECT '{1}'::small[]", "42501"),
        ("INSERT INTO items (amount, code) VALUES (1, 1)", "42501"),
        ("INSERT INTO items (code) VALUES (1)", "42501"),
        ("INSERT INTO codes DEFAULT VALUES", "42501"),
        ("UPDATE items SET amount = 2", "42501"),
        ("DO $$ DECLARE amount positive; BEGIN amount := 1; END $$", "42501"),
        ("INSERT INTO codes VALUES (1)", "00000"),
        ("UPDATE items SET code = amount", "00000"),
        ("INSERT INTO amounts VALUES (1)", "42501"),
    ]:
        check_equal((statement, get_sqlstate(connection, statement)), (statement, expected))


@pytest.mark.parametrize("trigger_timing", [None, "BEFORE", "AFTER"])
@pytest.mark.parametrize("statement", ["UPDATE accounts SET balance = 1", "DELETE FROM accounts"])
def test_returning_function_sees_no_later_rows(database, statement, trigger_timing):
    connection = database.open_connection()
    connection.execute(LEDGER + "CREATE FUNCTION count_unchanged() RETURNS bigint"
                       " RETURN (SELECT count(*) FROM accounts WHERE balance = 0)")
    if trigger_timing:
        connection.execute(
            define_function("keep_row() RETURNS trigger",
                            "IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW;")
            + f"CREATE TRIGGER keep_row {trigger_timing} UPDATE OR DELETE ON accounts"
            " FOR EACH ROW EXECUTE FUNCTION keep_row()")
    rows = connection.execute(f"{statement} RETURNING count_unchanged()").fetchall()
    check_equal(sorted(rows), [(row_count,) for row_count in range(ACCOUNT_COUNT)])


def test_write_in_returning_function_prevents_restart(database):
    """A statement starts again after another transaction has moved its last row."""
    holder, waiter = database.open_connection(0), database.open_connection(1)
    holder.execute(LEDGER)
    statement = "UPDATE accounts SET balance = balance + 1 RETURNING id, record_call(id)"
    last_id = holder.execute(statement).fetchall()[-1][0]
    holder.execute(f"BEGIN; UPDATE accounts SET id = id + 100 WHERE id = {last_id}")
    send_statement(waiter, statement)
    assert poll_until(lambda: fetch_value(holder, "SELECT bool_or(NOT granted) FROM pg_locks"), 30)
    holder.execute("COMMIT")
    check_equal(receive_sqlstate(waiter), "00000")
    assert fetch_value(holder, "SELECT count(*) FROM calls") == 2 * ACCOUNT_COUNT


def test_update_with_returning_function_moves_each_row_once(database):
    connection = database.open_connection()
    connection.execute(LEDGER + define_function("echo(int) RETURNS int", "PERFORM 1; RETURN $1;")
                       + "INSERT INTO accounts SELECT n, 0"
                       f" FROM generate_series({ACCOUNT_COUNT + 1}, 1200) AS n")
    rows = connection.execute("UPDATE accounts SET id = id + 2000 RETURNING echo(id)").fetchall()
    assert sorted(rows) == [(account_id,) for account_id in range(2001, 3201)]


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO accounts VALUES (-1, 1), (-2, 1) RETURNING get_total(0)",
        "UPDATE accounts SET balance = 1 WHERE id < 3 RETURNING (SELECT get_total(id))",
        "WITH changed AS (UPDATE accounts SET balance = 1 WHERE id < 3 RETURNING id)"
        " SELECT get_total(id) FROM changed",
    ],
)
def test_returning_function_sees_no_later_rows_with_trigger(database, statement):
    connection = database.open_connection()
    connection.execute(
        LEDGER + define_function("keep_row() RETURNS trigger", "RETURN NEW;")
        + "CREATE FUNCTION get_total(int) RETURNS bigint RETURN (SELECT sum(balance) FROM accounts)"
        "; CREATE TRIGGER keep_row AFTER INSERT OR UPDATE ON accounts"
        " FOR EACH ROW EXECUTE FUNCTION keep_row()")
    check_equal(sorted(connection.execute(statement).fetchall()), [(1,), (2,)])


def test_returning_function_sees_no_later_inserted_rows(database):
    connection = database.open_connection()
    connection.execute(LEDGER + "CREATE FUNCTION get_total() RETURNS bigint"
                       " RETURN (SELECT sum(balance) FROM accounts)")
    cursor = connection.execute("INSERT INTO accounts VALUES (0, 1), (-1, 1) RETURNING get_total()")
    check_equal(cursor.fetchall(), [(1,), (2,)])


def test_cursor_keeps_role_of_its_opening(database):
    database.create_role("fetcher")
    connection = database.open_connection()
    connection.execute(
        "BEGIN; DECLARE roles CURSOR FOR SELECT current_user FROM pg_class; SET ROLE fetcher")
    check_equal(fetch_value(connection, "FETCH roles"), "fetcher")


def test_cursor_of_security_definer_has_role_of_caller(database):
    database.create_role("caller")
    database.open_connection().execute(LEDGER + """
        CREATE FUNCTION open_roles() RETURNS refcursor SECURITY DEFINER LANGUAGE plpgsql AS $$
        DECLARE roles CURSOR FOR SELECT current_user, balance FROM accounts;
        BEGIN OPEN roles; UPDATE accounts SET balance = 1; RETURN roles; END $$""")
    connection = database.open_role_connection("caller")
    connection.execute("BEGIN; SELECT open_roles()")
    check_equal(connection.execute("FETCH ALL roles").fetchall(), [("caller", 0)] * ACCOUNT_COUNT)


@pytest.mark.parametrize(
    ("result_type", "body", "expected"),
    [
        ("int", "LOOP END LOOP;", "57014"),
        ("int", "RETURN CASE WHEN n < 60 THEN f(n + 1) + f(n + 1) END;", "57014"),
        ("int", "RETURN f(n);", "54001"),
        ("SETOF text", "LOOP RETURN NEXT repeat('x', 1000000 + n); END LOOP;", "53200 54000"),
    ],
)
def test_endless_function_is_stopped(database, result_type, body, expected):
    connection = database.open_connection()
    connection.execute(define_function(f"f(n int) RETURNS {result_type}", body))
    if expected == "57014":
        connection.execute("SET statement_timeout = 200")
    assert get_sqlstate(connection, "SELECT f(0)") in expected.split()


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE calls ADD CHECK (get_balance(id) > 0)",
        "CREATE FUNCTION log(text) RETURNS text RETURN $1",
        "CREATE FUNCTION generate_series(date, date, interval) RETURNS date RETURN $1",
        "ALTER TABLE calls RENAME TO other_calls",
        "CREATE FUNCTION parse_day(text) RETURNS date IMMUTABLE RETURN $1::date;"
        "CREATE INDEX ON calls (parse_day(argument::text))",
        "CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE RETURN $1::date;"
        "CREATE INDEX ON calls (get_day(to_timestamp(argument)))",
        "CREATE FUNCTION upper(text) RETURNS text RETURN $1; SET search_path = public, pg_catalog;"
        "SELECT upper('a')",
        "CREATE FUNCTION concat(text, VARIADIC anyarray) RETURNS text LANGUAGE sql AS 'SELECT $1'",
        "CREATE FUNCTION f(int) RETURNS bool RETURN true; ALTER TABLE calls ADD CHECK (f(id));"
        + define_function("f(int) RETURNS bool", "PERFORM FROM calls; RETURN true;"),
        "CREATE FUNCTION f() RETURNS calls RETURN NULL::calls; CREATE VIEW v AS SELECT * FROM f();"
        "ALTER TABLE calls DROP id",
    ],
)
def test_unsupported_use_is_refused(database, statement):
    connection = database.open_connection()
    connection.execute(LEDGER)
    check_equal(get_sqlstate(connection, statement), "0A000")


def test_backup_keeps_functions(start_cluster, tmp_path):
    source, target = start_cluster(threads=1), start_cluster(threads=1)
    source.run_script(LEDGER + """
        CREATE FUNCTION negate(int) RETURNS int IMMUTABLE STRICT RETURN -$1;
        CREATE FUNCTION add_twice(int, int, a$b$ text) RETURNS int
            RETURN $1 + $2 /* it's /* ( */ ; */ + $1 + $2 + length(a$b$ || e'\\'' || a$b$);
        CREATE TABLE items (id int DEFAULT record_call(1) CHECK (negate(id) < 0));
        CREATE FUNCTION echo(anyelement = NULL) RETURNS anyelement LANGUAGE sql AS 'SELECT $1';
        CREATE DOMAIN positive AS int CHECK (negate(VALUE) < 0);
        CREATE UNIQUE INDEX ON items (negate(id));
        CREATE FUNCTION list_items(n int DEFAULT negate(1)) RETURNS SETOF items SECURITY DEFINER
            SET search_path = public, pg_temp LANGUAGE sql AS 'TABLE items';
        CREATE AGGREGATE count_items(int) (SFUNC = array_append, STYPE = int[], INITCOND = '{}',
            FINALFUNC = cardinality);
        CREATE AGGREGATE alternate(*) (SFUNC = negate, STYPE = int, INITCOND = 1);
        CREATE VIEW listed AS SELECT negate(count_items(id)), alternate(*) FROM list_items();
        CREATE FUNCTION get_listed() RETURNS listed BEGIN ATOMIC TABLE listed; END;
        INSERT INTO items DEFAULT VALUES""")
    source.run_tool("backup", tmp_path / "backup")
    target.run_tool("restore", tmp_path / "backup")
    query = """SELECT pg_get_functiondef(oid), get_listed(), (SELECT count(*) FROM calls)
        FROM pg_proc WHERE pronamespace = 'public'::regnamespace AND prokind = 'f' ORDER BY 1"""
    check_equal(target.run_script(query), source.run_script(query))
    connection = target.open_connection()
    check_equal(get_sqlstate(connection, "INSERT INTO items DEFAULT VALUES"), "23505")
    check_equal(get_sqlstate(connection, "INSERT INTO items VALUES (0)"), "23514")

"""P2, FN-1: functions and triggers that are not volatile read at their statement's snapshot.

The function `read_balance` waits for advisory lock 1 after its read, so that another session can
commit between two calls.
"""

import pytest

from harness.concurrency import start_thread, wait_until
from harness.promises import check_equal, check_promise, known_bug
from harness.statements import fetch_value, get_sqlstate, run_statement

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, code int);
    SELECT create_distributed_table('accounts', 'id');
    INSERT INTO accounts SELECT id, 100, id FROM generate_series(1, 2) id;
    CREATE TABLE report (id int, total int);
    CREATE FUNCTION read_balance(account_id int) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE result int := (SELECT balance FROM accounts WHERE code = account_id);
        BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN result; END $$;
    CREATE FUNCTION store_balance() RETURNS trigger STABLE LANGUAGE plpgsql AS
        'BEGIN NEW.total := read_balance(NEW.id); RETURN NEW; END';
    CREATE FUNCTION verify_total() RETURNS trigger STABLE LANGUAGE plpgsql AS
        'DECLARE first_balance int := read_balance(1);
        BEGIN ASSERT first_balance + read_balance(2) = NEW.total; RETURN NEW; END';"""
TRANSFER = "UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -30 ELSE 30 END"
TOTAL = "read_balance(1) + read_balance(2)"
STORING_TRIGGER = (
    "CREATE TRIGGER t BEFORE INSERT ON report FOR EACH ROW {} EXECUTE FUNCTION store_balance()"
)
COPY = "COPY report (id) FROM STDIN"
INSERT = "INSERT INTO report (id) VALUES (1), (2)"
# A script for the set-up, and a statement after which `report` has a total of 200.
CASES = {
    "create_table_as": ("DROP TABLE report", f"CREATE TABLE report AS SELECT {TOTAL} AS total"),
    "call": (
        "CREATE PROCEDURE store_total(int) LANGUAGE sql AS 'INSERT INTO report VALUES (0, $1)'",
        f"CALL store_total({TOTAL})",
    ),
    "execute": (
        "PREPARE store_total(int) AS"
        " INSERT INTO report SELECT id, balance + $1 FROM accounts WHERE id = 2",
        "EXECUTE store_total(read_balance(1))",
    ),
    "add_columns": (
        "INSERT INTO report VALUES (0)",
        "ALTER TABLE report ADD a int DEFAULT read_balance(1), ADD b int DEFAULT read_balance(2);"
        " UPDATE report SET total = a + b",
    ),
    "alter_type": (INSERT, "ALTER TABLE report ALTER total TYPE bigint USING read_balance(id)"),
    "rewrite_and_default": (
        "INSERT INTO report VALUES (2)",
        "ALTER TABLE report ALTER total TYPE bigint USING read_balance(id),"
        " ADD a int DEFAULT read_balance(1); UPDATE report SET total = total + a",
    ),
    "default_and_rewrite": (
        "INSERT INTO report VALUES (2)",
        "ALTER TABLE report ADD a int DEFAULT read_balance(1),"
        " ADD b int DEFAULT read_balance(2) + floor(random()); UPDATE report SET total = a + b",
    ),
    "copy_default": (
        "ALTER TABLE report ALTER total SET DEFAULT (" + TOTAL + ") / 2", COPY,
    ),
    "copy_trigger": (STORING_TRIGGER.format(""), COPY),
    "trigger": (STORING_TRIGGER.format(""), INSERT),
    "trigger_condition": (
        STORING_TRIGGER.format(f"WHEN ({TOTAL} <> 200)")
        + "; ALTER FUNCTION store_balance VOLATILE",
        "INSERT INTO report VALUES (1, 200)",
    ),
    "deferred_trigger": (
        "CREATE CONSTRAINT TRIGGER t AFTER INSERT ON report INITIALLY DEFERRED"
        " FOR EACH ROW EXECUTE FUNCTION verify_total()",
        "INSERT INTO report VALUES (1, 200)",
    ),
    "immutable": (
        "ALTER FUNCTION read_balance IMMUTABLE",
        "INSERT INTO report SELECT id, read_balance(id) FROM generate_series(1, 2) id",
    ),
}


def run_beside_commit(database, function, concurrent_statement=TRANSFER):
    """Returns the result of `function`, and commits `concurrent_statement` during its lock wait."""
    holder, writer = database.open_connection(), database.open_connection()
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    result = start_thread(function)
    wait_until(lambda: fetch_value(writer, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
    writer.execute(concurrent_statement)
    holder.execute("COMMIT")
    return result.result()


@pytest.mark.parametrize("name", CASES)
def test_statement_sees_no_part_of_transfer(database, name):
    set_up, statement = CASES[name]
    connection = database.open_connection()
    connection.execute(SCHEMA)
    connection.execute(set_up)

    def run_reader():
        if statement != COPY:
            return get_sqlstate(connection, statement)
        with connection.cursor().copy(statement) as copy:
            copy.write("1\n2\n")
        return "00000"

    check_equal(run_beside_commit(database, run_reader), "00000")
    check_equal(fetch_value(connection, "SELECT sum(total) FROM report"), 200)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT read_balance(2) WHERE pg_advisory_xact_lock_shared(1) IS NOT NULL",
        "SELECT read_later()",
    ],
    ids=["statement", "function"],
)
def test_snapshot_precedes_volatile_calls(database, query):
    connection = database.open_connection()
    connection.execute(SCHEMA + """
        CREATE FUNCTION read_later() RETURNS int STABLE LANGUAGE plpgsql AS
            'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN read_balance(2); END'""")
    check_equal(run_beside_commit(database, lambda: run_statement(connection, query)), [(100,)])


@pytest.mark.parametrize("option", ["", "WITH (global = true)"], ids=["local", "global"])
def test_function_ignores_index_after_snapshot(database, option):
    """ISO-1: another session's new index causes no 40001."""
    connection = database.open_connection()
    connection.execute(SCHEMA)
    rows = run_beside_commit(
        database,
        lambda: run_statement(connection, f"SELECT {TOTAL}"),
        f"CREATE INDEX ON accounts (code) {option}",
    )
    check_equal(rows, [(200,)])


def test_stable_function_misses_rows_of_own_new_index(check_sql_case):
    """IDX-1, ISO-5: nor does an index or a distribution of the function's own transaction."""
    check_sql_case()


def read_after_own_rewrite(database, key_option):
    """Returns the result of a stable function whose statement's trigger has rewritten its table."""
    connection = database.open_connection()
    connection.execute(SCHEMA + f"""
        ALTER TABLE accounts DROP CONSTRAINT accounts_pkey, ADD UNIQUE (id) {key_option};
        CREATE FUNCTION add_key() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN ALTER TABLE accounts ADD PRIMARY KEY (id, code); RETURN NULL; END';
        CREATE TRIGGER t BEFORE INSERT ON report EXECUTE FUNCTION add_key()""")
    return run_statement(
        connection,
        "INSERT INTO report SELECT id, read_balance(id) FROM generate_series(1, 1) id"
        " RETURNING total",
    )


@pytest.mark.parametrize("key_option", ["", "DEFERRABLE"])
def test_function_misses_no_row_of_rewritten_table(database, key_option):
    result = read_after_own_rewrite(database, key_option)
    check_promise(result in ([(100,)], "55006"), f"expected 100 or SQLSTATE 55006; got {result}")


@known_bug
def test_function_reads_table_that_its_trigger_has_rewritten(database):
    check_equal(read_after_own_rewrite(database, ""), [(100,)])


def test_rewrite_postpones_error_of_cursor(database):
    connection = database.open_connection()
    connection.execute(SCHEMA)
    connection.execute(
        "BEGIN; DECLARE c CURSOR FOR SELECT read_balance(1) / (3 - n) FROM generate_series(1, 5) n"
    )
    check_equal(get_sqlstate(connection, "ALTER TABLE report ADD PRIMARY KEY (id)"), "00000")
    check_equal(run_statement(connection, "FETCH 2 FROM c"), [(50,), (100,)])
    check_equal(get_sqlstate(connection, "FETCH c"), "22012")


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT count(*)::int FROM report",
        "INSERT INTO report (id) SELECT count(*) FROM report RETURNING id",
    ],
    ids=["select", "insert"],
)
def test_execute_ignores_writes_of_its_arguments(database, statement):
    connection = database.open_connection()
    connection.execute(SCHEMA + f"""
        CREATE FUNCTION add_row() RETURNS int LANGUAGE sql AS
            'INSERT INTO report VALUES (1) RETURNING id';
        PREPARE count_rows(int) AS {statement}""")
    check_equal(fetch_value(connection, "EXECUTE count_rows(add_row())"), 0)


def test_execute_follows_commands_of_its_arguments(check_sql_case):
    """FN-5: a query sees no write of its arguments, and a modification the finished commands."""
    check_sql_case()


def test_executed_write_follows_lock_wait_of_arguments(database):
    connection = database.open_connection()
    connection.execute(SCHEMA + """ALTER FUNCTION read_balance VOLATILE;
        PREPARE copy_balance(int) AS
            INSERT INTO report SELECT id, balance FROM accounts WHERE id = 2 RETURNING total""")
    statement = "EXECUTE copy_balance(read_balance(1))"
    check_equal(run_beside_commit(database, lambda: fetch_value(connection, statement)), 130)


@pytest.mark.parametrize("level", ["repeatable read", "serializable"])
def test_deferred_trigger_keeps_snapshot_after_lock_table(database, level):
    """ISO-2: a final LOCK TABLE does not change the snapshot of its implicit transaction."""
    connection = database.open_connection()
    connection.execute(SCHEMA + """
        CREATE TABLE requests (id int);
        CREATE FUNCTION copy_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO report SELECT id, balance FROM accounts WHERE id = 2; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER copy_balance AFTER INSERT ON requests INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION copy_balance()""")
    old_balance = fetch_value(connection, "SELECT balance FROM accounts WHERE id = 2")
    connection.execute(f"SET default_transaction_isolation = '{level}'")
    statements = "INSERT INTO requests VALUES (read_balance(1)); LOCK TABLE requests"
    sqlstate = run_beside_commit(database, lambda: get_sqlstate(connection, statements))
    totals = connection.execute("SELECT total FROM report").fetchall()
    is_refused = level == "serializable" and sqlstate == "40001"
    check_equal(totals, [] if is_refused else [(old_balance,)])

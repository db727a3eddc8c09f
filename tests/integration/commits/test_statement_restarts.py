"""P1, TRG-2: a statement that starts again has exactly the effects of its last attempt."""

import pytest

from harness.concurrency import start_thread, wait_until
from harness.promises import check_equal
from harness.statements import fetch_value, get_sqlstate, run_statement

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, revision int DEFAULT 0);
    CREATE TABLE counters (id int PRIMARY KEY, call_count int DEFAULT 0);
    CREATE TABLE payments (id int);
    CREATE TABLE postings (id int REFERENCES counters INITIALLY DEFERRED);
    SELECT create_distributed_table('accounts', 'id');
    SELECT create_distributed_table('counters', 'id');
    INSERT INTO accounts SELECT generate_series(1, 8);
    INSERT INTO counters SELECT generate_series(1, 8);
    CREATE PROCEDURE count_call() LANGUAGE plpgsql AS 'BEGIN FOR counter_id IN 1..8 LOOP
        UPDATE counters SET call_count = call_count + 1 WHERE id = counter_id; END LOOP; END';
    CREATE FUNCTION post_payment() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO postings VALUES (NEW.id); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER post_payment AFTER INSERT ON payments INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION post_payment();"""
TRIGGER = """
    CREATE FUNCTION prepare_update() RETURNS trigger LANGUAGE plpgsql AS
        $$ DECLARE ids refcursor := 'ids'; BEGIN {} RETURN NULL; END $$;
    CREATE TRIGGER prepare_update BEFORE UPDATE OF balance ON accounts
        EXECUTE FUNCTION prepare_update();"""
# The subquery cannot be evaluated again for a changed row.
UPDATE = "UPDATE accounts a SET balance = balance + 1 WHERE (SELECT a.revision + random() >= 0)"
CALL_COUNTS = "SELECT DISTINCT call_count FROM counters"
POSTING_COUNT = "SELECT count(*) FROM postings"


def run_with_restart(database, connection, statement):
    """Returns the SQLSTATE of `statement`, whose first attempt finds a changed row."""
    holder, monitor = database.open_connection(), database.open_connection()
    holder.execute("BEGIN; UPDATE accounts SET revision = 1 WHERE id = 3")
    sqlstate = start_thread(get_sqlstate, connection, statement)
    wait_until(lambda: fetch_value(monitor, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
    holder.execute("COMMIT")
    return sqlstate.result()


@pytest.mark.parametrize(
    "statement",
    [UPDATE, f"CREATE TABLE report AS WITH changed AS ({UPDATE} RETURNING id) TABLE changed"],
    ids=["update", "create_table_as"],
)
def test_restart_undoes_writes_and_deferred_events(database, statement):
    database.run_script(SCHEMA + TRIGGER.format("""
        BEGIN PERFORM 1; EXCEPTION WHEN division_by_zero THEN NULL; END;
        CALL count_call(); INSERT INTO payments VALUES (1);"""))
    connection = database.open_connection()
    check_equal(run_with_restart(database, connection, statement), "00000")
    check_equal(run_statement(connection, CALL_COUNTS), [(1,)])
    check_equal(fetch_value(connection, POSTING_COUNT), 1)


@pytest.mark.parametrize(
    "body",
    [
        "CREATE TABLE IF NOT EXISTS archive (id int);",
        "SET LOCAL app.is_audited = 'yes';",
        "SET CONSTRAINTS ALL IMMEDIATE;",
        "MOVE ids;",
    ],
)
def test_command_of_trigger_excludes_restart(database, body):
    database.run_script(SCHEMA + TRIGGER.format(f"UPDATE counters SET call_count = 1; {body}"))
    connection = database.open_connection()
    connection.execute(
        "BEGIN; INSERT INTO payments VALUES (1); DECLARE ids CURSOR FOR SELECT id FROM counters"
    )
    check_equal(run_with_restart(database, connection, UPDATE), "40001")


def test_raised_deadlock_ends_statement(database):
    """TRG-1, DO-1: the timeout only bounds the failure."""
    database.run_script(SCHEMA + """
        CREATE FUNCTION request_retry() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN RAISE deadlock_detected; END';
        CREATE TRIGGER request_retry AFTER UPDATE ON accounts EXECUTE FUNCTION request_retry()""")
    connection = database.open_connection()
    connection.execute("SET statement_timeout = '30s'")
    check_equal(get_sqlstate(connection, "UPDATE accounts SET balance = 1"), "40P01")

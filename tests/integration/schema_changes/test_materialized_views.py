"""Refreshes beside other sessions and for other roles."""

import psycopg
import pytest

from harness.concurrency import start_thread
from harness.promises import check_equal
from harness.statements import fetch_value, get_sqlstate

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    SELECT create_distributed_table('accounts', 'id');
    INSERT INTO accounts SELECT generate_series(1, 50), 100;
    CREATE MATERIALIZED VIEW balances AS TABLE accounts;
    CREATE UNIQUE INDEX ON balances (id)"""


@pytest.mark.parametrize("option", ["", "CONCURRENTLY"])
def test_readers_see_whole_refreshes(database, option):
    """Two sessions transfer money and refresh, while a third always finds the same total."""
    def refresh_repeatedly(account_id):
        with database.open_connection() as connection:
            for _ in range(15):
                connection.execute(
                    "UPDATE accounts SET balance = balance + CASE id WHEN %s THEN 1 ELSE -1 END"
                    " WHERE id IN (%s, %s)", [account_id, account_id, account_id + 1])
                connection.execute(f"REFRESH MATERIALIZED VIEW {option} balances")

    with database.open_connection() as reader:
        reader.execute(SCHEMA)
        writers = [start_thread(refresh_repeatedly, account_id) for account_id in (1, 3)]
        while not all(writer.done() for writer in writers):
            check_equal(fetch_value(reader, "SELECT sum(balance) FROM balances"), 5000)
        for writer in writers:
            writer.result()
        check_equal(reader.execute("TABLE accounts EXCEPT TABLE balances").fetchall(), [])


def test_concurrent_refresh_does_not_block_readers(database):
    with database.open_connection() as writer, database.open_connection() as reader:
        writer.execute(SCHEMA)
        reader.execute("SET lock_timeout = '5s'")
        writer.execute("BEGIN; DELETE FROM accounts")
        writer.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY balances")
        check_equal(fetch_value(reader, "SELECT count(*) FROM balances"), 50)
        writer.execute("COMMIT")
        check_equal(fetch_value(reader, "SELECT count(*) FROM balances"), 0)


def test_refresh_has_privileges_of_owner(database):
    """Also when a superuser runs it."""
    with database.open_connection() as connection:
        connection.execute(f"""{SCHEMA};
            CREATE ROLE view_owner; CREATE ROLE view_reader;
            CREATE MATERIALIZED VIEW roles AS SELECT current_user::text AS name;
            ALTER MATERIALIZED VIEW roles OWNER TO view_owner;
            ALTER MATERIALIZED VIEW balances OWNER TO view_owner;
            GRANT SELECT ON balances TO view_reader;
            REFRESH MATERIALIZED VIEW roles""")
        check_equal(fetch_value(connection, "TABLE roles"), "view_owner")
        check_equal(get_sqlstate(connection, "REFRESH MATERIALIZED VIEW balances"), "42501")
        connection.execute("""GRANT SELECT ON accounts TO view_owner;
            ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
            CREATE POLICY first_ids ON accounts TO view_owner USING (id <= 7)""")
        connection.execute("REFRESH MATERIALIZED VIEW balances; SET ROLE view_reader")
        check_equal(fetch_value(connection, "SELECT count(*) FROM balances"), 7)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("REFRESH MATERIALIZED VIEW balances")


@pytest.mark.parametrize("command, sqlstate", [
    ("INSERT INTO requests VALUES (1)", "42501"), ("CREATE TEMP TABLE requests ()", "42501"),
    ("PREPARE report AS SELECT 1", "42501"), ("DEALLOCATE ALL", "42501"),
    ("LISTEN reports", "42501"), ("SET search_path = pg_temp", "00000"),
])
def test_refresh_leaves_no_state_in_the_session(database, command, sqlstate):
    """Such state, like the deferred trigger, would run the owner's code as the caller."""
    with database.open_connection() as connection:
        connection.execute(f"""
            CREATE TABLE requests (id int);
            CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER ignore_row AFTER INSERT ON requests INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION ignore_row();
            CREATE FUNCTION run_command() RETURNS int LANGUAGE plpgsql AS
                'BEGIN {command}; RETURN 1; END';
            CREATE MATERIALIZED VIEW results AS SELECT run_command() WITH NO DATA""")
        check_equal(get_sqlstate(connection, "REFRESH MATERIALIZED VIEW results"), sqlstate)
        check_equal(fetch_value(connection, "SHOW search_path"), '"$user", public')
        check_equal(get_sqlstate(connection, "CREATE TEMP TABLE notes ()"), "00000")


def test_drop_owned_drops_the_view(database):
    with database.open_connection() as connection:
        connection.execute("""
            CREATE ROLE report_owner; CREATE MATERIALIZED VIEW report AS SELECT 1 AS id;
            ALTER MATERIALIZED VIEW report OWNER TO report_owner; DROP OWNED BY report_owner""")
        check_equal(fetch_value(connection, "SELECT count(*) FROM pg_matviews"), 0)

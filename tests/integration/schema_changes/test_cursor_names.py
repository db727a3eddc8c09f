"""The statements between two fetches do not change the meaning of a cursor's constant names."""

import pytest

from harness.promises import check_equal
from harness.statements import run_statement

SCHEMA = """
    CREATE TABLE users (id int PRIMARY KEY);
    INSERT INTO users VALUES (1), (2);
    CREATE SEQUENCE codes START 100;
    CREATE SCHEMA other;
    CREATE SEQUENCE other.codes START 900"""
CHANGE_PATH = "SET LOCAL search_path = other, public"
CHANGES = {
    "search_path": CHANGE_PATH,
    "temporary": "CREATE TEMPORARY SEQUENCE codes",
    "rename": "ALTER SEQUENCE codes RENAME TO old_codes; CREATE SEQUENCE codes",
}


def fetch_after_change(server, query, change):
    with server.open_connection() as connection:
        connection.execute(SCHEMA)
        connection.execute(f"BEGIN; DECLARE reader CURSOR FOR {query}")
        connection.execute(change)
        return run_statement(connection, "FETCH ALL reader")


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("clause", ["", "FOR UPDATE"])
def test_cursor_keeps_its_sequence(database, clause, change):
    """SQL-1: the argument of nextval is resolved at DECLARE."""
    query = f"SELECT nextval('codes'), currval('codes'::regclass) FROM users {clause}"
    check_equal(fetch_after_change(database, query, CHANGES[change]), [(100, 100), (101, 101)])


def test_cursor_keeps_its_regclass_constant(database):
    """SQL-1: a regclass constant is resolved at DECLARE."""
    query = "SELECT 'codes'::regclass::oid = 'public.codes'::regclass::oid FROM users FOR UPDATE"
    check_equal(fetch_after_change(database, query, CHANGE_PATH), [(True,), (True,)])


def test_cursor_resolves_text_argument_in_each_call(database):
    """SQL-1: a name of type text is resolved with the search_path of FETCH."""
    query = "SELECT nextval('codes'::text) FROM users FOR UPDATE"
    check_equal(fetch_after_change(database, query, CHANGE_PATH), [(900,), (901,)])


def test_cursor_fails_for_recreated_sequence(database):
    """SQL-1: a cursor does not advance a new sequence with the name of its own."""
    query = "SELECT nextval('codes') FROM users FOR UPDATE"
    check_equal(
        fetch_after_change(database, query, "DROP SEQUENCE codes; CREATE SEQUENCE codes"), "42P01")

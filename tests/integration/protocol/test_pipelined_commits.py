"""COMMIT and ROLLBACK in a routine that follows other statements of its pipeline."""

import pytest

from harness.promises import check_equal
from harness.wire_client import SYNC, encode_query, encode_statement

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY);
    CREATE PROCEDURE add_item(id int) LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO items VALUES (id); COMMIT; END';
    CREATE FUNCTION get_id() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
    CREATE FUNCTION call_add_item() RETURNS int LANGUAGE plpgsql
        AS 'BEGIN CALL add_item(2); RETURN 2; END'"""
INSERT = "INSERT INTO items VALUES (1)"
# The statements of a pipeline, its errors, and the ids that it commits.
PIPELINES = {
    "calls": (["CALL add_item(1)", "CALL add_item(2)", "CALL add_item(3)"], [], [1, 2, 3]),
    "later_error": ([INSERT, "CALL add_item(2)", INSERT], ["23505"], [1, 2]),
    "error_before_commit": ([INSERT, "CALL add_item(1)"], ["23505"], []),
    "function_argument": ([INSERT, "CALL add_item(get_id())"], [], [1, 2]),
    "rollback": ([INSERT, "DO 'BEGIN ROLLBACK; INSERT INTO items VALUES (2); END'"], [], [2]),
    "call_in_function": ([INSERT, "SELECT call_add_item()"], ["2D000"], []),
    "block": ([INSERT, "BEGIN", "CALL add_item(2)"], ["2D000"], []),
}


def check_messages(database, messages, expected_errors, expected_ids):
    connection = database.open_connection()
    connection.execute(SCHEMA)
    responses = database.open_wire_connection().exchange_messages(*messages)
    check_equal([value[0] for kind, value in responses if kind == "E"], expected_errors)
    rows = connection.execute("SELECT id FROM items ORDER BY id")
    check_equal([item_id for (item_id,) in rows], expected_ids)


@pytest.mark.parametrize("statements, expected_errors, expected_ids", PIPELINES.values(),
                         ids=PIPELINES)
def test_routine_ends_transaction_of_pipeline(database, statements, expected_errors, expected_ids):
    """PRO-2: as in PostgreSQL 15, the routine also commits or undoes the earlier statements."""
    messages = [*map(encode_statement, statements), SYNC]
    check_messages(database, messages, expected_errors, expected_ids)


def test_routine_cannot_commit_query_with_several_statements(database):
    check_messages(database, [encode_query(f"{INSERT}; CALL add_item(2)")], ["2D000"], [])

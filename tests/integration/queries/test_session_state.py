"""Constraint modes and sequence values that statements take from their session."""

import pytest

from harness.promises import check_equal, check_promise
from harness.statements import run_statement

WINDOW = "OVER (ORDER BY id) FROM (VALUES (2), (3), (1)) items (id)"


def test_constraint_mode_follows_name(check_sql_case):
    """SQL-1: SET CONSTRAINTS applies to the constraints that have the names at that time."""
    check_sql_case()


def test_currval_beside_sorted_window(database):
    """SQL-1: currval in the select list returns the nextval of its row."""
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE s")
        result = run_statement(connection, f"SELECT nextval('s'), currval('s'), sum(id) {WINDOW}")
    check_equal(result, [(1, 1, 1), (2, 2, 3), (3, 3, 6)])


@pytest.mark.parametrize("outputs, expected_rows", [
    ("currval('s'), sum(nextval('s'))", [(11, 11), (12, 23), (13, 36)]),
    ("nextval('s'), sum(currval('s'))", [(11, 10), (12, 21), (13, 33)]),
])
def test_window_argument_runs_before_sort(database, outputs, expected_rows):
    """SQL-1: such a query has PostgreSQL's result, or is refused."""
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE s; SELECT setval('s', 10)")
        result = run_statement(connection, f"SELECT {outputs} {WINDOW}")
    check_promise(result in (expected_rows, "0A000"), f"unexpected result {result}")

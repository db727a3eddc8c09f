"""Rewrites of subqueries and views keep the result."""


def test_correlated_aggregate_ignores_case_guard(check_sql_case):
    """SQL-1, SQL-3: a correlated aggregate is not evaluated for the rows that CASE excludes."""
    check_sql_case()


def test_correlated_aggregate_reorders_source(check_sql_case):
    """SQL-1: a correlated aggregate keeps the order of a function or sorted subquery in FROM."""
    check_sql_case()


def test_joined_view_computes_unused_values(check_sql_case):
    """SQL-1: a joined view's output raises no error for a row that FILTER or CASE discards."""
    check_sql_case()


def test_shared_subquery_uses_other_row_names(check_sql_case):
    """SQL-1: subqueries with equal text use the column names of their own outer rows."""
    check_sql_case()


def test_from_subquery_reads_stale_session_state(check_sql_case):
    """SQL-1: a subquery in a view's output runs at its use, and one in an unused WITH never."""
    check_sql_case()

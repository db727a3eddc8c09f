"""Statements that combine session calls with subqueries or RETURNING."""


def test_returned_lastval_ignores_values_order(check_sql_case):
    """SQL-1: lastval and currval in RETURNING return the row's last result of nextval."""
    check_sql_case()


def test_returning_reads_setting_of_other_row(check_sql_case):
    """SQL-1: current_setting in RETURNING returns the value of the same row's set_config."""
    check_sql_case()


def test_set_config_breaks_grouping_by_subquery(check_sql_case):
    """SQL-1: beside set_config, a subquery in an output matches its copy in GROUP BY."""
    check_sql_case()


def test_session_call_breaks_independent_subquery(check_sql_case):
    """SQL-1: LIMIT and ON CONFLICT accept a subquery that no session call affects."""
    check_sql_case()


def test_returning_reads_setting_of_other_joined_row(check_sql_case):
    """SQL-1: RETURNING reads its own row's setting, also one from a join or a subquery."""
    check_sql_case()


def test_set_config_refuses_deferred_subqueries(check_sql_case):
    """SQL-1: beside set_config of TimeZone, ON CONFLICT and GROUP BY accept any subquery."""
    check_sql_case()


def test_calls_stop_below_combined_clauses(check_sql_case):
    """SQL-1: an index order ends the calls in WHERE below several extremes, windows or DISTINCT."""
    check_sql_case()

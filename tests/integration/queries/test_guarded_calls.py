"""A call with side effects runs only where PostgreSQL runs it, and changes no other result."""


def test_incremental_sort_keeps_join_order(check_sql_case):
    """ORD-2: ORDER BY with LIMIT is right if an index provides only the first sort key."""
    check_sql_case()


def test_false_condition_guards_calls(check_sql_case):
    """ORD-5: a condition that does not depend on the rows is tested before any call."""
    check_sql_case()


def test_filter_and_list_guard_calls(check_sql_case):
    """SQL-1: FILTER and an earlier match in an IN list prevent a call."""
    check_sql_case()


def test_unread_rows_make_no_calls(check_sql_case):
    """ORD-5, ISO-5: cursors, INTO, FOR and SQL functions make the calls of their own rows only."""
    check_sql_case()


def test_sorted_input_limits_calls(check_sql_case):
    """ORD-5: grouping, DISTINCT, a window, min and max stop reading an index order early."""
    check_sql_case()


def test_cursor_uses_role_of_fetch(check_sql_case):
    """ISO-5: the calls of a cursor do not keep the role of a SECURITY DEFINER function."""
    check_sql_case()


def test_return_query_keeps_rows_before_error(check_sql_case):
    """DO-1: the rows of RETURN QUERY that precede a handled error stay in the result."""
    check_sql_case()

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

"""Stored functions, aggregates and types give the results of PostgreSQL."""


def test_grouping_sets_separate_call_from_body(check_sql_case):
    """FN-2: a call and the expression of its body are different keys of grouping sets."""
    check_sql_case()


def test_user_aggregate_accepts_untyped_argument(check_sql_case):
    """AGG-1: an untyped parameter or NULL gets the declared type of the argument."""
    check_sql_case()


def test_context_lists_all_routines(check_sql_case):
    """DO-1: PG_CONTEXT has the calling routines and their statements too."""
    check_sql_case()


def test_fetch_converts_nested_types(check_sql_case):
    """SQL-1: FETCH returns the current labels and attributes within arrays and records."""
    check_sql_case()

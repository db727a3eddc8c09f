"""Untyped parameters get PostgreSQL's types."""


def test_between_repeats_untyped_parameter(check_sql_case):
    """SQL-1: The lower bound of BETWEEN determines a parameter's type for the upper bound."""
    check_sql_case()

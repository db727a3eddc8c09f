"""A literal means the same however its statement is cached or stored."""


def test_cached_between_literal_gets_first_type(check_sql_case):
    """SQL-8: the literal of a repeated BETWEEN is parsed for the type of each bound."""
    check_sql_case()


def test_cached_distinct_on_position_becomes_parameter(check_sql_case):
    """SQL-8: DISTINCT ON (1) after UNION DISTINCT stays a position in a repeated query."""
    check_sql_case()


def test_stored_literal_keeps_first_type(check_sql_case):
    """DDL-6, SQL-1: in a view or CHECK, the literal of BETWEEN is parsed for the type of each
    bound.
    """
    check_sql_case()


def test_interval_default_changes_after_alter_type(check_sql_case):
    """An interval default keeps its value after ALTER COLUMN TYPE removes the field unit."""
    check_sql_case()


def test_prepared_enum_literal_keeps_value(check_sql_case):
    """SQL-5: RENAME VALUE does not change what the literal of a prepared statement means."""
    check_sql_case()

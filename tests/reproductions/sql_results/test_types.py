"""Casts, result types and output formats."""


def test_inet_concatenation_omits_prefix_length(check_sql_case):
    """SQL-4: ||, quote_literal and quote_nullable include the prefix length of an inet."""
    check_sql_case()


def test_nullif_promotes_date_argument(check_sql_case):
    """SQL-4: NULLIF of two date and time types has the type of its first argument."""
    check_sql_case()


def test_posix_time_zone_loses_abbreviation(check_sql_case):
    """SQL-4: the name of a POSIX time zone is its abbreviation."""
    check_sql_case()


def test_text_cast_to_interval_uses_field_unit(check_sql_case):
    """SQL-4: a text value that is cast to an interval with fields is parsed as seconds."""
    check_sql_case()

"""Deferred checks beside DDL of their own transaction."""


def test_deferred_key_skipped_after_distribution(check_sql_case):
    """CON-3, TX-9: a deferred NOT VALID key is checked if its transaction distributes the table."""
    check_sql_case()

"""Sequence functions are evaluated in PostgreSQL's order."""


def test_currval_after_batched_nextval(check_sql_case):
    """SQL-1: currval and lastval return the value of the current row's nextval."""
    check_sql_case()


def test_subquery_reads_stale_currval(check_sql_case):
    """SQL-1: currval and lastval in a subquery see their own statement's nextval."""
    check_sql_case()


def test_update_evaluates_in_set_order(check_sql_case):
    """SQL-1: UPDATE evaluates its assignments in column order."""
    check_sql_case()


def test_lastval_after_sequence_rename(check_sql_case):
    """SQL-1: lastval works after its sequence has been renamed."""
    check_sql_case()


def test_lastval_beside_window(check_sql_case):
    """SQL-1: lastval beside a window without a sort returns the current row's nextval."""
    check_sql_case()


def test_identity_uses_serial_sequence(check_sql_case):
    """SQL-1, BAK-2: only the sequence in its default is that of an identity column."""
    check_sql_case()

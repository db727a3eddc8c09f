"""Deferrable keys, and the dependencies of views."""


def test_do_nothing_beside_deferrable_key(check_sql_case):
    """CON-1: ON CONFLICT DO NOTHING skips a conflict in an index that precedes a deferrable one."""
    check_sql_case()


def test_rewrite_defers_duplicate_of_deferred_key(check_sql_case):
    """CON-1, SQL-1: ALTER TYPE fails at once if it creates duplicates of a deferred key."""
    check_sql_case()


def test_whole_row_view_blocks_drop_column(check_sql_case):
    """DDL-6, SQL-1: a whole-row reference in a view does not prevent DROP COLUMN."""
    check_sql_case()


def test_deferred_check_blocks_drop_table(check_sql_case):
    """SQL-1: a deferred check of a referenced table does not prevent DROP TABLE."""
    check_sql_case()


def test_stored_enum_literal_changes_column_name(check_sql_case):
    """DDL-6: an enum literal in a view's subquery keeps its implicit column name."""
    check_sql_case()


def test_stored_regclass_argument_follows_name(check_sql_case):
    """DDL-6: the argument of pg_sequence_last_value in a view follows a renamed sequence."""
    check_sql_case()

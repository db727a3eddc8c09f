"""The values of settings within and after a statement."""


def test_custom_setting_undefined_after_transaction(check_sql_case):
    """PRO-3: a custom setting stays defined, with an empty value, after its transaction."""
    check_sql_case()


def test_set_config_time_zone_ignored_by_its_statement(check_sql_case):
    """PRO-3: set_config takes effect for the rest of its own statement."""
    check_sql_case()


def test_session_function_fails_in_untaken_branch(check_sql_case):
    """SQL-1: current_setting raises no error in a branch that CASE or COALESCE does not take."""
    check_sql_case()


def test_subquery_reads_stale_setting(check_sql_case):
    """SQL-1: a subquery sees a set_config call that precedes it in the statement."""
    check_sql_case()

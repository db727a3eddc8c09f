"""Privileges that one session can compare with those of PostgreSQL."""

from harness.promises import check_equal


def test_cascade_ignores_owner_privileges(check_sql_case):
    """SEC-4: a referential action needs the privileges of its table's owner."""
    check_sql_case()


def test_stored_expressions_need_execute(check_sql_case):
    """SEC-4: DDL, domains and trigger conditions need EXECUTE on the functions that they inline."""
    check_sql_case()


def test_indirect_calls_need_execute(check_sql_case):
    """SEC-4: TRUNCATE triggers, and the domains and defaults in a signature, need EXECUTE."""
    check_sql_case()


def test_copied_column_skips_type_usage(check_sql_case):
    """TYPE-4: LIKE, CREATE TABLE AS and views need USAGE on the types of their columns."""
    check_sql_case()


def test_former_superuser_defines_leakproof_function(check_sql_case):
    """SEC-4: NOSUPERUSER applies to the open sessions of the role."""
    check_sql_case()


def test_owner_resets_superuser_setting_of_function(check_sql_case):
    """SEC-4: RESET of a named setting of a function needs the privilege of SET."""
    check_sql_case()


def test_drop_owned_revokes_other_grants(check_sql_case):
    """SEC-4: DROP OWNED keeps the grants that its caller cannot revoke."""
    check_sql_case()


def test_reassign_owned_skips_creation_privileges(check_sql_case):
    """SEC-4: REASSIGN OWNED checks schemas and databases like OWNER TO."""
    check_sql_case()


def test_write_through_view_requires_select(check_sql_case):
    """SEC-10: a write through a view needs SELECT only if it reads a column."""
    check_sql_case()


def test_revoke_ignores_inherited_grant_option(check_sql_case):
    """SEC-4: REVOKE keeps the grants of a role that still inherits their grant option."""
    check_sql_case()


def test_revoke_removes_option_granted_to_own_group(database):
    """SEC-4: a role cannot keep a revoked privilege by granting it to its own group."""
    connection = database.open_connection()
    with connection.transaction(force_rollback=True):
        connection.execute("""
            CREATE ROLE clerks; CREATE ROLE clerk IN ROLE clerks; CREATE TABLE payments (id int);
            GRANT SELECT ON payments TO clerk WITH GRANT OPTION;
            SET ROLE clerk; GRANT SELECT ON payments TO clerks WITH GRANT OPTION; RESET ROLE;
            REVOKE SELECT ON payments FROM clerk CASCADE""")
        cursor = connection.execute("SELECT has_table_privilege('clerk', 'payments', 'SELECT')")
        check_equal(cursor.fetchall(), [(False,)])


def test_unevaluated_domain_check_needs_execute(check_sql_case):
    """SEC-4: row variables and rewrites need no EXECUTE for the checks of unchanged values."""
    check_sql_case()


def test_unread_domain_cast_needs_execute(check_sql_case):
    """SEC-4: PostgreSQL needs no EXECUTE for the domain cast in an unread column of a view."""
    check_sql_case()


def test_overriding_comment_needs_replica_role(check_sql_case):
    """SEC-4: the comment with which subscriptions update identity columns gives a role nothing."""
    check_sql_case()

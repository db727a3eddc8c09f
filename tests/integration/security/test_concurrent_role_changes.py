"""SEC-4: transactions that change roles wait only for changes of the same role or name."""

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import fetch_value, get_sqlstate, receive_sqlstate, send_statement

MEMBERSHIP_QUERY = """SELECT string_agg(m.rolname || '>' || r.rolname, ' ' ORDER BY m.rolname)
    FROM pg_auth_members LEFT JOIN pg_roles r ON r.oid = roleid JOIN pg_roles m ON m.oid = member
    WHERE m.rolname LIKE 'staff%'"""


@pytest.fixture
def connections(database):
    """Three connections, and the roles staff_a, staff_b and staff_c."""
    connections = [database.open_connection() for _ in range(3)]
    connections[0].execute("CREATE ROLE staff_a LOGIN; CREATE ROLE staff_b; CREATE ROLE staff_c")
    for connection in connections:
        connection.execute("SET lock_timeout = '20s'")
    yield connections
    for connection in connections:
        connection.execute("ROLLBACK; RESET ROLE")
    connections[0].execute("DROP ROLE IF EXISTS staff_a, staff_b, staff_c, staff_d, staff_e")


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_commits_merge_changes_of_different_roles(connections, level):
    first, second, monitor = connections
    first.execute(f"""BEGIN ISOLATION LEVEL {level}; CREATE ROLE staff_d IN ROLE staff_c;
        ALTER ROLE staff_b CREATEDB; SAVEPOINT s; DROP ROLE staff_d; ROLLBACK TO s""")
    check_equal(get_sqlstate(second, """ALTER ROLE staff_a NOLOGIN; GRANT staff_c TO staff_a;
        CREATE ROLE staff_e"""), "00000")
    check_equal(fetch_value(monitor, MEMBERSHIP_QUERY), "staff_a>staff_c")
    check_equal(fetch_value(first, "SELECT pg_has_role('staff_d', 'staff_c', 'MEMBER')"), True)
    check_equal(get_sqlstate(first, "COMMIT"), "00000")
    check_equal(fetch_value(monitor, MEMBERSHIP_QUERY), "staff_a>staff_c staff_d>staff_c")
    query = """SELECT ARRAY[count(*), count(*) FILTER (WHERE rolcanlogin),
        count(*) FILTER (WHERE rolcreatedb)] FROM pg_roles WHERE rolname LIKE 'staff%'"""
    check_equal(fetch_value(monitor, query), [5, 0, 1])


def test_open_role_change_sees_later_revocation(connections):
    first, second, _ = connections
    second.execute("CREATE TABLE salaries (id int); GRANT pg_read_all_data TO staff_a")
    first.execute("BEGIN; CREATE ROLE staff_d; SET LOCAL ROLE staff_a; TABLE salaries")
    check_equal(get_sqlstate(second, "REVOKE pg_read_all_data FROM staff_a"), "00000")
    check_equal(get_sqlstate(first, "TABLE salaries"), "42501")


def test_altered_member_loses_concurrently_dropped_role(connections):
    first, second, monitor = connections
    first.execute("GRANT staff_b, staff_c TO staff_a")
    first.execute("BEGIN; ALTER ROLE staff_a CREATEDB")
    check_equal(get_sqlstate(second, "DROP ROLE staff_b"), "00000")
    check_equal(get_sqlstate(first, "COMMIT"), "00000")
    check_equal(fetch_value(monitor, """SELECT count(*) FROM pg_auth_members
        WHERE member = 'staff_a'::regrole"""), 1)


def test_concurrent_grants_make_no_cycle(connections):
    first, second, monitor = connections
    first.execute("BEGIN; GRANT staff_a TO staff_b")
    check_equal(get_sqlstate(second, "GRANT staff_b TO staff_a"), "00000")
    check_equal(get_sqlstate(first, "COMMIT"), "40001")
    check_equal(fetch_value(monitor, MEMBERSHIP_QUERY), "staff_a>staff_b")


def run_after_wait(connections, first_statement, second_statement):
    """Returns the SQLSTATE of `second_statement`, which must wait for the first one's commit."""
    first, second, monitor = connections
    first.execute(f"BEGIN; {first_statement}")
    send_statement(second, second_statement)
    wait_until(lambda: fetch_value(monitor, f"SELECT pg_blocking_pids({second.info.backend_pid})"))
    first.execute("COMMIT")
    return receive_sqlstate(second)


@pytest.mark.parametrize("first_statement, second_statement, sqlstate", [
    ("CREATE ROLE staff_d", "CREATE ROLE staff_d", "42710"),
    ("CREATE ROLE staff_d", "ALTER ROLE staff_a RENAME TO staff_d", "42710"),
    ("DROP ROLE staff_a", "ALTER ROLE staff_a CREATEDB", "42704"),
    ("DROP ROLE staff_a", "GRANT staff_a TO staff_b", "42704"),
    ("DROP ROLE staff_b", "GRANT staff_a TO staff_b", "42704"),
    ("GRANT staff_a TO staff_b", "DROP ROLE staff_a", "00000"),
    ("GRANT staff_a TO staff_b", "DROP ROLE staff_b", "00000"),
    ("ALTER ROLE staff_a SUPERUSER", "ALTER ROLE staff_a NOSUPERUSER", "00000")])
def test_conflicting_role_changes_wait(connections, first_statement, second_statement, sqlstate):
    check_equal(run_after_wait(connections, first_statement, second_statement), sqlstate)
    check_equal(fetch_value(connections[2], """SELECT count(*) FROM pg_roles
        WHERE rolname LIKE 'staff%' AND (rolsuper OR oid IN (SELECT member FROM pg_auth_members))
        """), 0)


def test_grant_to_altered_role_overtakes_its_drop(connections):
    first, second, monitor = connections
    first.execute("BEGIN; ALTER ROLE staff_a CREATEDB")
    send_statement(second, "DROP ROLE staff_a")
    wait_until(lambda: fetch_value(monitor, f"SELECT pg_blocking_pids({second.info.backend_pid})"))
    check_equal(get_sqlstate(first, "GRANT staff_b TO staff_a; COMMIT"), "00000")
    check_equal(receive_sqlstate(second), "00000")


def test_waiting_password_change_keeps_nologin(connections):
    sqlstate = run_after_wait(
        connections, "ALTER ROLE staff_a NOLOGIN", "ALTER ROLE staff_a PASSWORD 'secret'")
    check_equal(sqlstate, "00000")
    check_equal(fetch_value(connections[2], """SELECT NOT rolcanlogin AND rolpassword IS NOT NULL
        FROM pg_authid WHERE rolname = 'staff_a'"""), True)


def test_revocation_waits_for_grant_of_admin_option(connections):
    connections[0].execute("GRANT staff_b TO staff_a")
    sqlstate = run_after_wait(connections, "GRANT staff_b TO staff_a WITH ADMIN OPTION",
                              "REVOKE ADMIN OPTION FOR staff_b FROM staff_a")
    query = "SELECT admin_option FROM pg_auth_members WHERE member = 'staff_a'::regrole"
    check_equal((sqlstate, fetch_value(connections[2], query)), ("00000", False))


def test_role_command_takes_snapshot(connections):
    """ISO-2: the first statement of a transaction fixes its snapshot."""
    first, second, _ = connections
    second.execute("CREATE TABLE accounts AS SELECT 1 AS balance")
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER ROLE staff_a NOLOGIN")
    second.execute("UPDATE accounts SET balance = 2")
    check_equal(fetch_value(first, "SELECT balance FROM accounts"), 1)


def test_grants_to_members_in_opposite_orders_deadlock(connections):
    """PostgreSQL locks the granted role, and not its member."""
    first, second, _ = connections
    first.execute("CREATE ROLE staff_d")
    first.execute("BEGIN; GRANT staff_c TO staff_a")
    second.execute("BEGIN; GRANT staff_d TO staff_b")
    send_statement(first, "GRANT staff_c TO staff_b; COMMIT")
    send_statement(second, "GRANT staff_d TO staff_a; COMMIT")
    check_equal([receive_sqlstate(first), receive_sqlstate(second)], ["00000"] * 2)
    check_equal(sorted(fetch_value(first, MEMBERSHIP_QUERY).split()),
                ["staff_a>staff_c", "staff_a>staff_d", "staff_b>staff_c", "staff_b>staff_d"])


@pytest.mark.parametrize("statement", ["ALTER ROLE staff_a CREATEDB", "GRANT staff_d TO staff_a"])
def test_commit_keeps_concurrent_revocation_from_its_member(connections, statement):
    """The transaction sees the other one's grant in its second statement, but not its end."""
    first, second, monitor = connections
    first.execute("CREATE ROLE staff_d; CREATE ROLE staff_e")
    first.execute("BEGIN; GRANT staff_b TO staff_a")
    check_equal(get_sqlstate(second, "GRANT staff_c TO staff_a"), "00000")
    first.execute(statement)
    check_equal(get_sqlstate(second, "REVOKE staff_c FROM staff_a; GRANT staff_e TO staff_a"),
                "00000")
    check_equal(get_sqlstate(first, "COMMIT"), "00000")
    check_equal(fetch_value(monitor, """SELECT ARRAY[pg_has_role('staff_a', 'staff_b', 'MEMBER'),
        pg_has_role('staff_a', 'staff_c', 'MEMBER'), pg_has_role('staff_a', 'staff_e', 'MEMBER')]
        """), [True, False, True])


def list_scoped_settings(connection):
    return fetch_value(connection, """SELECT array_agg(setting ORDER BY setting)
        FROM pg_db_role_setting, unnest(setconfig) setting WHERE setdatabase <> 0""")


def test_role_changes_keep_concurrently_stored_settings(connections):
    first, second, monitor = connections
    database = fetch_value(monitor, "SELECT quote_ident(current_database())")
    first.execute(f"""BEGIN; CREATE ROLE staff_d;
        ALTER ROLE staff_d IN DATABASE {database} SET lock_timeout = '1s';
        SAVEPOINT s; ALTER DATABASE {database} SET lock_timeout = '2s'; ROLLBACK TO s""")
    second.execute("ALTER SYSTEM SET work_mem = '77MB'")
    check_equal(list_scoped_settings(monitor), None)
    check_equal(get_sqlstate(first, "COMMIT"), "00000")
    first.execute("BEGIN; ALTER ROLE staff_a CREATEDB")
    second.execute(f"ALTER ROLE staff_b IN DATABASE {database} SET lock_timeout = '4s'")
    check_equal(get_sqlstate(first, "COMMIT"), "00000")
    check_equal(list_scoped_settings(monitor), ["lock_timeout=1s", "lock_timeout=4s"])
    check_equal(fetch_value(monitor, "SELECT array_agg(setting) FROM pg_file_settings"), ["77MB"])
    second.execute("ALTER SYSTEM RESET ALL")
    second.execute("DROP ROLE staff_d")
    check_equal(list_scoped_settings(monitor), ["lock_timeout=4s"])


def test_changes_of_one_setting_scope_wait(connections):
    monitor = connections[2]
    check_equal(run_after_wait(connections, "ALTER ROLE ALL SET work_mem = '77MB'",
                               "ALTER ROLE ALL SET lock_timeout = '9s'"), "00000")
    query = "SELECT setconfig FROM pg_db_role_setting WHERE setdatabase = 0 AND setrole = 0"
    settings = fetch_value(monitor, query)
    monitor.execute("ALTER ROLE ALL RESET ALL")
    check_equal(settings, ["work_mem=77MB", "lock_timeout=9s"])


def test_new_policy_keeps_its_role_from_being_dropped(connections):
    connections[2].execute("CREATE TABLE salaries (id int)")
    sqlstate = run_after_wait(connections, "CREATE POLICY own ON salaries TO staff_a USING (true)",
                              "DROP ROLE staff_a")
    connections[2].execute("DROP TABLE salaries")
    check_equal(sqlstate, "2BP01")

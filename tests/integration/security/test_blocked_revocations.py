"""A role without privileges cannot delay a REVOKE."""

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import (
    fetch_value, get_sqlstate, receive_sqlstate, run_statement, send_statement)


def test_open_transaction_blocks_revoke(start_cluster):
    """SEC-4: a role's open change of its settings does not protect a membership."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("CREATE ROLE readers ROLE client; CREATE ROLE analyst IN ROLE readers")
    superuser.execute("SET lock_timeout = '10s'")
    client.execute("BEGIN; ALTER ROLE CURRENT_USER SET work_mem = 100")
    check_equal(run_statement(superuser, "REVOKE readers FROM analyst"), "ok")
    check_equal(run_statement(client, "COMMIT"), "ok")
    client.execute("BEGIN; ALTER ROLE CURRENT_USER SET work_mem = 100")
    check_equal(run_statement(superuser, "REVOKE readers FROM client"), "ok")
    check_equal(run_statement(client, "COMMIT"), "ok")
    check_equal(client.execute("SELECT pg_has_role('readers', 'MEMBER')").fetchone(), (False,))
    client.execute("BEGIN; ALTER ROLE CURRENT_USER SET work_mem = 200")
    check_equal(run_statement(superuser, "ALTER ROLE client NOINHERIT"), "ok")
    with pytest.raises(psycopg.OperationalError, match="aborted"):
        client.execute("COMMIT")


def test_unprivileged_grant_blocks_revoke_on_table(start_cluster):
    """SEC-4: a grantee cannot keep its privilege on a table from being revoked."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("""CREATE ROLE guest; CREATE TABLE cards (id int);
        GRANT SELECT ON cards TO client; SET lock_timeout = '30s'""")
    client.execute("BEGIN; GRANT SELECT ON cards TO guest")
    check_equal(run_statement(superuser, "REVOKE SELECT ON cards FROM client"), "ok")
    with pytest.raises(psycopg.OperationalError, match="aborted"):
        client.execute("COMMIT")
    check_equal(get_sqlstate(client, "TABLE cards"), "42501")


def test_unprivileged_grant_blocks_drop_role(start_cluster):
    """SEC-4: a role that administers nothing cannot keep a grantee from being dropped."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("CREATE ROLE analyst; CREATE ROLE clerk; SET lock_timeout = '30s'")
    for grant, removal in (
            ("GRANT CONNECT ON DATABASE tessera TO analyst", "DROP ROLE analyst"),
            ("CREATE TEMPORARY TABLE own (id int); GRANT SELECT ON own TO clerk",
             "DROP OWNED BY clerk")):
        client.execute(f"BEGIN; {grant}")
        check_equal(run_statement(superuser, removal), "ok")
        with pytest.raises(psycopg.OperationalError, match="aborted"):
            client.execute("COMMIT")


def test_revoke_waits_for_owner(start_cluster):
    """A REVOKE does not terminate the open transaction of a role that owns a table."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("CREATE TABLE cards (id int); ALTER TABLE cards OWNER TO client")
    superuser.execute("SET lock_timeout = '4s'")
    client.execute("BEGIN; GRANT SELECT ON cards TO PUBLIC")
    check_equal(get_sqlstate(superuser, "REVOKE SELECT ON cards FROM PUBLIC"), "55P03")
    check_equal(run_statement(client, "COMMIT"), "ok")


def test_open_grant_of_owner_blocks_revoke_on_other_table(database):
    """SEC-4: in PostgreSQL, the privileges of two tables have no common lock."""
    superuser, owner, reader = (database.open_connection() for _ in range(3))
    superuser.execute("""
        CREATE ROLE card_owner; CREATE TABLE cards (id int); ALTER TABLE cards OWNER TO card_owner;
        CREATE ROLE card_reader; CREATE TABLE salaries (id int);
        GRANT SELECT ON salaries TO PUBLIC""")
    reader.execute("SET ROLE card_reader; TABLE salaries")
    owner.execute("""SET ROLE card_owner; BEGIN; GRANT SELECT ON cards TO card_reader;
        CREATE TEMPORARY TABLE own (id int); GRANT SELECT ON own TO PUBLIC""")
    superuser.execute("SET lock_timeout = '200ms'")
    check_equal(run_statement(superuser, "REVOKE SELECT ON salaries FROM PUBLIC"), "ok")
    superuser.execute("SET lock_timeout = '10s'")
    check_equal(run_statement(superuser, "ALTER ROLE card_reader NOLOGIN"), "ok")
    check_equal(get_sqlstate(reader, "TABLE salaries"), "42501")
    check_equal(run_statement(owner, "COMMIT"), "ok")
    check_equal(get_sqlstate(reader, "TABLE cards"), "00000")


def test_open_role_change_blocks_revoke_on_table(database):
    first, second = database.open_connection(), database.open_connection()
    second.execute("CREATE TABLE salaries (id int); SET lock_timeout = '10s'")
    first.execute("BEGIN; CREATE ROLE uncommitted_role")
    check_equal(run_statement(second, "REVOKE SELECT ON salaries FROM PUBLIC"), "ok")
    first.execute("ROLLBACK")


def test_open_role_change_blocks_other_role_change(database):
    """SEC-4: in PostgreSQL, two roles have no common lock."""
    first, second = database.open_connection(), database.open_connection()
    second.execute("CREATE ROLE former_clerk; SET lock_timeout = '10s'")
    first.execute("BEGIN; CREATE ROLE new_clerk")
    result = run_statement(second, "ALTER ROLE former_clerk NOLOGIN")
    first.execute("ROLLBACK")
    check_equal(result, "ok")


@pytest.mark.parametrize("role, statement", [
    ("new_grantee", "GRANT SELECT ON cards TO new_grantee"),
    ("new_owner", "ALTER TABLE cards OWNER TO new_owner")])
def test_dropped_role_gets_no_privileges(database, role, statement):
    """DROP ROLE and a statement that names the role wait for each other, in both orders."""
    first, second, monitor = (database.open_connection() for _ in range(3))
    first.execute(f"CREATE ROLE {role}; CREATE TABLE cards (id int)")
    blocker_query = f"SELECT pg_blocking_pids({second.info.backend_pid})"
    for first_statement, second_statement, sqlstate in (
            (f"DROP ROLE {role}", statement, "42704"),
            (f"CREATE ROLE {role}; COMMIT; BEGIN; {statement}", f"DROP ROLE {role}", "2BP01")):
        first.execute(f"BEGIN; {first_statement}")
        send_statement(second, second_statement)
        wait_until(lambda: fetch_value(monitor, blocker_query))
        first.execute("COMMIT")
        check_equal(receive_sqlstate(second), sqlstate)


def test_drop_role_deadlocks_with_grant_to_new_role(start_cluster):
    cluster = start_cluster()
    creator, remover = cluster.open_connection(), cluster.open_connection()
    remover.execute("SET lock_timeout = '20s'")
    creator.execute("CREATE TABLE cards (id int); CREATE ROLE clerk; GRANT ALL ON cards TO clerk")
    creator.execute("BEGIN; CREATE ROLE analyst")
    check_equal(get_sqlstate(remover, "BEGIN; DROP OWNED BY clerk; DROP ROLE clerk"), "00000")
    send_statement(creator, "GRANT SELECT ON cards TO analyst; COMMIT")
    wait_until(lambda: fetch_value(remover, f"SELECT pg_blocking_pids({creator.info.backend_pid})"))
    check_equal([get_sqlstate(remover, "COMMIT"), receive_sqlstate(creator)], ["00000", "00000"])


@pytest.mark.parametrize("command", ["DROP OWNED BY {}", "REASSIGN OWNED BY {} TO CURRENT_USER"])
def test_role_change_starts_while_drop_owned_waits(database, command):
    """The command neither blocks the role change, nor waits for it."""
    creator, remover, blocker = (database.open_connection() for _ in range(3))
    remover.execute("SET lock_timeout = '60s'")
    creator.execute("""CREATE ROLE parting_owner; CREATE TABLE cards (id int);
        ALTER TABLE cards OWNER TO parting_owner""")
    blocker_query = f"SELECT pg_blocking_pids({remover.info.backend_pid})"
    blocker.execute("BEGIN; GRANT SELECT ON cards TO PUBLIC")
    send_statement(
        remover, f"BEGIN; {command.format('parting_owner')}; DROP ROLE parting_owner; COMMIT")
    wait_until(lambda: fetch_value(creator, blocker_query))
    creator.execute("BEGIN; CREATE ROLE joining_analyst")
    blocker.execute("COMMIT")
    check_equal(receive_sqlstate(remover), "00000")
    sqlstate = get_sqlstate(creator, "GRANT SELECT ON cards TO joining_analyst")
    creator.execute("ROLLBACK")
    # DROP OWNED has dropped the table.
    check_equal(sqlstate, "42P01" if command.startswith("DROP") else "00000")


def test_drop_owned_spares_object_received_after_reassign(database):
    first, second, monitor = (database.open_connection() for _ in range(3))
    first.execute("CREATE ROLE leaving_owner; CREATE TABLE cards (id int)")
    first.execute("BEGIN; REASSIGN OWNED BY leaving_owner TO CURRENT_USER")
    send_statement(second, "ALTER TABLE cards OWNER TO leaving_owner")
    wait_until(lambda: fetch_value(monitor, f"SELECT pg_blocking_pids({second.info.backend_pid})"))
    first.execute("DROP OWNED BY leaving_owner; DROP ROLE leaving_owner; COMMIT")
    check_equal(receive_sqlstate(second), "42704")
    check_equal(get_sqlstate(monitor, "TABLE cards"), "00000")


@pytest.mark.parametrize("command", ["DROP OWNED BY {}", "REASSIGN OWNED BY {} TO CURRENT_USER"])
def test_drop_owned_does_not_wait_for_new_role(database, command):
    """A wait for the role list would deadlock if its holder then granted to the old owner."""
    first, second = database.open_connection(), database.open_connection()
    first.execute("CREATE ROLE retiring_owner")
    first.execute("BEGIN; CREATE ROLE succeeding_owner")
    second.execute("SET lock_timeout = '20s'")
    sqlstate = get_sqlstate(second, command.format("retiring_owner"))
    first.execute("ROLLBACK; DROP ROLE retiring_owner")
    check_equal(sqlstate, "00000")


def test_role_change_waits_for_database_creator(start_cluster):
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("ALTER ROLE client CREATEDB; SET lock_timeout = '4s'")
    client.execute("BEGIN; ALTER ROLE CURRENT_USER SET work_mem = 100")
    check_equal(get_sqlstate(superuser, "ALTER ROLE client NOLOGIN"), "55P03")


def test_open_transaction_blocks_revoke_of_owner(start_cluster):
    """SEC-4: an owner that cannot signal sessions revokes a privilege beside a temporary view."""
    cluster = start_cluster()
    cluster.create_role("client")
    owner, client = cluster.open_connection(), cluster.open_role_connection("client")
    owner.execute("CREATE ROLE issuer; CREATE TABLE cards (id int)")
    owner.execute("ALTER TABLE cards OWNER TO issuer; SET ROLE issuer; SET lock_timeout = '4s'")
    client.execute("BEGIN; CREATE TEMPORARY VIEW own_view AS TABLE cards")
    check_equal(run_statement(owner, "REVOKE SELECT ON cards FROM client"), "ok")
    check_equal(run_statement(client, "COMMIT"), "ok")


def test_running_statement_blocks_revoke(start_cluster):
    """SEC-4: a transaction also loses its catalog locks while it runs a statement."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("CREATE ROLE readers ROLE client; SET lock_timeout = '10s'")
    client.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    client.execute("ALTER ROLE CURRENT_USER SET work_mem = 100")
    send_statement(client, "SELECT pg_sleep(60)")
    check_equal(run_statement(superuser, "REVOKE readers FROM client"), "ok")
    check_equal(run_statement(superuser, "ALTER ROLE client NOINHERIT"), "ok")
    client.cancel()


def test_revoke_without_privileges_aborts_nothing(start_cluster):
    """SEC-11: a role that administers nothing cannot abort another role's transaction."""
    cluster = start_cluster()
    for role in ("client", "guest"):
        cluster.create_role(role)
    client, guest = (cluster.open_role_connection(role) for role in ("client", "guest"))
    guest.execute("SET lock_timeout = '3s'")
    client.execute("BEGIN; ALTER ROLE CURRENT_USER SET work_mem = 100")
    run_statement(guest, "DROP OWNED BY CURRENT_USER")
    check_equal(run_statement(client, "COMMIT"), "ok")


@pytest.mark.parametrize("kind", ["VIEW", "TEMPORARY VIEW"])
def test_revoke_and_create_view_do_not_conflict(start_cluster, kind):
    """SEC-4: in PostgreSQL, CREATE VIEW takes no lock for which REVOKE waits."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("CREATE TABLE cards (id int); GRANT CREATE ON SCHEMA public TO client")
    superuser.execute("SET lock_timeout = '4s'")
    client.execute(f"BEGIN; CREATE {kind} own_view AS TABLE cards")
    check_equal(run_statement(superuser, "REVOKE SELECT ON cards FROM client"), "ok")
    check_equal(run_statement(client, "COMMIT"), "ok")

"""A role without privileges cannot delay a REVOKE."""

import psycopg
import pytest

from reproductions.harness.promises import check_equal, known_bug
from reproductions.harness.statements import get_sqlstate, run_statement


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TEMPORARY VIEW own_view AS TABLE cards",
        "ALTER ROLE CURRENT_USER SET work_mem = 100",
        "CREATE TEMPORARY TABLE own (id int); COMMIT; BEGIN; GRANT SELECT ON own TO PUBLIC",
    ],
    ids=["view", "setting", "grant"],
)
def test_open_transaction_blocks_revoke(start_cluster, statement):
    """SEC-4: in PostgreSQL, none of these statements takes a lock for which REVOKE waits."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("CREATE TABLE cards (id int); CREATE ROLE analyst")
    superuser.execute("GRANT SELECT ON cards TO analyst; SET lock_timeout = '10s'")
    client.execute(f"BEGIN; {statement}")
    check_equal(run_statement(superuser, "REVOKE SELECT ON cards FROM analyst"), "ok")
    with pytest.raises(psycopg.OperationalError):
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


def test_role_change_waits_for_database_creator(start_cluster):
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("CREATE ROLE analyst; ALTER ROLE client CREATEDB; SET lock_timeout = '4s'")
    client.execute("BEGIN; ALTER ROLE CURRENT_USER SET work_mem = 100")
    check_equal(get_sqlstate(superuser, "ALTER ROLE analyst NOLOGIN"), "55P03")


@known_bug
def test_open_transaction_blocks_revoke_of_owner(start_cluster):
    """SEC-4: an owner that cannot signal sessions revokes a privilege beside a temporary view."""
    cluster = start_cluster()
    cluster.create_role("client")
    owner, client = cluster.open_connection(), cluster.open_role_connection("client")
    owner.execute("CREATE ROLE issuer; CREATE TABLE cards (id int)")
    owner.execute("ALTER TABLE cards OWNER TO issuer; SET ROLE issuer; SET lock_timeout = '4s'")
    client.execute("BEGIN; CREATE TEMPORARY VIEW own_view AS TABLE cards")
    check_equal(run_statement(owner, "REVOKE SELECT ON cards FROM client"), "ok")

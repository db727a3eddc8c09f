"""Commands change only the objects that they were authorized for."""

import threading
import time

import psycopg

from harness.promises import check_promise
from harness.statements import run_statement

CARD_NUMBER = "4111-1111-1111-1111"


def alter_during_revocation(cluster, action):
    """Returns "ok", or the error message of the ALTER TABLE."""
    altering, locking, revoking = (cluster.open_role_connection("client") for _ in range(3))
    revoking.execute("GRANT USAGE ON SCHEMA client TO client")
    locking.execute("BEGIN; COMMENT ON TABLE gate IS 'locked'")
    results = []

    def alter_table():
        try:
            altering.execute(
                f"ALTER TABLE orders {action}, ADD FOREIGN KEY (id) REFERENCES client.gate NOT"
                " VALID"
            )
            results.append("ok")
        except psycopg.Error as error:
            results.append(error.diag.message_primary)

    thread = threading.Thread(target=alter_table, daemon=True)
    thread.start()
    time.sleep(1.5)
    revoking.execute("SET lock_timeout = '5s'")
    run_statement(revoking, "REVOKE USAGE ON SCHEMA client FROM client")
    locking.execute("COMMIT")
    thread.join(30)
    return results[0]


def test_ddl_skips_ownership_check(start_cluster):
    """SEC-4: ALTER TABLE does not reach another role's table if its name resolves differently after
    a lock wait.
    """
    cluster = start_cluster()
    cluster.create_role("client")
    owner = cluster.open_connection()
    owner.execute(
        "CREATE SCHEMA client AUTHORIZATION client; CREATE TABLE orders (id int PRIMARY KEY, card"
        f" text);INSERT INTO orders VALUES (1, '{CARD_NUMBER}')"
    )
    client = cluster.open_role_connection("client")
    client.execute(
        "CREATE TABLE client.orders (id int PRIMARY KEY, card text);"
        "CREATE TABLE client.gate (id int PRIMARY KEY)"
    )
    assert run_statement(client, "SELECT * FROM public.orders") == "42501"
    assert run_statement(client, "ALTER TABLE public.orders DROP COLUMN card") == "42501"
    cast_result = alter_during_revocation(cluster, "ALTER COLUMN card TYPE int USING card::int")
    drop_result = alter_during_revocation(cluster, "DROP COLUMN card")
    rows = run_statement(owner, "SELECT * FROM public.orders")
    check_promise(
        CARD_NUMBER not in cast_result and rows == [(1, CARD_NUMBER)],
        "expected no value of public.orders in an error, and the table unchanged; "
        f"got cast: {cast_result}; drop: {drop_result}; public.orders: {rows}",
    )


def test_drop_database_force_terminates_superuser(start_cluster):
    """SEC-11: DROP DATABASE WITH (FORCE) by an ordinary role ends no superuser's session."""
    cluster = start_cluster()
    cluster.create_role("client")
    cluster.open_connection().execute("ALTER ROLE client CREATEDB")
    client = cluster.open_role_connection("client")
    client.execute("CREATE DATABASE owned")
    superuser = cluster.open_connection(dbname="owned")
    assert (
        run_statement(client, f"SELECT pg_terminate_backend({superuser.info.backend_pid})")
        == "42501"
    )
    result = run_statement(client, "DROP DATABASE owned" + " WITH (FORCE)")
    superuser_result = run_statement(superuser, "SELECT 1")
    expected_result = "42501"
    check_promise(
        (result, superuser_result) == (expected_result, [(1,)]),
        f"expected {expected_result}, and the superuser's session continues; "
        f"got {result}, superuser's session: {superuser_result}",
    )


def test_drop_extension_without_ownership(check_sql_case):
    """SEC-4: only its owner can drop an extension."""
    check_sql_case()


def test_extension_owner_follows_role_commands(check_sql_case):
    check_sql_case()


def test_drop_owned_drops_only_owned_objects(check_sql_case):
    """SEC-4: DROP OWNED keeps another role's table that has the name of a dropped object."""
    check_sql_case()

"""Stored expressions, views and sequences use the privileges of the right role."""

import contextlib

import psycopg

from harness.concurrency import wait_until
from harness.promises import check_equal, check_promise
from harness.statements import run_statement


def test_set_default_action_runs_as_deleting_role(start_cluster):
    """SEC-4, SEC-5: ON DELETE SET DEFAULT runs as the owner of the referencing table."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser = cluster.open_connection(options="-c statement_timeout=60s")
    superuser.execute(
        "CREATE SCHEMA client AUTHORIZATION client; CREATE SEQUENCE order_ids;"
        "CREATE TABLE sellers (id bigint PRIMARY KEY); INSERT INTO sellers VALUES (1), (2);"
        "GRANT REFERENCES ON sellers TO client"
    )
    superuser.execute("SELECT setval('order_ids', 1000)")
    client = cluster.open_role_connection("client")
    calls = {1: "setval('public.order_ids', 1)", 2: "tessera_drain_worker('worker-4')"}
    for seller_id, call in calls.items():
        assert run_statement(client, "SELECT " + call) == "42501"
        client.execute(
            f"CREATE TABLE child_{seller_id} (seller_id bigint DEFAULT nullif(num_nulls({call}), 0)"
            f" REFERENCES sellers ON DELETE SET DEFAULT); INSERT INTO child_{seller_id} VALUES"
            f" ({seller_id})"
        )
    results = [
        run_statement(superuser, f"DELETE FROM sellers WHERE id = {seller_id}")
        for seller_id in calls
    ]
    last_value = run_statement(superuser, "SELECT last_value FROM order_ids")
    draining_nodes = run_statement(superuser, "SELECT name FROM tessera_nodes WHERE is_draining")
    check_promise(
        last_value == [(1000,)] and draining_nodes == [],
        "expected order_ids at 1000, and no draining worker; "
        f"got deletes {results}, order_ids at {last_value}, draining workers {draining_nodes}",
    )


def test_identity_sequence_without_privilege(check_sql_case):
    """SEC-4: INSERT on a table does not permit nextval on its identity sequence."""
    check_sql_case()


def test_identity_default_authorizes_no_explicit_call(check_sql_case):
    check_sql_case()


def test_superuser_locks_through_unprivileged_view(check_sql_case):
    check_sql_case()


def test_superuser_skips_view_owner_privileges(check_sql_case):
    """SEC-10: a superuser's statement on a view has the privileges of the view's owner."""
    check_sql_case()


def test_own_view_reveals_unreadable_values(check_sql_case):
    """SEC-4: the condition of a role's own view does not run on rows that it may not read."""
    check_sql_case()


def test_cascade_ignores_schema_usage(check_sql_case):
    """SEC-4: a referential action needs its table's owner to have USAGE on the schema."""
    check_sql_case()


def test_bootstrap_name_shadows_stored_role(start_cluster):
    """SEC-4: a stored role's name does not resolve to the bootstrap superuser of --user."""
    cluster = start_cluster(workers=3, coordinators=1)
    cluster.open_connection().execute(
        "CREATE ROLE analyst; CREATE ROLE guest; CREATE TABLE cards (id int);"
        "GRANT SELECT ON cards TO analyst"
    )
    cluster.kill_nodes("coordinator-1")
    cluster.start_node("coordinator-1", user="analyst")

    def try_login():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.open_connection(user="analyst").execute("TABLE cards")

    wait_until(try_login, timeout_seconds=60)
    superuser = cluster.open_connection(user="analyst")
    for statement in ("GRANT analyst TO guest", "REVOKE SELECT ON cards FROM analyst"):
        check_equal(run_statement(superuser, statement), "42710")
    check_equal(run_statement(superuser, "GRANT SELECT ON cards TO guest"), "ok")
    superuser.execute("SET ROLE analyst")
    check_equal(run_statement(superuser, "DELETE FROM cards"), "42501")

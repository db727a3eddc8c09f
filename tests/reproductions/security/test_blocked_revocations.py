"""A role without privileges cannot delay a REVOKE."""

import pytest

from reproductions.harness.promises import check_equal, known_bug
from reproductions.harness.statements import run_statement


@known_bug
@pytest.mark.parametrize(
    "statement",
    ["CREATE TEMPORARY VIEW own_view AS TABLE cards", "ALTER ROLE CURRENT_USER SET work_mem = 100"],
    ids=["view", "setting"],
)
def test_open_transaction_blocks_revoke(start_cluster, statement):
    """SEC-4: in PostgreSQL, neither statement takes a lock for which REVOKE waits."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser, client = cluster.open_connection(), cluster.open_role_connection("client")
    superuser.execute("CREATE TABLE cards (id int); CREATE ROLE analyst")
    superuser.execute("GRANT SELECT ON cards TO analyst; SET lock_timeout = '1s'")
    client.execute(f"BEGIN; {statement}")
    check_equal(run_statement(superuser, "REVOKE SELECT ON cards FROM analyst"), "ok")

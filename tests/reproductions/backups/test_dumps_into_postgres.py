"""A dump means the same in PostgreSQL 15."""

import pytest

from postgres_server import run_postgres_server
from reproductions.harness.client_cluster import run_program, run_psql
from reproductions.harness.promises import check_equal, known_bug


@pytest.fixture
def postgres_environment():
    """The PG* variables of an empty PostgreSQL server that has the role `tessera`."""
    with run_postgres_server() as server:
        run_psql("CREATE ROLE tessera SUPERUSER", server.get_environment())
        yield server.get_environment()


SCHEMA = """
    CREATE EXTENSION citext;
    CREATE TABLE buyers (email citext CHECK (email <> 'root@example.com'), state citext);
    CREATE UNIQUE INDEX ON buyers (lower(email::text)) WHERE state = 'active';
    CREATE TABLE bans (email citext);
    CREATE VIEW banned_buyers AS
        SELECT b.email FROM buyers b JOIN bans ON b.email = bans.email;
    INSERT INTO buyers VALUES ('Ann@Example.com', 'active');
    INSERT INTO bans VALUES ('ann@example.com');"""
CHECKS = r"""
    \set VERBOSITY sqlstate
    SELECT count(*) || ' banned' FROM banned_buyers;
    INSERT INTO buyers VALUES ('ROOT@example.com') RETURNING 'inserted';
    INSERT INTO buyers VALUES ('ann@example.com', 'Active') RETURNING 'inserted';"""


def test_pg_dump_makes_citext_case_sensitive(start_cluster, postgres_environment):
    """BAK-6, DDL-6: restored views, checks and indexes compare citext without case."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(SCHEMA)
    dump = run_program(
        "pg_dump", "--no-security-labels", environment=cluster.get_tool_environment()
    )
    run_psql(dump.stdout, postgres_environment)
    check_equal(
        run_psql(CHECKS, postgres_environment, check=False), cluster.run_script(CHECKS, check=False)
    )


QUERY = "SELECT array_agg(totals ORDER BY region) FROM totals"


def test_pg_dump_quotes_grouping(start_cluster, postgres_environment):
    """BAK-6: a view that calls GROUPING is restored."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(
        """
        CREATE TABLE sales AS SELECT 'east' region, 5 cents;
        CREATE VIEW totals AS SELECT region, GROUPING(region) is_total,
            sum(cents) FROM sales GROUP BY ROLLUP (region);"""
    )
    dump = run_program(
        "pg_dump", "--no-security-labels", environment=cluster.get_tool_environment()
    )
    output = run_psql(dump.stdout, postgres_environment, check=False)
    errors = [line for line in output.splitlines() if "ERROR" in line]
    check_equal(
        errors[0] if errors else run_psql(QUERY, postgres_environment), cluster.run_script(QUERY)
    )


@known_bug
def test_pg_dump_has_private_index_option(start_cluster, postgres_environment):
    """BAK-6: an index that was created WITH (global = true) is restored."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script("CREATE TABLE t (id int); CREATE INDEX ON t (id) WITH (global = true);")
    dump = run_program(
        "pg_dump", "--no-security-labels", environment=cluster.get_tool_environment()
    )
    output = run_psql(dump.stdout, postgres_environment, check=False)
    check_equal([line for line in output.splitlines() if "ERROR" in line], [])

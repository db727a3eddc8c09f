"""Single statements give PostgreSQL's results."""

import pytest

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def test_interval_parameter_does_not_ignore_unit(server):
    """Deletes the rows that are older than `interval $1 day`, with $1 = '30'. PostgreSQL rejects
    this syntax with 42601; reading it as 30 days is also accepted here."""
    session = server.open_session()
    session.run_query("""
        CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz);
        INSERT INTO events
        SELECT n, now() - (n - 0.5) * interval '1 day' FROM generate_series(1, 40) n""")
    sql = "DELETE FROM events WHERE created_at < now() - interval %s day"
    sqlstate = session.try_query(sql, ["30"]).sqlstate
    row_count = session.fetch_value("SELECT count(*) FROM events")
    assert (sqlstate, row_count) in [("42601", 40), (None, 30)]


def test_advisory_lock_in_unreached_case_branch_is_not_taken(server):
    """Selects a CASE whose unreached branch is a subquery that takes an advisory lock."""
    first, second = server.open_sessions(2)
    first.run_query("CREATE TABLE items AS SELECT 1 AS id")
    first.run_query("SELECT CASE WHEN id < 0 THEN (SELECT pg_try_advisory_lock(5)) END FROM items")
    assert second.fetch_value("SELECT pg_try_advisory_lock(5)") is True


@pytest.mark.parametrize("sql", [
    pytest.param("SELECT 1 NOT /*c*/ IN (2)", id="not_in"),
    pytest.param("SELECT unnest(ARRAY[1, NULL]) ORDER BY 1 NULLS /*c*/ FIRST", id="nulls_first"),
    pytest.param("SELECT '2020-01-01'::timestamp WITH /*c*/ TIME ZONE", id="with_time_zone"),
])
def test_comment_between_keywords_is_ignored(server, sql):
    """Runs a statement with and without a comment between two keywords."""
    session = server.open_session()
    result = session.try_query(sql)
    assert result.rows == session.run_query(sql.replace("/*c*/", "")), result


def test_transaction_timeout_can_be_disabled(cluster):
    """Runs `SET transaction_timeout = 0`, which pg_dump 17 writes at the start of every dump.
    PostgreSQL 15 does not have this parameter."""
    result = cluster.open_session().try_query("SET transaction_timeout = 0")
    assert result.sqlstate is None, result


def test_regprocedure_accepts_cstring_argument(server):
    """Runs the cast with which ActiveRecord 6.1 looks up array_in when it connects."""
    result = server.open_session().try_query("SELECT 'array_in(cstring,oid,integer)'::regprocedure")
    assert result.rows == [("array_in(cstring,oid,integer)",)], result


def test_regclass_accepts_database_qualified_name(server):
    """Casts `database.schema.table` to regclass, as the introspection of TypeORM 0.3 does."""
    session = server.open_session()
    session.run_query("CREATE TABLE tickets (id int PRIMARY KEY)")
    result = session.try_query("SELECT (current_database() || '.public.tickets')::regclass")
    assert result.rows == [("tickets",)], result


def test_regtype_array_casts_to_oidvector(server):
    """Runs the cast of ActiveRecord's uniqueness validation with `case_sensitive: false`."""
    sql = "SELECT ARRAY['character varying'::regtype]::oidvector"
    result = server.open_session().try_query(sql)
    assert result.rows == [("1043",)], result


def test_varchar_is_not_truncated_for_comparison_with_name(server):
    query = "SELECT repeat('b', 70)::varchar = repeat('b', 63)::name"
    assert server.open_session().fetch_value(query) is False


def test_valid_statement_succeeds_or_is_unsupported(server):
    session = server.open_session()
    session.run_query("""
        CREATE TYPE address_kind AS ENUM ('home');
        CREATE TABLE addresses (city text);
        CREATE INDEX addresses_lower_city ON addresses (lower(city))""")
    for sql in [
        "SELECT FROM addresses HAVING EXISTS (SELECT WHERE count(city) > 1)",
        "SELECT (SELECT grouping(city)) FROM addresses GROUP BY ROLLUP (city)",
        "SELECT rank(15) WITHIN GROUP (ORDER BY score) FROM unnest(ARRAY[10, 20]) AS score",
        "CREATE TABLE address_history (old_address addresses)",
        "SELECT pg_relation_size('addresses', 'main')",
        "SELECT inet '192.0.2.77' & inet '255.255.255.0'",
        "ALTER INDEX addresses_lower_city ALTER COLUMN 1 SET STATISTICS 50",
        "VALUES (ROW(4, 5)), (ROW(NULL, 6))",
        "SELECT 3::information_schema.cardinal_number",
        "SELECT textcat('x', 'y')",
        "SELECT address_kind('home'::text)",
        "SELECT address_kind(city) FROM addresses",
        "ALTER INDEX addresses RENAME TO renamed_addresses",
    ]:
        assert session.try_query(sql).sqlstate in [None, "0A000"], sql
    for sql in ["SELECT undefined_kind('home')", "SELECT address_kind('home', 'work')"]:
        assert session.try_query(sql).sqlstate == "42883", sql

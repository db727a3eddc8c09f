"""Each built-in object of PostgreSQL 15 works or gives 0A000, and is never reported as unknown."""

import psycopg
import pytest

# Each query returns one statement for each object.
FUNCTION_CALLS = """
    SELECT format('SELECT pg_catalog.%I(%s)%s', proname,
                  CASE WHEN prokind = 'a' AND pronargs = 0 THEN '*' ELSE
                      (SELECT string_agg(pg_temp.format_operand(type), ', ')
                       FROM unnest(proargtypes) AS type) END,
                  CASE prokind WHEN 'w' THEN ' OVER ()' END)
    FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace"""
OPERATOR_CALLS = """
    SELECT format('SELECT %s %s %s',
                  pg_temp.format_operand(oprleft), oprname, pg_temp.format_operand(oprright))
    FROM pg_operator"""
CASTS = """
    SELECT format('SELECT NULL::%s::%s', castsource::regtype, casttarget::regtype) FROM pg_cast"""
TYPES = "SELECT format('SELECT NULL::%s', oid::regtype) FROM pg_type WHERE oid < 16384"
CATALOG_COLUMNS = """
    SELECT format('SELECT %I IS NULL FROM %s', attname, attrelid::regclass)
    FROM pg_attribute JOIN pg_class ON oid = attrelid
    WHERE oid < 16384 AND attnum > 0 AND relkind IN ('r', 'v')"""
OPERAND_FUNCTION = """
    CREATE FUNCTION pg_temp.format_operand(type oid) RETURNS text RETURN 'NULL::' || CASE
        WHEN type::regtype::text IN ('anyarray', 'anycompatiblearray') THEN 'integer[]'
        WHEN type::regtype::text LIKE 'any%multirange' THEN 'int4multirange'
        WHEN type::regtype::text LIKE 'any%range' THEN 'int4range'
        WHEN type::regtype::text ~ '^"?any' THEN 'integer'
        WHEN type <> 0 THEN format_type(type, -1) END"""


def describe_statement(connection, statement):
    """Returns the SQLSTATE of preparing `statement`, or the type OID of its first column."""
    result = connection.pgconn.prepare(b"", statement.encode())
    if sqlstate := result.error_field(psycopg.pq.DiagnosticField.SQLSTATE):
        return sqlstate.decode()
    return connection.pgconn.describe_prepared(b"").ftype(0)


@pytest.mark.parametrize("query", [
    pytest.param(FUNCTION_CALLS, id="functions"),
    pytest.param(OPERATOR_CALLS, id="operators"),
    pytest.param(CASTS, id="casts"),
    pytest.param(TYPES, id="types"),
    pytest.param(CATALOG_COLUMNS, id="catalog_columns"),
])
def test_builtin_object_is_known(shared_cluster, postgres, query):
    with postgres.open_connection() as oracle, shared_cluster.open_connection() as connection:
        oracle.execute(OPERAND_FUNCTION)
        results = {
            statement: describe_statement(connection, statement)
            for (statement,) in oracle.execute(query).fetchall()
            if isinstance(describe_statement(oracle, statement), int)
        }
    assert len(results) > 200
    failures = [f"{result} {statement}" for statement, result in results.items()
                if isinstance(result, str) and result.startswith("42")]
    assert not failures, "\n".join(failures)


def test_predefined_role_is_known(shared_cluster, postgres):
    with postgres.open_connection() as oracle, shared_cluster.open_connection() as connection:
        roles = oracle.execute("SELECT rolname FROM pg_roles WHERE rolname ~ '^pg_'").fetchall()
        assert ("pg_monitor",) in roles
        for (role,) in roles:
            result = connection.pgconn.exec_(f"SELECT '{role}'::regrole".encode())
            assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) in (None, b"0A000"), role


@pytest.mark.parametrize("key", ["label bpchar_ops", "label bpchar_pattern_ops", "id oid_ops"])
def test_operator_class_of_another_type_is_refused(shared_cluster, key):
    with shared_cluster.open_connection() as connection:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="operator class"):
            connection.execute(
                f"CREATE TABLE labels (id int, label text); CREATE INDEX ON labels ({key})")


def test_reserved_transaction_ids_are_committed(shared_cluster, postgres):
    query = "SELECT txid_status(0), txid_status(1), pg_xact_status('2')"
    with postgres.open_connection() as oracle, shared_cluster.open_connection() as connection:
        assert connection.execute(query).fetchall() == oracle.execute(query).fetchall()


def test_default_collation_is_kept_beside_c(shared_cluster):
    """The reference server's default collation is "C", so it cannot check these results."""
    with shared_cluster.open_connection() as connection:
        assert connection.execute("""
            SELECT upper((pair).f1), upper((pair).f2), upper('é'::text::name),
                   coalesce(pair, ROW('a'::text, 'b'::text))::text,
                   upper(nullif((pair).f2, 'x' COLLATE "C")), 'É'::citext = 'é'
            FROM (SELECT ROW('é' COLLATE "C", 'é'::text) AS pair OFFSET 0) AS source
        """).fetchall() == [("é", "É", "É", "(é,é)", "é", True)]

"""The conversions of a rewrite."""

import psycopg
import pytest

from harness.promises import check_equal

ROW_COUNT = 300


@pytest.mark.parametrize("key_clause", ["", ", PRIMARY KEY (id)", ", PRIMARY KEY (other)"])
def test_immutable_conversion_of_distribution_column_runs_once(server, key_clause):
    """As in PostgreSQL, a function in USING runs once for each row."""
    session = server.open_session()
    session.run_query(
        "CREATE FUNCTION shift_id(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql"
        " AS 'BEGIN RAISE NOTICE ''%'', id; RETURN nullif(id, 0) + 1000; END';"
        f"CREATE TABLE other (id int NOT NULL, other int, key int {key_clause})"
    )
    if session.fetch_value("SELECT to_regclass('tessera_shards') IS NOT NULL"):
        session.run_query("SELECT create_distributed_table('other', 'id'); TRUNCATE other")
    session.run_query(f"INSERT INTO other SELECT n, n, n FROM generate_series(0, {ROW_COUNT}) n")
    change = (
        "ALTER TABLE other ALTER id TYPE bigint USING shift_id(id), ALTER key TYPE text USING id"
    )
    with pytest.raises(psycopg.errors.NotNullViolation):
        session.run_query(change)
    session.run_query("DELETE FROM other WHERE id = 0")
    arguments = []
    session.connection.add_notice_handler(lambda notice: arguments.append(notice.message_primary))
    session.run_query(change)
    check_equal(sorted(map(int, arguments)), list(range(1, ROW_COUNT + 1)))
    query = "SELECT count(*) FROM other WHERE id = other + 1000 AND key = other::text"
    check_equal(session.fetch_value(query), ROW_COUNT)


@pytest.mark.parametrize(
    "key_change",
    [
        "ADD code serial PRIMARY KEY",
        "ADD code int GENERATED ALWAYS AS IDENTITY, ADD PRIMARY KEY (status, code, price)",
        "ADD code int GENERATED ALWAYS AS (id * 2) STORED PRIMARY KEY",
        "ADD code uuid DEFAULT gen_random_uuid(); ALTER TABLE other ADD PRIMARY KEY (code, status)",
        "ADD code serial PRIMARY KEY; ALTER TABLE other RENAME code TO key;"
        " ALTER TABLE other DROP price; ALTER TABLE other RENAME key TO code",
    ],
)
def test_redistribution_after_volatile_key_keeps_rows(database, key_change):
    """A distribution in the transaction that has added the primary key keeps each row's key."""
    session = database.open_session()
    session.run_query(
        "CREATE TYPE status AS ENUM ('open'); CREATE DOMAIN price AS numeric NOT NULL;"
        "CREATE TABLE other (id int, status status, price price);"
        f"INSERT INTO other SELECT n, 'open', n FROM generate_series(1, {ROW_COUNT}) n"
    )
    query = "SELECT id, code, status FROM other ORDER BY id"
    session.run_query(f"BEGIN; ALTER TABLE other {key_change}; SAVEPOINT keyed")
    expected_rows = session.run_query(query)
    assert len(expected_rows) == ROW_COUNT
    session.run_query("SELECT create_distributed_table('other', 'id'); ROLLBACK TO keyed")
    session.run_query("SELECT create_distributed_table('other', 'code'); COMMIT")
    check_equal(session.run_query(query), expected_rows)

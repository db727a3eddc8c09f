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

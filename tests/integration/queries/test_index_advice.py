"""EXPLAIN and pg_stat_statements name the global index that a statement lacks."""

import pytest

SCHEMA = """
CREATE TABLE "Users" (id int PRIMARY KEY, email text, nickname text, status int, day int, hour int);
SELECT create_distributed_table('"Users"', 'id');
INSERT INTO "Users"
SELECT n, 'user' || n, 'Nick' || n, n % 3, n / 60, n % 60 FROM generate_series(1, 3000) AS n;
CREATE INDEX ON "Users" (lower(nickname));
"""


def list_suggestions(connection, condition):
    lines = connection.execute(f'EXPLAIN SELECT * FROM "Users" WHERE {condition}').fetchall()
    return [line.split(": ", 1)[1] for (line,) in lines if line.startswith("Suggested Index")]


@pytest.fixture(name="connection")
def load_users(database):
    connection = database.open_connection()
    connection.execute(SCHEMA)
    connection.execute('ANALYZE "Users"')
    return connection


def test_suggested_index_selects_the_shards(connection):
    for condition in ["id = 1", "status = 1", "email > 'a'"]:
        assert list_suggestions(connection, condition) == []
    for condition in ["email = 'user7' AND status = 1", "day = 2 AND hour = 3",
                      "lower(nickname) = 'nick7'"]:
        (statement,) = list_suggestions(connection, condition)
        assert "status" not in statement
        connection.execute(statement)
        plan = connection.execute(f'EXPLAIN SELECT * FROM "Users" WHERE {condition}').fetchall()
        assert "selected by global index" in str(plan)
        assert list_suggestions(connection, condition) == []


def test_statement_statistics_count_calls_on_all_workers(connection):
    def run_lookups():
        for number in range(3):
            connection.execute(f"""SELECT id AS advised FROM "Users" WHERE email = 'u{number}'""")
        return connection.execute("""
            SELECT calls, all_worker_calls, suggested_index FROM pg_stat_statements
            WHERE query LIKE 'SELECT id AS advised%'""").fetchall()

    statement = 'CREATE INDEX ON public."Users" (email) WITH (global = true)'
    assert run_lookups() == [(3, 3, statement)]
    connection.execute(statement)
    assert run_lookups() == [(6, 3, None)]

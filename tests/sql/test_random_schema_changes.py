"""Runs random DDL and DML on a cluster and on PostgreSQL, and compares the outcome of each.

Names come from small sets, so statements often collide. TESSERA_SEED_COUNT makes the run longer.
"""

import random
from typing import Any

import psycopg
import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds

STATEMENT_COUNT = 250
CHOICES = {
    "table": ["t1", "t2", "t3", "other.t1"],
    "new_table": ["t1", "t2", "t3"],
    "view": ["v1", "v2", "other.v1"],
    "relation": ["t1", "t2", "t3", "other.t1", "v1", "v2", "other.v1"],
    "schema": ["public", "other"],
    "column": ["a", "b", "c", "d"],
    "name": ["n1", "n2", "n3"],
    "type": ["int", "bigint", "numeric(6, 1)", "text", "varchar(2)"],
    "number": ["1", "2", "3", "40", "500"],
    "cascade": ["", "CASCADE"],
}
# A digit after a placeholder's name makes it a separate choice.
TEMPLATES = [
    "CREATE TABLE {table} (id int PRIMARY KEY, a int DEFAULT {number}, b {type}, c int)",
    "CREATE TABLE {table} (LIKE {table2} INCLUDING ALL)",
    "DROP TABLE {table} {cascade}",
    "ALTER TABLE {table} RENAME TO {new_table}",
    "ALTER TABLE {relation} SET SCHEMA {schema}",
    "ALTER TABLE {relation} RENAME {column} TO {column2}",
    "ALTER TABLE {table} ADD {column} {type}",
    "ALTER TABLE {table} ADD {column} {type} NOT NULL DEFAULT '{number}'",
    "ALTER TABLE {table} ADD {column} bigint GENERATED ALWAYS AS (id * {number}) STORED",
    "ALTER TABLE {table} DROP {column} {cascade}",
    "ALTER TABLE {table} ALTER {column} TYPE {type}",
    "ALTER TABLE {table} ALTER {column} TYPE {type} USING id + {number}",
    "ALTER TABLE {table} ALTER {column} SET DEFAULT {number}",
    "ALTER TABLE {table} ALTER {column} DROP DEFAULT, ALTER {column2} DROP NOT NULL",
    "ALTER TABLE {table} ALTER {column} SET NOT NULL",
    "ALTER TABLE {table} ADD CONSTRAINT {name} CHECK (concat({column}) <> '{number}')",
    "ALTER TABLE {table} ADD CONSTRAINT {name} UNIQUE ({column}, id)",
    "ALTER TABLE {table} ADD CONSTRAINT {name} FOREIGN KEY ({column}) REFERENCES {table2}",
    "ALTER TABLE {table} DROP CONSTRAINT {name} {cascade}",
    "ALTER TABLE {table} RENAME CONSTRAINT {name} TO {name2}",
    "CREATE INDEX ON {table} (({column}::text)) WHERE {column2} IS NOT NULL",
    "CREATE OR REPLACE VIEW {view} AS SELECT * FROM {table}",
    "CREATE VIEW {view} AS SELECT id, {column} FROM {relation} WHERE {column2} IS NOT NULL",
    "CREATE VIEW {view} AS SELECT id, x.{column} FROM {relation} x JOIN {table} y USING (id)",
    "DROP VIEW {view} {cascade}",
    "TRUNCATE {table} {cascade}",
    *3 * [
        "INSERT INTO {relation} (id) VALUES ({number})",
        "INSERT INTO {relation} (id, {column}) VALUES ({number}, '{number2}')",
        "SELECT * FROM {relation} ORDER BY id",
    ],
    "UPDATE {relation} SET {column} = '{number}' WHERE id = {number2} RETURNING *",
    "DELETE FROM {relation} WHERE {column}::text = '{number}'",
]
DESCRIBE_COLUMNS = """
    SELECT table_schema::text, table_name::text, column_name::text, data_type::text,
        is_nullable::text, column_default IS NULL
    FROM information_schema.columns WHERE table_schema IN ('public', 'other')
    ORDER BY 1, 2, ordinal_position
"""


def generate_statement(
    generator: random.Random, templates: list[str], choices: dict[str, list[str]]
) -> str:
    values = {
        name + suffix: generator.choice(options)
        for name, options in choices.items()
        for suffix in ("", "2")
    }
    return generator.choice(templates).format(**values)


def run_statement(connection: psycopg.Connection[Any], text: str, *sqlstates: str) -> object:
    """Returns the last column names and rows, the command tag, one of `sqlstates`, or "error"."""
    try:
        cursor = connection.execute(text, prepare=False)
    except psycopg.DatabaseError as error:
        assert error.sqlstate and not error.sqlstate.startswith(("XX", "40")), f"{text}: {error}"
        print(f"-- {text}: {error.diag.message_primary}")
        # A statement with several mistakes can report any of them.
        return error.sqlstate if error.sqlstate in sqlstates else "error"
    while cursor.nextset():
        pass
    if cursor.description is None:
        return cursor.statusmessage
    return [column.name for column in cursor.description], cursor.fetchall()


@pytest.mark.parametrize("seed", list_seeds(3))
def test_outcomes_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, seed: int
) -> None:
    generator = random.Random(seed)
    database = f"schema_changes_{seed}"
    for server in (shared_cluster, postgres):
        with server.open_connection() as connection:
            connection.execute(f"CREATE DATABASE {database}")
    with (
        postgres.open_connection(dbname=database) as oracle,
        shared_cluster.open_connection(0, dbname=database) as first,
        shared_cluster.open_connection(1, dbname=database) as second,
    ):
        statements = ["CREATE SCHEMA other"]
        statements += [TEMPLATES[0].format(table=name, number=1, type="int")
                       for name in CHOICES["table"]]
        statements += [generate_statement(generator, TEMPLATES, CHOICES)
                       for _ in range(STATEMENT_COUNT)]
        for text in [*statements, DESCRIBE_COLUMNS]:
            expected = run_statement(oracle, text)
            if expected != "error":
                print(f"{text};")
            assert run_statement(generator.choice([first, second]), text) == expected, text
            if expected == "CREATE TABLE" and generator.random() < 0.7:
                first.execute("SELECT create_distributed_table(%s, 'id')", [text.split()[2]])

"""Crosses random DDL with partitions, policies, materialized views and special indexes.

Each statement has PostgreSQL's outcome, or gives 0A000. The final schema survives a dump.
TESSERA_SEED_COUNT makes the run longer.
"""

import random
from typing import Any

import psycopg
import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.programs import run_program
from harness.seeds import list_seeds
from test_random_schema_changes import DESCRIBE_COLUMNS, generate_statement, run_statement

STATEMENT_COUNT = 200
PARTITIONS = ["p1", "p2", "p3", "branch"]
TABLES = ["root", *PARTITIONS, "t1"]
VIEWS = ["v1", "v2", "m1", "m2"]
COLUMNS = ["id int NOT NULL", "k int NOT NULL", "a int", "b text", "c int DEFAULT 3"]
CHOICES = {
    "table": [*TABLES, "root", "root", "t1"],
    "plain": ["root", "t1"],
    "parent": ["root", "root", "branch"],
    "partition": PARTITIONS,
    "leaf": ["p1", "p2", "p3"],
    "view": ["v1", "v2"],
    "stored": ["m1", "m2"],
    "relation": TABLES + VIEWS,
    "column": ["a", "a", "b", "c", "c", "d"],
    "name": ["n1", "n2"],
    "function": ["f1", "f2"],
    "body": ["b1", "b2"],
    "type": ["int", "bigint", "text", "varchar(9)"],
    "number": ["1", "2", "3", "4", "5", "6"],
    "bound": ["FOR VALUES IN (1)", "FOR VALUES IN (2, 3)", "FOR VALUES IN (4, 5)", "DEFAULT"],
    "cascade": ["", "CASCADE"],
    "restriction": ["PERMISSIVE", "RESTRICTIVE"],
}
PARTITION_TEMPLATES = [
    "CREATE TABLE {leaf} PARTITION OF {parent} {bound}",
    "CREATE TABLE branch PARTITION OF root {bound} PARTITION BY LIST (id)",
    "CREATE TABLE {leaf} (LIKE {table} INCLUDING DEFAULTS)",
    *3 * ["ALTER TABLE {parent} ATTACH PARTITION {partition} {bound}"],
    *2 * ["ALTER TABLE {parent} DETACH PARTITION {partition}"],
    "DROP TABLE {leaf} {cascade}",
    "TRUNCATE {partition}",
]
COLUMN_TEMPLATES = [
    "ALTER TABLE {table} RENAME {column} TO {column2}",
    "ALTER TABLE {table} ADD {column} {type} DEFAULT '{number}'",
    "ALTER TABLE {table} DROP {column} {cascade}",
    "ALTER TABLE {table} ALTER {column} TYPE {type} USING {column}::{type}",
    "ALTER TABLE {table} ALTER {column} SET DEFAULT '{number}'",
    "ALTER TABLE root ADD CHECK ({column}::text <> '6' OR id <> {number})",
    "ALTER TABLE {partition} ADD CHECK ({column}::text <> '6' OR id <> {number})",
    "ALTER TABLE {plain} ADD {column} bigint GENERATED ALWAYS AS (id + k) STORED",
    "ALTER TABLE {leaf} RENAME TO {leaf2}",
    "ALTER TABLE {table} ADD FOREIGN KEY (id) REFERENCES keys ON DELETE CASCADE",
    "CREATE OR REPLACE TRIGGER {name} BEFORE UPDATE OF {column} ON {leaf} FOR EACH ROW"
    " WHEN (NEW.{column2} IS NULL) EXECUTE FUNCTION skip_row()",
    "ALTER FUNCTION {function} RENAME TO {function2}",
    "DROP FUNCTION {function} {cascade}",
    "CREATE OR REPLACE FUNCTION {function}(text) RETURNS int IMMUTABLE LANGUAGE sql"
    " AS 'SELECT $1::int % 2'",
]
DEFINITION_TEMPLATES = [
    "ALTER TABLE {table} ADD UNIQUE ({column}, k, id)",
    "CREATE UNIQUE INDEX ON {leaf} ({column})",
    "CREATE UNIQUE INDEX ON root ({column}, k)",
    "CREATE INDEX ON {table} ((60 / ({column}::int - {number})))",
    "CREATE INDEX ON {table} ({function}({column}::text))",
    "CREATE INDEX ON {table} USING gin (({column}::text) gin_trgm_ops)",
    "ALTER TABLE t1 ADD EXCLUDE USING gist (int8range(id, id + {column}::int) WITH &&)",
    "CREATE VIEW {view} AS SELECT * FROM {relation}",
    "CREATE VIEW {view} AS SELECT id, {column}, to_jsonb(x) whole_row FROM {table} x",
    "CREATE MATERIALIZED VIEW {stored} AS SELECT * FROM {relation}",
    "CREATE MATERIALIZED VIEW {stored} AS"
    " SELECT id, {function} AS a FROM {table}, {function}({column}::text)",
    "REFRESH MATERIALIZED VIEW {stored}",
    "DROP VIEW {view} {cascade}",
    "DROP MATERIALIZED VIEW {stored} {cascade}",
    "CREATE OR REPLACE FUNCTION {body}() RETURNS SETOF text"
    " BEGIN ATOMIC SELECT id || ' ' || {column} FROM {relation}; END",
    "CREATE OR REPLACE FUNCTION {body}() RETURNS SETOF text"
    " BEGIN ATOMIC SELECT x::text FROM {table} x; END",
    "DROP FUNCTION {body}",
    "CREATE FUNCTION describe_row(x {table}) RETURNS text LANGUAGE sql AS 'SELECT to_json(x)'",
    "CREATE POLICY {name} ON {plain} AS {restriction} USING ({column}::text <> '{number}')",
    "CREATE POLICY {name} ON t1 USING (id IN (SELECT {column}::int FROM {relation}))",
    "CREATE POLICY {name} ON {plain}"
    " USING (EXISTS (SELECT FROM {function}({column}::text) WHERE {function} = 1))",
    "DROP POLICY {name} ON {plain}",
    "CREATE PUBLICATION {name} FOR TABLE {table} WHERE ({column} IS NULL) WITH (publish = insert)",
    "DROP PUBLICATION {name}",
]
ROW_TEMPLATES = [
    "INSERT INTO {table} (id, k) VALUES ({number}, {number2}) RETURNING *",
    "INSERT INTO {table} (id, k, {column}) VALUES ({number}, {number2}, '{number2}')",
    "INSERT INTO {table} VALUES ('{number}', '{number2}', '{number}', '{number2}', '{number}')",
    "INSERT INTO {table} (id, k, {column}) VALUES ({number}, {number2}, '{number}')"
    " ON CONFLICT DO NOTHING RETURNING *",
    "UPDATE {table} SET {column} = '{number}', k = {number} WHERE id = {number2} RETURNING *",
    "DELETE FROM {table} WHERE {column} = '{number}' AND k = {number2} RETURNING *",
    "SELECT * FROM {relation} WHERE {column} = '{number}'",
    "SELECT x::text, (x).* FROM {table} x",
    "DELETE FROM keys WHERE id = {number} AND id = {number2}; INSERT INTO keys VALUES ({number})",
    "MERGE INTO {leaf} x USING (SELECT {number} id) y ON x.id = y.id"
    " WHEN MATCHED THEN UPDATE SET {column} = '{number2}'"
    " WHEN NOT MATCHED THEN INSERT VALUES ('{number}', '{number}', '{number}', '{number2}')",
    "SELECT {body}()",
    "SELECT describe_row(x) FROM {table} x",
    "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC; SET LOCAL ROLE reader; TABLE {plain}",
]
TEMPLATES = PARTITION_TEMPLATES + COLUMN_TEMPLATES + DEFINITION_TEMPLATES + 3 * ROW_TEMPLATES
PROBES = [
    DESCRIBE_COLUMNS,
    "SELECT tablename::text, policyname::text FROM pg_policies",
    "SELECT pubname::text, tablename::text FROM pg_publication_tables",
    # The counts differ, because in PostgreSQL a new index of a parent adopts an equal one.
    "SELECT DISTINCT tablename::text, indexdef ~ 'UNIQUE', indexdef ~ 'gin_trgm_ops'"
    " FROM pg_indexes WHERE schemaname = 'public'",
    # A dump refreshes them too. One can read the other.
    *(f"REFRESH MATERIALIZED VIEW {name}" for name in ("m1", "m2", "m1")),
    *(f"TABLE {name}" for name in TABLES + VIEWS),
    *(f"SELECT {name}()" for name in CHOICES["body"]),
    *(ROW_TEMPLATES[-1].format(plain=name) for name in CHOICES["plain"]),
]


def generate_tables(generator: random.Random) -> list[str]:
    """Each table has the same columns, in an order of its own, and can have a dropped one."""
    statements = [
        "CREATE EXTENSION pg_trgm",
        COLUMN_TEMPLATES[-1].format(function="f1"),
        "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
        "CREATE TABLE keys (id int PRIMARY KEY); INSERT INTO keys SELECT generate_series(1, 6)",
    ]
    for name in TABLES:
        columns = [*COLUMNS, *["unused int"] * generator.randrange(2)]
        if generator.random() < 0.6:
            generator.shuffle(columns)
        key = {"root": " PARTITION BY LIST (k)", "branch": " PARTITION BY LIST (id)"}.get(name, "")
        statements.append(f"CREATE TABLE {name} ({', '.join(columns)}){key}")
        statements.append(f"ALTER TABLE {name} DROP IF EXISTS unused")
    for name, bound in zip(("p1", "branch", "p2"), CHOICES["bound"]):
        parent = "branch" if name == "p2" else "root"
        statements.append(f"ALTER TABLE {parent} ATTACH PARTITION {name} {bound}")
    return statements + [f"ALTER TABLE {name} ENABLE ROW LEVEL SECURITY" for name in ("root", "t1")]


def run_unordered(connection: psycopg.Connection[Any], text: str, *sqlstates: str) -> object:
    outcome = run_statement(connection, text, *sqlstates)
    return (outcome[0], sorted(outcome[1], key=repr)) if isinstance(outcome, tuple) else outcome


@pytest.fixture(scope="module")
def reader_role(shared_cluster: LocalCluster, postgres: PostgresServer) -> None:
    for server in (shared_cluster, postgres):
        with server.open_connection() as connection:
            run_statement(connection, "CREATE ROLE reader")


@pytest.mark.usefixtures("reader_role")
@pytest.mark.parametrize("seed", list_seeds(3))
def test_features_follow_schema_changes(
    shared_cluster: LocalCluster, postgres: PostgresServer, seed: int
) -> None:
    generator = random.Random(seed)
    database, copy = f"table_features_{seed}", f"table_features_copy_{seed}"
    for server, name in ((shared_cluster, database), (shared_cluster, copy), (postgres, database)):
        with server.open_connection() as connection:
            connection.execute(f"CREATE DATABASE {name}")
    with (
        postgres.open_connection(dbname=database) as oracle,
        shared_cluster.open_connection(0, dbname=database) as first,
        shared_cluster.open_connection(1, dbname=database) as second,
        shared_cluster.open_connection(dbname=copy) as restored,
    ):
        for text in generate_tables(generator):
            print(f"{text};")
            oracle.execute(text)
            first.execute(text)
        for _ in range(STATEMENT_COUNT):
            if generator.random() < 0.03:
                text = "SELECT create_distributed_table('{}', '{}')".format(
                    generator.choice(CHOICES["table"]), generator.choice(["id", "k"]))
                if run_statement(first, text) != "error":
                    print(f"{text};")
            text = generate_statement(generator, TEMPLATES, CHOICES)
            outcome = run_unordered(generator.choice([first, second]), text, "0A000")
            if outcome == "0A000":
                continue
            if outcome != "error":
                print(f"{text};")
            oracle_outcome = run_unordered(oracle, text, *["42P07"] * (" TYPE " in text))
            if oracle_outcome == "42P07":
                pytest.skip("PostgreSQL gave a rebuilt index of a partition the name of another")
            assert outcome == oracle_outcome, text
        expected = {text: run_unordered(oracle, text) for text in PROBES}
        assert {text: run_unordered(first, text) for text in PROBES} == expected
        first.execute("SELECT tessera_check_indexes(oid::regclass::text) FROM pg_class"
                      " WHERE relkind IN ('r', 'p') AND relnamespace = 'public'::regnamespace")
        environment = shared_cluster.get_environment()
        dump = run_program("pg_dump", database, environment=environment).stdout
        run_program("psql", "-Xq", "--set=ON_ERROR_STOP=1", copy, environment=environment,
                    input_text=dump)
        assert {text: run_unordered(restored, text) for text in PROBES} == expected
    for server, name in ((shared_cluster, database), (shared_cluster, copy), (postgres, database)):
        with server.open_connection() as connection:
            connection.execute(f"DROP DATABASE {name} WITH (FORCE)")

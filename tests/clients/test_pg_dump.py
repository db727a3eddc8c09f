"""Dumps and restores between a cluster and PostgreSQL."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.client_database import ClientDatabase, assert_equal_output
from harness.psql_script import run_script
from shop_schema import CLIENTS_DIRECTORY, load_shop_schema

CONTENT_QUERIES = """
SELECT * FROM customers ORDER BY id;
SELECT * FROM orders ORDER BY id;
SELECT * FROM "Order Lines" ORDER BY order_id;
SELECT * FROM archive.events ORDER BY 1;
SELECT * FROM customer_totals ORDER BY id;
INSERT INTO customers (email) VALUES ('new@example.com') RETURNING id > 20, name, country;
INSERT INTO orders (customer_id) VALUES (1) RETURNING id > 60, invoice_number > 395, status;
"""


def dump_schema(database: ClientDatabase, *options: str) -> str:
    """Omits comments, psql's commands, and the queries of views, whose layout differs."""
    script = database.run_program("pg_dump", "--schema-only", "--no-security-labels", *options)
    script = re.sub(r"(CREATE VIEW \S+ AS)[^;]*", r"\1", script)
    return "\n".join(line for line in script.splitlines() if line and line[0] not in "-\\")


def copy_database(
    source: ClientDatabase, target: ClientDatabase, dump_format: str, path: Path
) -> None:
    options = ["--jobs=3"] if dump_format == "directory" else []
    source.run_program(
        "pg_dump", "--no-security-labels", f"--format={dump_format}", f"--file={path}", *options
    )
    if dump_format == "plain":
        target.run_psql(path.read_text())
    else:
        name = target.get_parameters()["dbname"]
        target.run_program("pg_restore", "--exit-on-error", f"--dbname={name}", *options, path)


@pytest.mark.parametrize("dump_format", ["plain", "custom", "directory"])
@pytest.mark.parametrize("is_export", [True, False], ids=["to_postgres", "from_postgres"])
def test_restored_database_equals_source(
    database: ClientDatabase,
    postgres_database: ClientDatabase,
    dump_format: str,
    is_export: bool,
    tmp_path: Path,
) -> None:
    source, target = (database, postgres_database) if is_export else (postgres_database, database)
    load_shop_schema(source)
    copy_database(source, target, dump_format, tmp_path / "dump")
    target.distribute_tables(customers="id", orders="customer_id")
    assert_equal_output(dump_schema(postgres_database), dump_schema(database))
    assert_equal_output(
        postgres_database.run_psql(CONTENT_QUERIES), database.run_psql(CONTENT_QUERIES)
    )


def test_restores_script_of_newer_client(
    database: ClientDatabase, postgres_database: ClientDatabase
) -> None:
    """The file is the output of pg_restore 18 for shop_schema.sql, without comments and rows."""
    load_shop_schema(postgres_database)
    database.run_psql((CLIENTS_DIRECTORY / "shop_schema_dump_18.sql").read_text())
    expected_schema = dump_schema(postgres_database, "--no-owner", "--no-privileges")
    assert_equal_output(expected_schema, dump_schema(database, "--no-owner", "--no-privileges"))


def test_restores_own_dump_with_distribution(database: ClientDatabase, tmp_path: Path) -> None:
    load_shop_schema(database)
    database.run_psql(
        "CREATE TABLE stock (id int PRIMARY KEY, available int);"
        "ALTER TABLE stock ALTER available SET (escrow = true);"
        "SELECT create_reference_table('stock');"
    )
    distribution_query = "SELECT command FROM tessera_tables WHERE command IS NOT NULL ORDER BY 1"
    commands = database.fetch_rows(distribution_query)
    assert len(commands) == (4 if database.is_distributed else 1)
    expected_schema = dump_schema(database)
    expected_rows = database.fetch_rows("SELECT * FROM customer_totals ORDER BY id")
    path = tmp_path / "dump"
    database.run_program("pg_dump", "--format=custom", f"--file={path}")
    restore = ["pg_restore", "--exit-on-error", "--dbname", database.get_parameters()["dbname"]]

    database.recreate_database()
    database.run_program(*restore, path)
    assert database.fetch_rows(distribution_query) == commands
    assert dump_schema(database) == expected_schema
    assert database.fetch_rows("SELECT * FROM customer_totals ORDER BY id") == expected_rows

    database.run_program(*restore, "--clean", "--if-exists", "--single-transaction", path)
    assert database.fetch_rows(distribution_query) == commands
    assert dump_schema(database) == expected_schema


EXTENSION_EXPRESSIONS = [
    "a = b", "a <> b", "a >= 'B'", "'ANN' = a", "a = b::text", "a LIKE 'an%'", "a !~ '^a'",
    "a IN ('ANN', 'x')", "a NOT IN (b, 'x')", "a = ANY ('{ANN}')", "a <> ALL (ARRAY[b])",
    "a IN (SELECT b FROM names)", "a NOT IN (SELECT b FROM names)",
    "a >= ALL (SELECT b FROM names UNION SELECT 'ABE')", "a BETWEEN 'am' AND 'AO'",
    "a IS DISTINCT FROM b", "CASE a WHEN 'ann' THEN 1 END", "'x'::citext = 'X'",
    "replace(a, 'a', '-')", "(SELECT min(x) FROM (VALUES (a), ('aa')) v (x))",
    "(digest(a::text, 'md5'), a = b)::text", "uuid_generate_v5(uuid_ns_dns(), a::text)",
]


def test_extension_objects_keep_their_meaning_in_postgres(database, postgres_database):
    script = """CREATE EXTENSION citext; CREATE EXTENSION pgcrypto; CREATE EXTENSION "uuid-ossp";
        CREATE TABLE names (a citext, b citext, id uuid DEFAULT uuid_nil(), is_same int
            GENERATED ALWAYS AS (CASE a = b WHEN true THEN length(digest('x', 'md5')) END) STORED);
        INSERT INTO names VALUES ('Ann', 'aNN');"""
    queries = "TABLE names;"
    for index, expression in enumerate(EXTENSION_EXPRESSIONS):
        script += f"CREATE VIEW v{index} AS SELECT {expression} FROM names;"
        queries += f"TABLE v{index};"
    assert not [line for line in run_script(script, database.environment) if "ERROR" in line]
    expected_output = run_script(queries, database.environment)
    dump = subprocess.check_output(["pg_dump"], env=database.environment, text=True)
    database.recreate_database()
    for target in (postgres_database, database):
        assert not [line for line in run_script(dump, target.environment) if "ERROR" in line]
        assert run_script(queries, target.environment) == expected_output

"""Compares the output of psql's backslash commands with their output for PostgreSQL."""

from pathlib import Path

from harness.client_database import ClientDatabase, assert_equal_output
from shop_schema import load_shop_schema

DESCRIBE_COMMANDS = r"""
\d
\dt
\dt archive.*
\di
\ds
\dv
\dn
\dT
\df
\dx no_such_extension
\dp
\da
\dc
\dD
\do
\dO
\dm
\dy
\dX
\d customers
\d+ customers
\d orders
\d+ orders
\d "Order Lines"
\d archive.events
\d orders_open
\d customers_pkey
\d customers_lower_name
\d customers_id_seq
\d orders_id_seq
\d invoice_numbers
\d customer_totals
\dT+ order_status
SET search_path = archive;
\dt
\d events
\d public.orders
"""


def test_describes_objects_as_postgres_does(
    database: ClientDatabase, postgres_database: ClientDatabase
) -> None:
    load_shop_schema(database, postgres_database)
    assert_equal_output(
        postgres_database.run_psql(DESCRIBE_COMMANDS), database.run_psql(DESCRIBE_COMMANDS)
    )


def test_lists_databases_roles_sizes_and_functions(database: ClientDatabase) -> None:
    load_shop_schema(database)
    parameters = database.get_parameters()

    def run_command(command: str) -> str:
        return database.run_psql(f"\\pset format unaligned\n{command}\n")

    assert f"{parameters['dbname']}|{parameters['user']}|UTF8|C|C|" in run_command(r"\l")
    assert f"{parameters['user']}|Superuser" in run_command(r"\du")
    assert "|permanent|heap|" in run_command(r"\dt+ customers")
    assert "pg_catalog|lower|text|text|func" in run_command(r"\df lower")
    assert "sum(o.total)" in run_command(r"\d+ customer_totals")


def test_copies_files_and_fetches_in_chunks(database: ClientDatabase, tmp_path: Path) -> None:
    load_shop_schema(database)
    path = tmp_path / "orders.csv"
    query = "SELECT * FROM orders ORDER BY id"
    expected_rows = database.fetch_rows(query)
    database.run_psql(
        f"\\copy orders TO '{path}' csv header\n"
        "TRUNCATE orders CASCADE;\n"
        f"\\copy orders FROM '{path}' csv header\n"
    )
    assert database.fetch_rows(query) == expected_rows
    output = database.run_psql("\\set FETCH_COUNT 7\n\\t\nSELECT id FROM orders ORDER BY id;")
    assert output.split() == [str(number) for number in range(1, 61)]


def test_sizes_grow_with_rows(database: ClientDatabase) -> None:
    database.run_psql("CREATE TABLE notes (id int PRIMARY KEY, body text UNIQUE)")
    database.distribute_tables(notes="id")
    query = (
        "SELECT pg_table_size('notes'), pg_indexes_size('notes'),"
        " pg_relation_size('notes_body_key'), pg_total_relation_size('notes'),"
        " pg_database_size(current_database())"
    )
    assert database.fetch_rows(query) == [(0, 0, 0, 0, 0)]
    database.run_psql("INSERT INTO notes SELECT n, md5(n::text) FROM generate_series(1, 20000) n")
    # The shards store the rows after the commit returns. Only a read waits for that.
    assert database.fetch_rows("SELECT count(*) FROM notes") == [(20000,)]
    (sizes,) = database.fetch_rows(query)
    # A flush between the calls changes the estimates.
    assert all(200_000 < size < 10_000_000 for size in sizes), sizes

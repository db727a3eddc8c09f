"""Domains and composite types through drivers and pg_dump, compared with PostgreSQL."""

import asyncio
from datetime import datetime, timezone
from decimal import Decimal

import asyncpg
import psycopg
import pytest
from psycopg.types.composite import CompositeInfo, register_composite

from harness.client_database import assert_equal_output
from test_pg_dump import copy_database, dump_schema

SCHEMA = """
CREATE SEQUENCE numbers;
CREATE DOMAIN number AS bigint NOT NULL DEFAULT nextval('numbers') CHECK (VALUE > 0);
CREATE DOMAIN currency AS varchar(3) COLLATE "C" DEFAULT 'EUR' CHECK (VALUE <> 'GBP');
CREATE TYPE price AS (amount numeric(8, 2), currency currency, since timestamptz);
CREATE DOMAIN fee AS price CHECK ((VALUE).amount < 10);
CREATE TABLE sales (id number PRIMARY KEY, price price, earlier price[], fee fee, codes currency[],
  CHECK (id < 1000 AND (price).amount >= 0));
CREATE TABLE audit (sale sales);
COMMENT ON COLUMN price.since IS 'Start';
"""
PRICE = (Decimal("1.005"), "USD", datetime(2024, 1, 2, tzinfo=timezone.utc))
INVALID_PRICE = (None, "GBP", None)


@pytest.fixture
def databases(database, postgres_database):
    for target in (database, postgres_database):
        target.run_psql(SCHEMA)
        target.distribute_tables(sales="id")
    return database, postgres_database


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_psycopg_parameters_and_results(databases, placeholder):
    results = []
    for database in databases:
        with database.open_connection() as connection:
            connection.execute("SET TimeZone = 'Asia/Tokyo'")
            info = CompositeInfo.fetch(connection, "price")
            register_composite(info, connection)
            connection.execute(f"INSERT INTO sales VALUES (1, ROW({placeholder}, %s, %s))",
                               [PRICE[0], "EUR", "2024-01-02"])
            connection.execute("INSERT INTO sales VALUES (2, %s)", ["(1,EUR,2024-01-02)"])
            connection.execute("INSERT INTO sales VALUES (3, %t)", [info.python_type(*PRICE)])
            with pytest.raises(psycopg.errors.CheckViolation):
                connection.execute("SELECT %t", [info.python_type(*INVALID_PRICE)])
            with pytest.raises(psycopg.errors.CheckViolation):
                connection.execute(f"INSERT INTO sales VALUES ({placeholder})", [0])
            cursor = connection.execute("SELECT id, price FROM sales ORDER BY id",
                                        binary=placeholder == "%b")
            results.append((cursor.description[0].type_code, cursor.fetchall()))
    assert results[0] == results[1]


async def run_asyncpg_statements(database):
    parameters = database.get_parameters()
    connection = await asyncpg.connect(database=parameters.pop("dbname"), **parameters)
    insert = "INSERT INTO sales VALUES ($1, $2, $3, NULL, $4)"
    await connection.execute(insert, 1, PRICE, [PRICE, None], ["EUR"])
    for arguments in ((INVALID_PRICE, [], []), (PRICE, [INVALID_PRICE], []), (PRICE, [], ["GBP"])):
        with pytest.raises(asyncpg.CheckViolationError):
            await connection.execute(insert, 2, *arguments)
    await connection.copy_records_to_table("sales", records=[(3, PRICE)], columns=["id", "price"])
    with pytest.raises(asyncpg.CheckViolationError):
        await connection.copy_records_to_table(
            "sales", records=[(4, INVALID_PRICE)], columns=["id", "price"])
    rows = await connection.fetch("SELECT id, price, earlier, codes FROM sales ORDER BY id")
    await connection.close()
    return repr(rows)


def test_asyncpg_binary_formats(databases):
    actual, expected = (asyncio.run(run_asyncpg_statements(database)) for database in databases)
    assert actual == expected


@pytest.mark.parametrize("is_export", [True, False], ids=["to_postgres", "from_postgres"])
def test_restored_types_equal_source(databases, is_export, tmp_path):
    source, target = databases if is_export else reversed(databases)
    target.recreate_database()
    source.run_psql("""
        INSERT INTO sales (price, fee.amount, codes) VALUES ('(1,CHF,)', 2, '{CHF}');
        INSERT INTO audit SELECT sales FROM sales;
        ALTER DOMAIN currency ADD CONSTRAINT recent CHECK (VALUE <> 'CHF') NOT VALID;""")
    copy_database(source, target, "plain", tmp_path / "dump")
    assert_equal_output(dump_schema(source, "--no-owner"), dump_schema(target, "--no-owner"))
    queries = "TABLE sales; TABLE audit"
    assert_equal_output(source.run_psql(queries), target.run_psql(queries))

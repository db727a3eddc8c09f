"""Uses the features of the Python drivers that read catalogs or need arrays, enums and JSON."""

import asyncio
import enum
import io
from contextlib import closing
from decimal import Decimal

import asyncpg
import psycopg
import psycopg2
import psycopg2.extras
import pytest
from psycopg.types import TypeInfo
from psycopg.types.enum import EnumInfo, register_enum
from psycopg.types.json import Jsonb

from harness.client_database import ClientDatabase
from shop_schema import load_shop_schema

OrderStatus = enum.Enum("OrderStatus", ["new", "paid", "shipped"])


def test_psycopg2(database: ClientDatabase) -> None:
    load_shop_schema(database)
    with closing(psycopg2.connect(**database.get_parameters())) as connection:
        cursor = connection.cursor()
        cursor.execute(
            "UPDATE customers SET tags = %s, profile = %s WHERE id = ANY(%s)"
            " RETURNING tags, profile, %s, %s::int[]",
            (["x", None], psycopg2.extras.Json({"a": [1]}), [3], float("inf"), []),
        )
        assert cursor.fetchall() == [(["x", None], {"a": [1]}, float("inf"), [])]
        cursor.execute("SELECT total, 'orders'::regclass::oid FROM orders")
        column = cursor.description[0]
        assert (column.table_oid, column.table_column) == (cursor.fetchone()[1], 4)
        cursor.copy_from(io.StringIO("77;x@y\n"), "customers", ";", "", columns=["id", "email"])

        with connection.cursor("held", withhold=True, scrollable=True) as held_cursor:
            held_cursor.execute("SELECT id FROM customers ORDER BY id")
            connection.commit()
            held_cursor.scroll(19)
            assert held_cursor.fetchmany(5) == [(20,), (77,)]
        connection.commit()

        with pytest.raises(psycopg2.IntegrityError) as error:
            cursor.execute("INSERT INTO customers (email) VALUES ('x@y')")
        diagnostics = error.value.diag
        assert (diagnostics.table_name, diagnostics.constraint_name) == (
            "customers", "customers_email_key"
        )
        assert diagnostics.message_detail == "Key (email)=(x@y) already exists."
        connection.reset()
        connection.set_session("SERIALIZABLE", readonly=True, deferrable=True)
        cursor.execute("SELECT count(*) FROM customers")
        assert cursor.fetchone() == (21,)


def test_psycopg3(database: ClientDatabase) -> None:
    load_shop_schema(database)
    with database.open_connection() as connection:
        type_info = TypeInfo.fetch(connection, "bigint")
        assert type_info and (type_info.name, type_info.oid, type_info.array_oid) == (
            "int8", 20, 1016
        )
        assert TypeInfo.fetch(connection, "no_such_type") is None
        enum_info = EnumInfo.fetch(connection, "order_status")
        assert enum_info and enum_info.labels == ["new", "paid", "shipped"]
        register_enum(enum_info, connection, OrderStatus)
        for is_binary in (False, True):
            row = connection.execute(
                "UPDATE orders SET status = %s WHERE id = ANY(%s) RETURNING status, %s, %s",
                (OrderStatus.shipped, [7], Jsonb({"a": 1}), [[1, 2], [3, 4]]), binary=is_binary,
            ).fetchone()
            assert row == (OrderStatus.shipped, {"a": 1}, [[1, 2], [3, 4]])

        cursor = connection.cursor()
        with cursor.copy("COPY customers (id, email) FROM STDIN (FORMAT BINARY)") as copy:
            copy.set_types(["int4", "varchar"])
            copy.write_row((99, "binary@example.com"))
        with connection.transaction(), connection.cursor("named") as named_cursor:
            named_cursor.execute("SELECT email FROM customers WHERE id > %s", (20,))
            assert named_cursor.fetchall() == [("binary@example.com",)]
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            cursor.executemany("INSERT INTO orders (customer_id) VALUES (%s)", [(1,), (1000,)])


async def use_asyncpg_pool(database: ClientDatabase) -> None:
    parameters = database.get_parameters()
    parameters["database"] = parameters.pop("dbname")
    async with asyncpg.create_pool(min_size=1, max_size=1, **parameters) as pool:
        async with pool.acquire() as connection:
            rows = await connection.fetch(
                "SELECT id, status, total FROM orders WHERE id = ANY($1) AND status = ANY($2)"
                " ORDER BY id",
                [2, 4], ["paid"],
            )
            assert [tuple(row) for row in rows] == [(2, "paid", Decimal("2.5")), (4, "paid", 5)]
            assert await connection.fetchval("SELECT tags FROM customers WHERE id = 3") == [
                "a b", "3"
            ]
            await connection.copy_records_to_table(
                "customers", records=[(50, "a@b", ["x"])], columns=["id", "email", "tags"]
            )
            output = io.BytesIO()
            await connection.copy_from_query(
                "SELECT id, tags FROM customers WHERE email = $1", "a@b", output=output,
                format="csv",
            )
            assert output.getvalue() == b"50,{x}\n"

            query = "SELECT * FROM archive.events WHERE customer_id = $1"
            assert len(await connection.fetchrow(query, 1)) == 2
            await connection.execute("ALTER TABLE archive.events ADD COLUMN level int")
            assert len(await connection.fetchrow(query, 1)) == 3
            await connection.execute("SET lock_timeout = 77; SELECT pg_advisory_lock(5)")
        assert await pool.fetchval("SHOW lock_timeout") == "0"
        assert database.fetch_rows("SELECT pg_try_advisory_xact_lock(5)") == [(True,)]


def test_asyncpg(database: ClientDatabase) -> None:
    load_shop_schema(database)
    asyncio.run(use_asyncpg_pool(database))

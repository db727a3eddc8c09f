"""Portals and parameters of the extended protocol."""

import asyncio
import enum

import asyncpg
import psycopg
import pytest
from psycopg.types.enum import EnumInfo, register_enum

from harness.promises import check_equal
from harness.wire_client import SYNC, encode_statement


async def skip_rows(**connection_options):
    connection = await asyncpg.connect(**connection_options)
    try:
        async with connection.transaction():
            cursor = await connection.cursor("SELECT generate_series(0, 100)")
            await cursor.forward(10)
            return (await cursor.fetchrow())[0]
    except asyncpg.PostgresError as error:
        return f"{error.sqlstate}: {error}"
    finally:
        await connection.close()


def test_asyncpg_cursor_forward_fails(database):
    """PRO-1, PRO-4: MOVE accepts the name of a protocol-level portal."""
    check_equal(asyncio.run(skip_rows(**database.get_asyncpg_options())), 10)


Priority = enum.Enum("Priority", ["low", "medium", "high"])
CASES = [
    ("SELECT %s < %s", [Priority.low, Priority.high], [True]),
    ("SELECT greatest(%s, %s)::text", [Priority.medium, Priority.high], ["high"]),
    (
        "SELECT p::text FROM (VALUES (%s), (%s), (%s)) AS v (p) ORDER BY v.p",
        [Priority.high, Priority.low, Priority.medium],
        ["low", "medium", "high"],
    ),
    ("SELECT pg_typeof(%s)::text", [Priority.low], ["priority"]),
    ("SELECT unnest(%s)::text", [[Priority.low]], ["low"]),
]


def test_declared_enum_parameter_becomes_text(database):
    """PRO-1, PRO-4, SQL-5: a parameter that Parse declares as an enum has that type."""
    connection = database.open_connection()
    connection.execute("CREATE TYPE priority AS ENUM ('low', 'medium', 'high')")
    register_enum(EnumInfo.fetch(connection, "priority"), connection, Priority)
    results = []
    for query, parameters, _ in CASES:
        try:
            rows = connection.execute(query, parameters).fetchall()
            results.append([value for (value,) in rows])
        except psycopg.DatabaseError as error:
            results.append(error.sqlstate)
    check_equal(results, [expected for _, _, expected in CASES])


def test_declared_enum_parameter_accepts_new_label(database):
    """PRO-4: a prepared statement without tables follows a change of its parameter's enum."""
    connection = database.open_connection()
    connection.execute("CREATE TYPE priority AS ENUM ('low', 'high')")
    register_enum(EnumInfo.fetch(connection, "priority"), connection, Priority)
    query = "SELECT %s < %s"
    for _ in range(3):
        row = connection.execute(query, [Priority.low, Priority.high], prepare=True).fetchone()
        check_equal(row, (True,))
    database.open_connection().execute("ALTER TYPE priority ADD VALUE 'medium' BEFORE 'high'")
    row = connection.execute(query, [Priority.medium, Priority.high], prepare=True).fetchone()
    check_equal(row, (True,))


def test_binary_xid8_becomes_negative(database):
    """SQL-4: an xid8 from 2^63 on is unsupported in the binary format too."""
    responses = database.open_wire_connection().exchange_messages(
        encode_statement("SELECT $1::xid8", [(2**63).to_bytes(8, "big")]), SYNC)
    check_equal([value[0] for kind, value in responses if kind in "DE"], ["0A000"])


def test_binary_timetz_accepts_large_offset(database):
    """SQL-4: PostgreSQL 15 refuses an offset of 16 hours or more."""
    responses = database.open_wire_connection().exchange_messages(
        encode_statement("SELECT $1::timetz", [(18 * 3600).to_bytes(12, "big")]), SYNC)
    check_equal([value[0] for kind, value in responses if kind in "DE"], ["22009"])


@pytest.mark.parametrize("query, expected_type", [
    ("SELECT nextval($1)", "regclass"),
    ("SELECT sum(n) OVER (ORDER BY n RANGE $1 PRECEDING) FROM generate_series(1, 3) n", "int4"),
], ids=["nextval", "range"])
def test_described_parameter_has_other_type(database, query, expected_type):
    """PRO-1: Describe gives the parameter type that PostgreSQL 15 infers."""
    connection = database.open_connection()
    connection.pgconn.prepare(b"", query.encode())
    description = connection.pgconn.describe_prepared(b"")
    assert description.nparams == 1
    check_equal(description.param_type(0), connection.adapters.types[expected_type].oid)


def test_sequence_parameter_is_name_or_oid(database):
    """PRO-1: the regclass parameter of a sequence function has a text and a binary format."""
    connection = database.open_connection()
    connection.execute('CREATE SEQUENCE "Numbers"')
    [(oid,)] = connection.execute("""SELECT '"Numbers"'::regclass::oid""")
    connection.pgconn.prepare(b"advance", b"SELECT nextval($1), currval($1::regclass)")
    arguments = [(b'public."Numbers"', 0), (str(oid).encode(), 0), (oid.to_bytes(4, "big"), 1)]
    for number, (value, format_code) in enumerate(arguments, start=1):
        result = connection.pgconn.exec_prepared(b"advance", [value], [format_code])
        check_equal(result.error_message or result.get_value(0, 1), str(number).encode())
    assert connection.pgconn.exec_prepared(b"advance", [None]).get_value(0, 0) is None
    assert b"does not exist" in connection.pgconn.exec_prepared(b"advance", [b"x"]).error_message
    assert connection.execute("""EXECUTE advance('"Numbers"')""").fetchall() == [(4, 4)]
    connection.execute('CREATE SEQUENCE "2024"')
    check_equal(connection.execute("SELECT nextval(2024::text)").fetchall(), [(1,)])


@pytest.mark.parametrize("query, expected", [
    (b"select * from upper($1,$2) as result", b"SERVER_ENCODING"),
    (b"select current_setting($2,$1)", b"UTF8"),
])
def test_callable_statement_fails(database, query, expected):
    """PRO-1, PRO-4: a call ignores the void parameter that JDBC sends for `{? = call f(?)}`."""
    void_oid, varchar_oid = 2278, 1043
    result = database.open_connection().pgconn.exec_params(
        query, [b"null", b"server_encoding"], [void_oid, varchar_oid])
    check_equal(result.error_message or result.get_value(0, 0), expected)

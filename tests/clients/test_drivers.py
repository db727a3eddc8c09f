"""Uses the cluster through psycopg2, psycopg 3 and asyncpg."""

import asyncio
import io
from collections.abc import Iterator
from contextlib import closing
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from typing import Any
from uuid import UUID

import asyncpg
import psycopg
import psycopg2
import psycopg2.extras
import pytest

from harness.local_cluster import LocalCluster

COLUMN_VALUES = {
    "boolean": True,
    "smallint": -32768,
    "bigint": 2**63 - 1,
    "numeric": Decimal("-12345678901234567890.000100"),
    "float8": 0.1,
    "text": "größe '😀' \\",
    "varchar(10)": "",
    "uuid": UUID(int=2**127 + 5),
    "date": date(1999, 12, 31),
    "timestamp": datetime(2024, 2, 29, 23, 59, 59, 999999),
    "timestamptz": datetime(1969, 7, 20, 20, 17, tzinfo=timezone(timedelta(hours=-5))),
    "interval": timedelta(days=3, microseconds=7),
}
ROWS = [(index, *COLUMN_VALUES.values()) for index in range(50)]
ROWS.append((50, *[None] * len(COLUMN_VALUES)))
INSERT_ROW = f"INSERT INTO samples VALUES ({', '.join(['%s'] * len(ROWS[0]))})"
SELECT_ROWS = "SELECT * FROM samples ORDER BY id"
Connection = psycopg.Connection[Any]


@pytest.fixture
def connection(shared_cluster: LocalCluster) -> Iterator[Connection]:
    """Creates the empty table `samples`."""
    columns = ", ".join(f"column_{index} {name}" for index, name in enumerate(COLUMN_VALUES))
    with shared_cluster.open_connection() as connection:
        connection.execute("DROP TABLE IF EXISTS samples")
        connection.execute(f"CREATE TABLE samples (id int PRIMARY KEY CHECK (id >= 0), {columns})")
        connection.execute("SELECT create_distributed_table('samples', 'id')")
        yield connection


def test_psycopg2(shared_cluster: LocalCluster, connection: Connection) -> None:
    psycopg2.extras.register_uuid()
    with closing(psycopg2.connect(**shared_cluster.get_connection_parameters(1))) as client:
        cursor = client.cursor()
        cursor.executemany(INSERT_ROW, ROWS[:10])
        psycopg2.extras.execute_values(cursor, "INSERT INTO samples VALUES %s", ROWS[10:])
        assert connection.execute(SELECT_ROWS).fetchall() == []
        client.commit()
        with pytest.raises(psycopg2.errors.UniqueViolation) as error:
            cursor.execute(INSERT_ROW, ROWS[3])
        assert error.value.diag.constraint_name == "samples_pkey"
        client.rollback()
        data = io.StringIO()
        cursor.copy_to(data, "samples")
        cursor.execute("DELETE FROM samples")
        assert cursor.rowcount == len(ROWS)
        cursor.copy_from(io.StringIO(data.getvalue()), "samples", size=7)
        cursor.execute(SELECT_ROWS)
        assert cursor.fetchall() == ROWS


@pytest.mark.parametrize("is_binary", [False, True], ids=["text", "binary"])
def test_psycopg_transfers_every_type(connection: Connection, is_binary: bool) -> None:
    placeholder = "%b" if is_binary else "%t"
    cursor = connection.cursor(binary=is_binary)
    cursor.executemany(INSERT_ROW.replace("%s", placeholder), ROWS)
    assert cursor.rowcount == len(ROWS)
    assert cursor.execute(SELECT_ROWS).fetchall() == ROWS
    assert list(cursor.stream(SELECT_ROWS)) == ROWS
    for index, value in enumerate(COLUMN_VALUES.values()):
        query = f"SELECT count(*) FROM samples WHERE id < %s AND column_{index} = {placeholder}"
        assert cursor.execute(query, (7, value), prepare=True).fetchall() == [(7,)]


def test_psycopg_pipeline_is_atomic_up_to_sync(connection: Connection) -> None:
    with connection.pipeline() as pipeline:
        connection.execute(INSERT_ROW, ROWS[0])
        count_cursor = connection.execute("SELECT count(*) FROM samples")
        pipeline.sync()
        assert count_cursor.fetchall() == [(1,)]
    with pytest.raises(psycopg.errors.UniqueViolation), connection.pipeline():
        for index in (1, 2, 0):
            connection.execute(INSERT_ROW, ROWS[index])
    assert connection.execute(SELECT_ROWS).fetchall() == ROWS[:1]


def test_psycopg_copy_names_the_line_of_a_violation(connection: Connection) -> None:
    with pytest.raises(psycopg.errors.CheckViolation) as error:
        with connection.cursor().copy("COPY samples (id, column_5) FROM STDIN") as copy:
            for line_number in range(1, 12001):
                copy.write_row((-1 if line_number == 11000 else line_number, "x" * 500))
    assert error.value.diag.context == "COPY samples, line 11000"
    assert connection.execute(SELECT_ROWS).fetchall() == []


def test_asyncpg(shared_cluster: LocalCluster, connection: Connection) -> None:
    parameters = shared_cluster.get_connection_parameters(1)
    parameters["database"] = parameters.pop("dbname")
    insert_row = INSERT_ROW % tuple(f"${index + 1}" for index in range(len(ROWS[0])))

    async def run_client() -> None:
        client = await asyncpg.connect(**parameters)
        async with client.transaction(isolation="repeatable_read"):
            await client.executemany(insert_row, ROWS[:20])
            await client.copy_records_to_table("samples", records=ROWS[20:])
            assert [tuple(row) async for row in client.cursor(SELECT_ROWS, prefetch=7)] == ROWS
        with pytest.raises(asyncpg.UniqueViolationError):
            await client.executemany(insert_row, [(99, *ROWS[0][1:]), ROWS[0]])
        with pytest.raises(asyncio.TimeoutError):
            await client.execute("SELECT pg_sleep(600)", timeout=0.1)
        assert [tuple(row) for row in await client.fetch(SELECT_ROWS)] == ROWS
        # The driver prepares its cached statement again.
        connection.execute("DROP TABLE samples; CREATE TABLE samples (id text)")
        connection.execute("INSERT INTO samples VALUES ('new')")
        assert [tuple(row) for row in await client.fetch(SELECT_ROWS)] == [("new",)]
        await client.close()
        with pytest.raises(asyncpg.InvalidPasswordError):
            await asyncpg.connect(**{**parameters, "password": "wrong"})

    asyncio.run(run_client())

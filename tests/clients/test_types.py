"""Arrays, JSON and enums as parameters and results of real drivers."""

import asyncio
import datetime
import ipaddress

import asyncpg
import psycopg
import pytest

from harness.local_cluster import LocalCluster


def test_asyncpg_exchanges_binary_values(shared_cluster: LocalCluster) -> None:
    values = {
        "int8[]": [[1, None], [3, 2 ** 40]], "jsonb": '{"a": [1.50]}', "json": '{ "b":1}',
        "size": "large", "size[]": ["small", None], "time": datetime.time(23, 59, 1, 5),
        "timetz": datetime.time(1, tzinfo=datetime.timezone(datetime.timedelta(hours=-3))),
        "inet": ipaddress.ip_interface("10.0.0.1/8"), "cidr": ipaddress.ip_network("2001:db8::/32"),
    }
    parameters = shared_cluster.get_connection_parameters(0)

    async def check_values() -> None:
        connection = await asyncpg.connect(
            database=parameters.pop("dbname"),
            **{name: parameters[name] for name in ("host", "port", "user", "password")})
        await connection.execute("CREATE TYPE size AS ENUM ('small', 'large')")
        for type_name, value in values.items():
            assert await connection.fetchval(f"SELECT $1::{type_name}", value) == value
        assert await connection.fetchval("SELECT ROW(1, 'a', NULL::date)") == (1, "a", None)
        await connection.close()

    asyncio.run(check_values())


def test_prepared_statement_follows_labels_from_another_coordinator(
    shared_cluster: LocalCluster,
) -> None:
    with shared_cluster.open_connection(0) as owner, shared_cluster.open_connection(1) as client:
        owner.execute("CREATE TYPE state AS ENUM ('new')")
        owner.execute("CREATE TABLE jobs (id serial, state state)")
        owner.execute("SELECT create_distributed_table('jobs', 'id')")

        def insert_job(label: str) -> object:
            return client.execute("INSERT INTO jobs (state) VALUES (%s) RETURNING state", [label],
                                  prepare=True).fetchone()

        assert insert_job("new") == ("new",)
        owner.execute("ALTER TYPE state ADD VALUE 'done'")
        assert insert_job("done") == ("done",)
        owner.execute("ALTER TYPE state RENAME VALUE 'new' TO 'open'")
        with pytest.raises(psycopg.errors.InvalidTextRepresentation):
            insert_job("new")
        assert client.execute("SELECT state FROM jobs ORDER BY 1").fetchall() == [
            ("open",), ("done",)]


def test_array_parameter_reads_only_its_shards(shared_cluster: LocalCluster) -> None:
    with shared_cluster.open_connection() as connection:
        connection.execute("CREATE TABLE numbers (id bigint PRIMARY KEY)")
        connection.execute("SELECT create_distributed_table('numbers', 'id')")
        connection.execute("INSERT INTO numbers SELECT generate_series(0, 100)")
        # Reading the row with id 0 would divide by zero.
        query = "SELECT id FROM numbers WHERE 100 / id > 0 AND id = ANY (%s) ORDER BY id"
        assert connection.execute(query, [[7, 3, None, 7]]).fetchall() == [(3,), (7,)]
        plan = connection.execute("EXPLAIN " + query, [[7]]).fetchall()
        assert any("selected by an array" in line for line, in plan)

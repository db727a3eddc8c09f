"""Compares with PostgreSQL the rows that Execute messages with a row limit lock."""

import asyncio
from typing import Any

import asyncpg
import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer

ROW_COUNT = 200
SCHEMA = f"""
CREATE TABLE jobs (id int PRIMARY KEY, queue_id int);
CREATE TABLE queues (id int PRIMARY KEY);
INSERT INTO jobs SELECT n, n % 3 FROM generate_series(1, {ROW_COUNT}) AS n;
INSERT INTO queues VALUES (0), (1), (2)"""
QUERIES = [
    "SELECT id FROM jobs WHERE id > $1 FOR UPDATE",
    "SELECT id FROM jobs WHERE id > $1 FOR UPDATE SKIP LOCKED",
    "SELECT id FROM jobs WHERE id > $1 ORDER BY id DESC FOR NO KEY UPDATE",
    "SELECT id FROM jobs WHERE id > $1 LIMIT 50 FOR UPDATE",
    "SELECT id FROM jobs WHERE id = $1 FOR UPDATE",
    "SELECT id FROM (SELECT * FROM jobs FOR UPDATE) AS locked WHERE id > $1",
    "WITH locked AS (SELECT * FROM jobs WHERE id > $1 FOR UPDATE) SELECT id FROM locked",
    "SELECT jobs.id FROM jobs JOIN queues ON queues.id = queue_id WHERE jobs.id > $1"
    " FOR UPDATE OF jobs",
]


async def list_locked_ids(observer: asyncpg.Connection) -> list[int]:
    await observer.execute("BEGIN; SAVEPOINT first")
    free_rows = await observer.fetch("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")
    await roll_back(observer)
    return sorted(set(range(1, ROW_COUNT + 1)) - {row["id"] for row in free_rows})


async def roll_back(connection: asyncpg.Connection) -> None:
    """Shards release locks after the acknowledgment, but before the session's next read."""
    await connection.execute("ROLLBACK TO first; SELECT count(*) FROM jobs; ROLLBACK")


async def check_locks(client: asyncpg.Connection, observer: asyncpg.Connection, query: str) -> None:
    async with client.transaction():
        await client.execute("SAVEPOINT first")
        portal = await client.cursor(query, 5)
        fetched_ids: list[int] = []
        for row_limit in (1, 7, ROW_COUNT):
            fetched_ids += [row["id"] for row in await portal.fetch(row_limit)]
            assert await list_locked_ids(observer) == sorted(fetched_ids), query
        assert len(fetched_ids) == len(await client.fetch(query, 5)), query
        await client.execute("ROLLBACK TO first; SELECT count(*) FROM jobs")
    # The implicit transaction ends with a suspended portal.
    assert 5 <= await client.fetchval(query, 5) <= ROW_COUNT, query
    await client.execute("SELECT count(*) FROM jobs")


async def check_server(setup: str, **parameters: Any) -> None:
    client, observer = await asyncpg.connect(**parameters), await asyncpg.connect(**parameters)
    await client.execute(f"{SCHEMA}; {setup}")
    try:
        # The driver keeps its prepared statements, which are planned again after the second change.
        for change in ("ADD note text", "DROP note"):
            await client.execute(f"ALTER TABLE jobs {change}")
            for query in QUERIES:
                await check_locks(client, observer, query)
    finally:
        await observer.close()
        await client.execute("DROP TABLE jobs, queues")
        await client.close()


def test_postgres_locks_only_returned_rows(postgres: PostgresServer) -> None:
    asyncio.run(check_server("", dsn=postgres.uri))


@pytest.mark.parametrize(
    "setup",
    ["", "SELECT create_distributed_table('jobs', 'id')", "SELECT create_reference_table('jobs')"],
    ids=["undistributed", "distributed", "reference"],
)
def test_cluster_locks_only_returned_rows(shared_cluster: LocalCluster, setup: str) -> None:
    parameters = shared_cluster.get_connection_parameters()
    parameters["database"] = parameters.pop("dbname")
    asyncio.run(check_server(setup, **parameters))

"""Upserts, savepoints and sequences through real clients."""

import asyncio
import subprocess
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import pytest

from harness.local_cluster import LocalCluster

SESSION_COUNT = 8


def test_concurrent_upserts_lose_no_increment_and_serial_values_are_unique(
    shared_cluster: LocalCluster,
) -> None:
    statement_count = 200
    key_count = 50

    def run_session(index: int) -> list[int]:
        with shared_cluster.open_connection(index % 2) as connection:
            ids = []
            for number in range(statement_count):
                connection.execute(
                    "INSERT INTO hits VALUES (%s, 1) "
                    "ON CONFLICT (page) DO UPDATE SET total = hits.total + 1",
                    [number % key_count],
                )
                rows = connection.execute("INSERT INTO events DEFAULT VALUES RETURNING id")
                ids.append(rows.fetchall()[0][0])
            return ids

    with shared_cluster.open_connection() as connection:
        connection.execute("""
            CREATE TABLE hits (page int PRIMARY KEY, total int);
            CREATE TABLE events (id bigserial PRIMARY KEY);
            SELECT create_distributed_table('hits', 'page');
            SELECT create_distributed_table('events', 'id')
        """)
        with ThreadPoolExecutor(SESSION_COUNT) as pool:
            session_ids = list(pool.map(run_session, range(SESSION_COUNT)))
        total = SESSION_COUNT * statement_count
        assert all(ids == sorted(ids) for ids in session_ids)
        assert connection.execute("SELECT count(*) FROM events").fetchall() == [(total,)]
        totals = connection.execute("SELECT total, count(*) FROM hits GROUP BY 1").fetchall()
        assert totals == [(total // key_count, key_count)]


def test_deadlock_victim_keeps_the_work_before_its_savepoint(shared_cluster: LocalCluster) -> None:
    def increment_and_commit(connection: psycopg.Connection[object], key: int) -> bool:
        try:
            connection.execute("UPDATE pairs SET total = total + 1 WHERE id = %s", [key])
            has_succeeded = True
        except psycopg.errors.DeadlockDetected:
            connection.execute("ROLLBACK TO attempt")
            has_succeeded = False
        connection.execute("COMMIT")
        return has_succeeded

    with shared_cluster.open_connection(0) as first, shared_cluster.open_connection(1) as second:
        first.execute("""
            CREATE TABLE pairs (id int PRIMARY KEY, total int);
            SELECT create_distributed_table('pairs', 'id');
            INSERT INTO pairs VALUES (1, 0), (2, 0)
        """)
        for key, connection in enumerate([first, second], start=1):
            connection.execute(f"""
                BEGIN; INSERT INTO pairs VALUES ({10 + key}, 0);
                SAVEPOINT attempt; UPDATE pairs SET total = total + 1 WHERE id = {key}
            """)
        with ThreadPoolExecutor(2) as pool:
            assert sorted(pool.map(increment_and_commit, [first, second], [2, 1])) == [False, True]
        rows = first.execute("SELECT * FROM pairs ORDER BY id").fetchall()
        assert rows == [(1, 1), (2, 1), (11, 0), (12, 0)]


def test_asyncpg_pool_with_cursors_across_savepoints(shared_cluster: LocalCluster) -> None:
    async def use_pool() -> None:
        parameters = shared_cluster.get_connection_parameters()
        parameters["database"] = parameters.pop("dbname")
        async with asyncpg.create_pool(min_size=1, max_size=1, **parameters) as pool:
            await pool.execute("""
                CREATE TABLE numbers (id int PRIMARY KEY);
                SELECT create_distributed_table('numbers', 'id');
                INSERT INTO numbers SELECT generate_series(1, 100000);
                SET application_name = 'changed'
            """)
            async with pool.acquire() as connection, connection.transaction():
                assert await connection.fetchval("SHOW application_name") == ""
                await connection.execute("DELETE FROM numbers WHERE id <= 10")
                outer_cursor = await connection.cursor("SELECT id FROM numbers")
                assert len(await outer_cursor.fetch(5)) == 5
                with pytest.raises(asyncpg.UniqueViolationError):
                    async with connection.transaction():
                        await connection.execute("DELETE FROM numbers WHERE id > 20")
                        inner_cursor = await connection.cursor("SELECT id FROM numbers")
                        await inner_cursor.fetch(1)
                        await connection.execute("INSERT INTO numbers VALUES (11)")
                assert len(await outer_cursor.fetch(100000)) == 100000 - 15
                with pytest.raises(asyncpg.InvalidCursorNameError):
                    await inner_cursor.fetch(1)

    asyncio.run(use_pool())


def test_pgbench_initializes_and_runs_its_own_scripts(shared_cluster: LocalCluster) -> None:
    environment = shared_cluster.get_environment()
    for arguments in (["--initialize"], ["--client=4", "--transactions=25"]):
        subprocess.run(["pgbench", *arguments], env=environment, timeout=120, check=True)
    with shared_cluster.open_connection() as connection:
        accounts = connection.execute("SELECT count(*), sum(abalance) FROM pgbench_accounts")
        history = connection.execute("SELECT count(*), sum(delta) FROM pgbench_history")
        [(transaction_count, total)] = history.fetchall()
        assert (transaction_count, accounts.fetchall()) == (100, [(100000, total)])
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO pgbench_accounts (aid) VALUES (7)")

"""Temporary files, long calls and EXPLAIN ANALYZE on a cluster, where PostgreSQL is no oracle."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
import re
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster

Connection = psycopg.Connection[Any]
ROW_COUNT = 30000
JOIN_QUERY = "SELECT x.id FROM lines x JOIN lines y ON x.code = y.code ORDER BY x.code, x.id"


@pytest.fixture
def connection(shared_cluster: LocalCluster) -> Iterator[Connection]:
    with shared_cluster.open_connection() as connection:
        connection.execute(f"""
            DROP TABLE IF EXISTS lines;
            CREATE TABLE lines (id int PRIMARY KEY, code text);
            SELECT create_distributed_table('lines', 'id');
            INSERT INTO lines SELECT i, md5(i::text) FROM generate_series(1, {ROW_COUNT}) i""")
        yield connection


def count_spill_files(cluster: LocalCluster) -> int:
    """Counts the files that nodes have open or have left in their directories."""
    file_count = len(list(cluster.directory.glob("**/spill/*")))
    for pid in cluster.get_pids().values():
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                file_count += "/spill/" in str(descriptor.readlink())
    return file_count


@pytest.mark.parametrize("query", [
    JOIN_QUERY,
    "SELECT id, count(DISTINCT code) FROM lines GROUP BY id ORDER BY 1",
    "SELECT x.id, y.code FROM lines x JOIN lines y ON x.id = y.id AND x.code <= y.code ORDER BY 2",
])
def test_spilling_keeps_the_result(connection: Connection, query: str) -> None:
    expected_rows = connection.execute(query).fetchall()
    connection.execute("SET work_mem = '64kB'")
    assert connection.execute(query).fetchall() == expected_rows
    assert len(expected_rows) == ROW_COUNT


@pytest.mark.parametrize("kind", ["INNER", "LEFT"])
def test_lookups_stop_if_both_inputs_are_large(connection: Connection, kind: str) -> None:
    connection.execute("""
        CREATE TEMPORARY TABLE parents (id int PRIMARY KEY);
        INSERT INTO parents SELECT 2 * n FROM generate_series(1, 100000) n;
        SET work_mem = '1MB'""")
    # The subquery makes the planner expect few rows.
    query = f"""SELECT count(*), sum(id) FROM generate_series(1, (SELECT 200000)) n
                {kind} JOIN parents ON id = n"""
    row_count = 200_000 if kind == "LEFT" else 100_000
    assert connection.execute(query).fetchall() == [(row_count, 100_000 * 100_001)]
    plan = str(connection.execute(f"EXPLAIN (ANALYZE, TIMING off) {query}").fetchall())
    # Looking up every row would take at least 25 chunks.
    assert "Lookup" in plan and int(re.findall(r"requests=(\d+)", plan)[-1]) < 20, plan


def test_error_removes_the_files(shared_cluster: LocalCluster, connection: Connection) -> None:
    connection.execute(f"SET work_mem = '64kB'; BEGIN; DECLARE c CURSOR FOR {JOIN_QUERY}")
    assert count_spill_files(shared_cluster) > 0
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute(f"SELECT 1 / (id - 9) FROM ({JOIN_QUERY}) AS sorted")
    connection.execute("ROLLBACK")
    wait_until(lambda: count_spill_files(shared_cluster) == 0)


def test_explain_analyze_counts_rows_and_shards(connection: Connection) -> None:
    def explain_first_line(statement: str) -> object:
        command = f"EXPLAIN (ANALYZE, COSTS off, TIMING off) {statement}"
        return connection.execute(command).fetchall()[0][0]

    assert explain_first_line("SELECT * FROM lines WHERE id > 10") == (
        f"Gather (shards: all 32) (actual rows={ROW_COUNT - 10} loops=1 requests=1 shards=32)")
    connection.execute("PREPARE remove(int) AS DELETE FROM lines WHERE id = $1 RETURNING id")
    assert explain_first_line("EXECUTE remove(5)") == (
        "Gather (shards: 1 of 32) (actual rows=1 loops=1 requests=1 shards=1)")
    assert connection.execute("SELECT id FROM lines WHERE id = 5").fetchall() == []


def test_expensive_row_does_not_block_its_shard(
    shared_cluster: LocalCluster, connection: Connection
) -> None:
    """The match takes seconds, in which a blocked event loop would answer about one update."""
    query = ("SELECT repeat('a', id * 100000) LIKE '%' || repeat('a', id * 50000) || 'b%' "
             "FROM lines WHERE id = 1")
    update_count = 0
    with shared_cluster.open_connection() as other, ThreadPoolExecutor(1) as pool:
        match = pool.submit(lambda: connection.execute(query).fetchall())
        while not match.done():
            update_count += other.execute("UPDATE lines SET code = '' WHERE id = 1").rowcount
    assert match.result() == [(False,)]
    assert update_count > 20

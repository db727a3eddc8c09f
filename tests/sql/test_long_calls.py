"""A function call that takes seconds must not block the event loop of its shard."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.local_cluster import LocalCluster

# It is false, and takes about a second where `size` is 30,000.
MATCH = "repeat('a', 3 * size) LIKE '%' || repeat('a', size) || 'b%'"


@pytest.fixture(scope="module")
def connection(shared_cluster: LocalCluster) -> Iterator:
    with shared_cluster.open_connection() as connection:
        connection.execute(
            f"""
            CREATE TABLE probes (id int PRIMARY KEY, count int);
            CREATE TABLE plain (id int PRIMARY KEY, size int, is_match bool);
            CREATE TABLE checked (id int PRIMARY KEY, size int CHECK (NOT {MATCH}));
            INSERT INTO probes VALUES (1, 0);
            INSERT INTO plain VALUES (1, 30000, true);
            INSERT INTO checked VALUES (1, 1), (2, 1);
            """
        )
        yield connection


# Undistributed tables share a shard.
@pytest.mark.parametrize(
    "statement, expected_value",
    [
        (f"UPDATE plain SET is_match = {MATCH} RETURNING is_match", False),
        ("UPDATE checked SET size = 30000 WHERE id = 1 RETURNING size", 30000),
        ("UPDATE checked SET size = size + 29999 WHERE id = 2 RETURNING id", 2),
        ("INSERT INTO checked VALUES (3, 30000) RETURNING size", 30000),
        (
            "INSERT INTO plain VALUES (1) ON CONFLICT (id) DO UPDATE "
            f"SET is_match = {MATCH.replace('size', 'plain.size')} RETURNING is_match",
            False,
        ),
        (
            "SELECT count(*) FROM plain JOIN probes USING (id) "
            f"WHERE NOT {MATCH.replace('3 * size', '3 * size + probes.id')}",
            1,
        ),
    ],
    ids=["set", "check", "increment", "insert", "upsert", "join_condition"],
)
def test_shard_answers_during_a_long_call(shared_cluster, connection, statement, expected_value):
    """A blocked event loop would delay one update for the whole call, or until a failover."""
    latencies = []
    with shared_cluster.open_connection() as other, ThreadPoolExecutor(1) as pool:
        result = pool.submit(lambda: connection.execute(statement).fetchall())
        while not result.done():
            start_time = time.monotonic()
            other.execute("UPDATE probes SET count = count + 1")
            latencies.append(time.monotonic() - start_time)
    assert result.result() == [(expected_value,)]
    assert max(latencies) < 0.5 * sum(latencies)

"""Compares with PostgreSQL the order of joined rows, and the calls that a query makes.

Each seed gives one query, and TESSERA_SEED_COUNT sets their number for each test.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass
from itertools import product
from typing import Any

import psycopg2
import pytest

from evaluation_order_generator import ROWS, SCHEMA, EvaluationOrderGenerator
from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds
from test_random_queries import Cursor, open_cursor

DISTRIBUTIONS = {
    "local": "SELECT",
    "reference": """SELECT create_distributed_table('jobs', 'id'), create_reference_table('queues'),
                           create_reference_table('notes')""",
    "distributed": """SELECT create_distributed_table('jobs', 'id'),
                             create_distributed_table('queues', 'id'),
                             create_distributed_table('notes', 'job_id')""",
}
SMALL_JOB_COUNT = 60
# More than one chunk of a join.
LARGE_JOB_COUNT = 10000
# Where PostgreSQL's calls depend on its plan, these settings select the one that streams the rows.
STREAMING_SETTINGS = """
SET LOCAL join_collapse_limit = 1; SET LOCAL enable_mergejoin = off;
SET LOCAL enable_hashjoin = off; SET LOCAL enable_sort = off; SET LOCAL jit = off"""
EFFECT_QUERY = """
SELECT currval('counter'), current_setting('test.value'), ARRAY(
  SELECT objid::int FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() ORDER BY 1)
"""


@dataclass
class Servers:
    oracle: Cursor
    cluster: Cursor
    job_count: int

    def list_generators(self) -> list[EvaluationOrderGenerator]:
        seeds = list_seeds(100 if self.job_count == SMALL_JOB_COUNT else 25)
        return [EvaluationOrderGenerator(seed, self.job_count) for seed in seeds]


@pytest.fixture(
    scope="module",
    params=list(product(DISTRIBUTIONS, (SMALL_JOB_COUNT, LARGE_JOB_COUNT))),
    ids=lambda parameters: "{}-{}".format(*parameters),
)
def servers(
    shared_cluster: LocalCluster, postgres: PostgresServer, request: pytest.FixtureRequest
) -> Iterator[Servers]:
    distribution, job_count = request.param
    oracle = open_cursor(dsn=postgres.uri)
    cluster = open_cursor(**shared_cluster.get_connection_parameters())
    with closing(oracle.connection), closing(cluster.connection):
        for cursor in (oracle, cluster):
            cursor.execute(SCHEMA)
        cluster.execute(DISTRIBUTIONS[distribution])
        for cursor in (oracle, cluster):
            cursor.execute(ROWS.format(job_count=job_count))
        yield Servers(oracle, cluster, job_count)
        for cursor in (oracle, cluster):
            cursor.execute("ROLLBACK; DROP TABLE jobs, queues, notes; DROP SEQUENCE counter")


def fetch_rows(cursor: Cursor, query: str) -> list[Any]:
    cursor.execute(query)
    return list(cursor.fetchall())


def observe_effects(cursor: Cursor, query: str, settings: str = "") -> object:
    """Returns the rows of `query` and the state that it leaves, or its SQLSTATE."""
    cursor.execute(
        f"BEGIN; SELECT setval('counter', 1), set_config('test.value', '', true); {settings}"
    )
    try:
        return fetch_rows(cursor, query), fetch_rows(cursor, EFFECT_QUERY)
    except psycopg2.DataError as error:
        return error.pgcode
    finally:
        # Shards release locks after the acknowledgment, but before the session's next read.
        cursor.execute("ROLLBACK; SELECT pg_advisory_unlock_all(); SELECT count(*) FROM jobs")


def assert_equal_effects(servers: Servers, queries: Iterable[str]) -> None:
    mismatches = []
    for query in queries:
        expected = observe_effects(servers.oracle, query, STREAMING_SETTINGS)
        actual = observe_effects(servers.cluster, query)
        if actual != expected:
            mismatches.append(f"{query}\n  expected {expected!s:.400}\n  actual   {actual!s:.400}")
    assert not mismatches, "\n".join(mismatches)


def assert_equal_order(servers: Servers, work_memory: str, query: str, sorted_query: str) -> None:
    """Compares the rows, and the order of their first column."""
    expected = fetch_rows(servers.oracle, sorted_query)
    actual = fetch_rows(servers.cluster, f"SET LOCAL work_mem = '{work_memory}'; {query}")
    has_equal_rows = Counter(actual) == Counter(expected)
    has_equal_order = [row[0] for row in actual] == [row[0] for row in expected]
    assert has_equal_rows and has_equal_order, query


@pytest.mark.parametrize("work_memory", ["64kB", "256MB"])
def test_join_keeps_source_order(servers: Servers, work_memory: str) -> None:
    for generator in servers.list_generators():
        join = generator.generate_ordered_join()
        assert_equal_order(servers, work_memory, join.text, join.sorted_text)


@pytest.mark.parametrize("work_memory", ["64kB", "256MB"])
def test_join_with_many_matches_keeps_source_order(servers: Servers, work_memory: str) -> None:
    for clause in (
        "generate_series(3, 0, -1) AS n CROSS JOIN jobs",
        "generate_series(8, 0, -1) AS n LEFT JOIN jobs ON queue_id = n",
        "generate_series(70, -5, -1) AS n FULL JOIN jobs ON id = n",
        "generate_series(2, 0, -1) AS n LEFT JOIN jobs ON id < n * 3000",
    ):
        query = f"SELECT n, id FROM {clause}"
        assert_equal_order(servers, work_memory, query, f"{query} ORDER BY n DESC NULLS LAST")


def test_lookup_with_many_matches_keeps_source_order(servers: Servers) -> None:
    query = "SELECT n, id FROM unnest(ARRAY[6, 5, 3, 0]) AS n LEFT JOIN queued ON queue_id = n"
    for cursor in (servers.oracle, servers.cluster):
        cursor.execute("""
            CREATE TEMPORARY TABLE queued (queue_id int, id int, PRIMARY KEY (queue_id, id));
            INSERT INTO queued SELECT queue_id, id FROM jobs""")
    assert_equal_order(servers, "256MB", query, f"{query} ORDER BY n DESC")


def test_condition_has_effects_of_postgres(servers: Servers) -> None:
    generators = servers.list_generators()
    assert_equal_effects(servers, (generator.generate_queue_query() for generator in generators))


def test_sorted_source_needs_no_further_sort(servers: Servers) -> None:
    assert_equal_effects(servers, [
        """SELECT id FROM unnest(ARRAY[5, 3, 8]) WITH ORDINALITY AS u (id, position)
           WHERE pg_try_advisory_lock(7, id) ORDER BY position LIMIT 1""",
        """SELECT * FROM (SELECT score, nextval('counter') FROM jobs ORDER BY score) AS numbered
           ORDER BY score LIMIT 3""",
        """SELECT jobs.id FROM jobs LEFT JOIN (VALUES (1), (2)) AS v (id) ON v.id = queue_id
           LEFT JOIN (SELECT * FROM queues ORDER BY code) AS sorted ON sorted.id = queue_id
           WHERE pg_try_advisory_lock(7, jobs.id) ORDER BY jobs.id LIMIT 2""",
    ])


def test_incremental_sort_reads_rows_of_postgres(servers: Servers) -> None:
    for cursor in (servers.oracle, servers.cluster):
        cursor.execute("CREATE INDEX job_groups ON jobs ((id / 6))")
    assert_equal_effects(servers, (
        f"SELECT id FROM jobs WHERE {condition} ORDER BY {key}, score LIMIT {limit}"
        for condition in ("nextval('counter') > 0", "pg_try_advisory_lock(7, id)")
        for key in ("id", "id DESC", "id / 6") if "nextval" in condition or key != "id / 6"
        for limit in ("1", "7", "3 OFFSET 4", "40")
    ))
    for cursor in (servers.oracle, servers.cluster):
        cursor.execute("DROP INDEX job_groups")


def test_cost_of_subquery_decides_whether_it_precedes_sort(servers: Servers) -> None:
    assert_equal_effects(servers, (
        f"SELECT n, {output} FROM generate_series(1, 9) AS n ORDER BY -n {limit}"
        for output in (
            "(SELECT nextval('counter') + n)",
            "(SELECT nextval('counter') + n), nextval('counter')",
            "(SELECT nextval('counter') + n) + nextval('counter')",
            "(SELECT nextval('counter') + n + n + n + n + n + n + n + n)",
            "(SELECT nextval('counter') FROM jobs WHERE id = n)",
            "(SELECT nextval('counter') FROM jobs WHERE id = n), nextval('counter')",
            "nextval('counter'), (SELECT nextval('counter'))",
        )
        for limit in ("", "LIMIT 2", "OFFSET 2")
    ))


def test_search_stops_sequence_calls(servers: Servers) -> None:
    assert_equal_effects(servers, [
        """SELECT 4 IN (SELECT nextval('counter') + n FROM generate_series(1, 5))
           FROM generate_series(1, 2) AS n""",
    ])


def test_window_has_effects_of_postgres(servers: Servers) -> None:
    generators = servers.list_generators()
    assert_equal_effects(servers, (generator.generate_window_query() for generator in generators))


def test_ties_and_distinct_on_end_the_calls(servers: Servers) -> None:
    queries = []
    for generator in servers.list_generators()[:25]:
        condition = generator.generate_effectful_condition()
        output = generator.choose_text("0", "nextval('counter')", "currval('counter')")
        key = generator.choose_text("jobs.id", "priority")
        order = f"ORDER BY {key} {generator.choose_text('', 'DESC')}"
        join = generator.choose_text("", "LEFT JOIN notes ON job_id = jobs.id")
        source = f"FROM jobs {join} WHERE is_ready AND {generator.choose_text(condition, 'true')}"
        offset = generator.choose_text("", "OFFSET 2")
        queries += [
            f"SELECT {key}, {output} {source} {order} {offset} FETCH FIRST 3 ROWS WITH TIES",
            f"SELECT DISTINCT ON ({key}) {key}, {output} {source} {order} LIMIT 3 {offset}",
        ]
    assert_equal_effects(servers, queries)

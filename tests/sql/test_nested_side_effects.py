"""Compares with PostgreSQL the locks and sequence values of partly read nested queries."""

from collections.abc import Iterator
from contextlib import ExitStack, closing
from typing import Any

import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from test_random_queries import Cursor, open_cursor

SCHEMA = """
CREATE TABLE tasks (id int PRIMARY KEY, team_id int);
CREATE TABLE teams (id int PRIMARY KEY, code int);
CREATE TABLE notes (task_id int, id int, PRIMARY KEY (task_id, id));
CREATE SEQUENCE task_numbers;
"""
DISTRIBUTION = """
SELECT create_distributed_table('tasks', 'id'), create_distributed_table('teams', 'id'),
       create_distributed_table('notes', 'task_id')
"""
ROWS = """
INSERT INTO tasks SELECT n, n % 5 FROM generate_series(1, 300) AS n;
INSERT INTO teams SELECT n, n FROM generate_series(0, 4) AS n;
INSERT INTO notes SELECT n / 2, n % 2 FROM generate_series(2, 601) AS n;
"""
# Where PostgreSQL's locks depend on its plan, these settings select the one that streams the rows.
ORACLE_OPTIONS = "-c join_collapse_limit=1 -c enable_mergejoin=off -c enable_hashjoin=off"
# Each has the columns of `tasks`.
INNER_QUERIES = [
    "SELECT * FROM tasks ORDER BY id FOR UPDATE",
    "SELECT * FROM tasks ORDER BY id DESC LIMIT 200 FOR UPDATE SKIP LOCKED",
    "SELECT * FROM (SELECT * FROM tasks ORDER BY id FOR NO KEY UPDATE) AS nested OFFSET 1",
    "SELECT tasks.* FROM tasks JOIN teams ON teams.id = team_id ORDER BY 1 FOR UPDATE OF tasks",
    "SELECT id, nextval('task_numbers') % 5 AS team_id FROM (TABLE tasks ORDER BY id) AS sorted",
    "SELECT * FROM (TABLE tasks ORDER BY id OFFSET 0) AS sorted"
    " WHERE pg_try_advisory_xact_lock(77, id) OFFSET 0",
]
# {0} is the nested query, which has the alias t.
OUTER_QUERIES = [
    "SELECT id FROM {0} LIMIT 3",
    "SELECT id FROM {0} LIMIT 3 OFFSET 140",
    "SELECT id FROM {0} LIMIT 0",
    "SELECT id FROM {0} WHERE id % 7 = 0 LIMIT 3",
    "SELECT id FROM {0} WHERE id % 7 = 0",
    "SELECT id FROM {0} ORDER BY id % 7, id LIMIT 3",
    "SELECT count(*) FROM (SELECT DISTINCT id % 7 FROM {0} LIMIT 3) AS remainders",
    "SELECT count(*) FROM {0} LIMIT 1",
    "SELECT count(*) FROM (SELECT FROM {0} LIMIT 3) AS first_rows",
    "SELECT EXISTS (SELECT FROM {0})",
    "SELECT id FROM {0} UNION ALL SELECT 0 LIMIT 3",
    "SELECT id, nextval('task_numbers') > 0 FROM {0} LIMIT 3",
    "SELECT t.id, teams.code FROM {0} LEFT JOIN teams ON teams.id = team_id LIMIT 3",
    "SELECT t.id, teams.id FROM {0} LEFT JOIN teams ON teams.code = team_id LIMIT 3",
    "SELECT t.id FROM {0} JOIN notes ON task_id = t.id LIMIT 3",
    "SELECT t.id FROM {0} JOIN notes ON task_id = t.id LEFT JOIN teams ON code = notes.id LIMIT 3",
    "SELECT t.id FROM {0}, LATERAL (SELECT FROM notes WHERE task_id >= t.id LIMIT 2) AS n LIMIT 3",
    "SELECT id FROM {0} WHERE NOT EXISTS (SELECT FROM teams WHERE id = t.id) LIMIT 3",
    "UPDATE notes SET id = id + 2 WHERE task_id IN (SELECT id FROM {0} LIMIT 3) RETURNING 1",
]
CURSOR_QUERIES = [
    "SELECT id FROM {0}",
    "SELECT id, nextval('task_numbers'), pg_try_advisory_xact_lock(77, id) FROM {0} WHERE id > 4",
    "SELECT t.id FROM {0} LEFT JOIN notes ON task_id = t.id",
]
ADVISORY_LOCK_QUERY = """
SELECT objid::int FROM pg_locks WHERE locktype = 'advisory' AND classid = 77 ORDER BY 1"""
# A session that runs the statements, and one that observes their effects.
Sessions = tuple[Cursor, Cursor]


@pytest.fixture(params=["undistributed", "distributed"])
def servers(
    shared_cluster: LocalCluster, postgres: PostgresServer, request: pytest.FixtureRequest
) -> Iterator[list[Sessions]]:
    """Yields the sessions of PostgreSQL and those of the cluster."""
    with ExitStack() as cleanup:
        def open_sessions(**parameters: Any) -> Sessions:
            sessions = open_cursor(**parameters), open_cursor(**parameters)
            for cursor in sessions:
                cleanup.enter_context(closing(cursor.connection))
            sessions[0].execute(SCHEMA)
            cleanup.callback(
                sessions[0].execute,
                "ROLLBACK; DROP TABLE tasks, teams, notes; DROP SEQUENCE task_numbers",
            )
            return sessions

        oracle = open_sessions(dsn=postgres.uri, options=ORACLE_OPTIONS)
        cluster = open_sessions(**shared_cluster.get_connection_parameters())
        if request.param == "distributed":
            cluster[0].execute(DISTRIBUTION)
        for session, _ in (oracle, cluster):
            session.execute(ROWS)
        oracle[0].execute("ANALYZE tasks, teams, notes")
        yield [oracle, cluster]


def list_forms(outer_query: str, inner_query: str) -> list[str]:
    return [
        outer_query.format(f"({inner_query}) AS t"),
        f"WITH t AS ({inner_query}) {outer_query.format('t')}",
    ]


def fetch_rows(cursor: Cursor, statement: str) -> list[Any]:
    cursor.execute(statement)
    return list(cursor.fetchall()) if cursor.description else []


def roll_back(cursor: Cursor) -> None:
    """Shards release locks after the acknowledgment, but before the session's next read."""
    cursor.execute("ROLLBACK TO first; SELECT count(*) FROM tasks; ROLLBACK")


def observe_effects(sessions: Sessions, statements: list[str]) -> list[Any]:
    """Returns the rows of each statement, with the ids that are locked after it."""
    session, observer = sessions
    session.execute("SELECT setval('task_numbers', 1); BEGIN; SAVEPOINT first")
    effects: list[Any] = []
    for statement in statements:
        rows = fetch_rows(session, statement)
        observer.execute("BEGIN; SAVEPOINT first")
        free_rows = fetch_rows(observer, "SELECT id FROM tasks FOR UPDATE SKIP LOCKED")
        roll_back(observer)
        if "advisory" in statements[0]:
            effects.append(fetch_rows(observer, ADVISORY_LOCK_QUERY))
        effects.append((rows, sorted(set(range(1, 301)) - {row[0] for row in free_rows})))
    roll_back(session)
    return effects + fetch_rows(session, "SELECT currval('task_numbers')")


def assert_equal_effects(servers: list[Sessions], transactions: list[list[str]]) -> None:
    mismatches = []
    for statements in transactions:
        expected, actual = (observe_effects(sessions, statements) for sessions in servers)
        mismatches += [
            f"{statements[0]}\n  expected {expected_effect}\n  actual {actual_effect}"
            for expected_effect, actual_effect in zip(expected, actual, strict=True)
            if expected_effect != actual_effect
        ][:1]
    assert not mismatches, "\n".join(mismatches)


@pytest.mark.parametrize("inner_query", INNER_QUERIES, ids=range(len(INNER_QUERIES)))
def test_outer_query_has_effects_of_postgres(servers: list[Sessions], inner_query: str) -> None:
    assert_equal_effects(servers, [
        [query] for outer_query in OUTER_QUERIES for query in list_forms(outer_query, inner_query)
    ])


def test_cursor_has_effects_of_postgres(servers: list[Sessions]) -> None:
    steps = [
        "FETCH 3 task_cursor", "DELETE FROM notes WHERE task_id = 4",
        "DELETE FROM tasks WHERE id = 9", "FETCH 8 task_cursor",
    ]
    # PostgreSQL's cursor keeps the advisory locks of a FETCH that is rolled back.
    rollback = [
        "SAVEPOINT s", "FETCH task_cursor", "ROLLBACK TO s; SELECT count(*) FROM tasks",
        "FETCH 2 task_cursor",
    ]
    assert_equal_effects(servers, [
        [f"DECLARE task_cursor CURSOR FOR {query}", *steps, *rollback * ("advisory" not in query)]
        for inner_query in INNER_QUERIES[:4] for outer_query in CURSOR_QUERIES
        for query in list_forms(outer_query, inner_query)
    ])


def test_unordered_queue_locks_only_returned_rows(servers: list[Sessions]) -> None:
    inner_query = "SELECT * FROM tasks FOR UPDATE SKIP LOCKED"
    for outer_query in (
        "SELECT id FROM {0} LIMIT 3",
        "SELECT t.id FROM teams JOIN {0} ON teams.id = team_id LIMIT 3",
    ):
        for query in list_forms(outer_query, inner_query):
            (rows, locked_ids), _ = observe_effects(servers[1], [query])
            assert sorted(row[0] for row in rows) == locked_ids and len(rows) == 3, query


def test_lateral_subquery_locks_only_returned_rows(servers: list[Sessions]) -> None:
    assert_equal_effects(servers, [[
        "SELECT t.id FROM teams, LATERAL (SELECT id FROM tasks WHERE team_id = teams.id ORDER BY id"
        " FOR UPDATE) AS t LEFT JOIN notes ON task_id = t.id WHERE teams.id = 2 LIMIT 3"
    ]])

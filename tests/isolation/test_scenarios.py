"""Runs the interleavings of scenarios/ on a cluster and on PostgreSQL, and compares the results.

A scenario starts at a line "# name", with the table `items`: owners 1 to 8, each with ids 1 and 2.
Successive sessions use different coordinators. The steps are:

    a: SQL          session a runs the statement to its end
    a waits: SQL    session a starts the statement, which must wait for a lock
    a resumes       the waiting statement ends
    a cancels       session a sends a cancel request
    a disconnects   session a closes its connection
"""

import re
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psycopg
import pytest

from client_session import (
    CREATE_ITEMS, DISTRIBUTE_ITEMS, LOAD_ITEMS, RESULT_TIMEOUT_SECONDS, Result, Session,
)
from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer

STEP_PATTERN = re.compile(r"(\w)(?: (waits|resumes|cancels|disconnects))?(?:: (.+))?")
FINAL_STEP = "z: SELECT * FROM items ORDER BY 1, 2"
POSTGRES_WAITER_QUERY = "SELECT count(DISTINCT pid) FROM pg_locks WHERE NOT granted"
CLUSTER_WAITER_QUERY = "SELECT count(DISTINCT xact_id) FROM tessera_lock_waits"


def read_scenarios() -> dict[str, list[str]]:
    scenarios = {}
    for path in sorted((Path(__file__).parent / "scenarios").glob("*.txt")):
        for section in re.split(r"^# ", path.read_text(), flags=re.MULTILINE)[1:]:
            name, *steps = section.strip().splitlines()
            scenarios[f"{path.stem}: {name}"] = steps
    return scenarios


SCENARIOS = read_scenarios()


def run_scenario(
    steps: list[str],
    open_connection: Callable[[int], psycopg.Connection[Any]],
    setup_statements: list[str],
    waiter_count_query: str,
) -> list[tuple[str, Result]]:
    sessions: dict[str, Session] = {}
    waiting: dict[str, Future[Result]] = {}
    results = []
    with ExitStack() as cleanup:
        monitor = cleanup.enter_context(open_connection(0))
        # Other modules use the same PostgreSQL database, and the same table names.
        cleanup.callback(monitor.execute, "DROP TABLE IF EXISTS items, parts CASCADE")
        for statement in setup_statements:
            monitor.execute(statement)

        def has_wait_started(future: Future[Result]) -> bool:
            assert not future.done(), f"expected a lock wait, got {future.result()}"
            return monitor.execute(waiter_count_query).fetchall() == [(len(waiting),)]

        for step in [*steps, FINAL_STEP]:
            match = STEP_PATTERN.fullmatch(step)
            assert match, f"invalid step: {step}"
            name, action, text = match.groups()
            if name not in sessions:
                sessions[name] = Session(open_connection(len(sessions) % 2))
                cleanup.callback(sessions[name].close_session)
            if action == "waits":
                waiting[name] = sessions[name].start_statement(text)
                wait_until(lambda: has_wait_started(waiting[name]))
            elif action == "resumes":
                results.append((step, waiting.pop(name).result(RESULT_TIMEOUT_SECONDS)))
            elif action == "cancels":
                sessions[name].connection.cancel()
            elif action == "disconnects":
                sessions[name].connection.close()
            else:
                results.append((step, sessions[name].run_statement(text)))
    return results


@pytest.fixture(scope="module")
def coordinator_parameters(shared_cluster: LocalCluster) -> list[dict[str, Any]]:
    return [shared_cluster.get_connection_parameters(index) for index in range(2)]


@pytest.mark.parametrize("is_distributed", [False, True], ids=["undistributed", "distributed"])
@pytest.mark.parametrize("name", SCENARIOS)
def test_results_equal_postgres(
    coordinator_parameters: list[dict[str, Any]],
    postgres: PostgresServer,
    name: str,
    is_distributed: bool,
) -> None:
    expected = run_scenario(
        SCENARIOS[name],
        lambda _: postgres.open_connection(),
        [CREATE_ITEMS, LOAD_ITEMS],
        POSTGRES_WAITER_QUERY,
    )
    assert not [step for step, result in expected if result.status == "42601"], "syntax error"
    actual = run_scenario(
        SCENARIOS[name],
        lambda index: psycopg.connect(autocommit=True, **coordinator_parameters[index]),
        [CREATE_ITEMS, *[DISTRIBUTE_ITEMS] * is_distributed, LOAD_ITEMS],
        CLUSTER_WAITER_QUERY,
    )
    assert actual == expected

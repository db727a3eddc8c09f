"""Runs the code block of docs/guide/retries.md while connections and coordinators fail."""

import re
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from faults.injector import is_process_paused
from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster
from harness.pgbouncer import run_pgbouncer
from harness.programs import REPOSITORY_ROOT
from harness.relay import Relay

ROW_COUNT = 8
TIMEOUT_SECONDS = 3
Connection = psycopg.Connection[Any]


def load_recipe() -> Any:
    text = (REPOSITORY_ROOT / "docs/guide/retries.md").read_text()
    (code,) = re.findall(r"```python\n(.*?)```", text, re.DOTALL)
    namespace: dict[str, Any] = {}
    exec(code, namespace)
    return namespace["run_exactly_once"]


run_exactly_once = load_recipe()


@pytest.fixture
def endpoints(shared_cluster: LocalCluster) -> Iterator[list[str]]:
    with shared_cluster.open_connection() as connection:
        connection.execute(
            "DROP TABLE IF EXISTS counters; CREATE TABLE counters (id int PRIMARY KEY, value int)"
        )
        connection.execute("SELECT create_distributed_table('counters', 'id')")
        connection.execute(f"INSERT INTO counters SELECT generate_series(1, {ROW_COUNT}), 0")
    yield [make_conninfo(**shared_cluster.get_connection_parameters(index)) for index in (0, 1)]
    shared_cluster.signal_nodes(signal.SIGCONT)
    shared_cluster.start_nodes()


def increment_counters(connection: Connection) -> int:
    """Is not idempotent, and writes several shards. Returns the new value."""
    for counter_id in range(1, ROW_COUNT + 1):
        query = "UPDATE counters SET value = value + 1 WHERE id = %s RETURNING value"
        value: int = connection.execute(query, [counter_id]).fetchall()[0][0]
    return value


def read_counters(endpoint: str) -> list[int]:
    query = "SELECT value FROM counters FOR UPDATE"
    rows = run_exactly_once([endpoint], lambda connection: connection.execute(query).fetchall())
    return [value for (value,) in rows]


@pytest.mark.parametrize(
    "failure, trigger, lost_direction, expected_call_count",
    [
        ("close", b"txid_current", "requests", 2),
        ("close", b"COMMIT", "requests", 2),
        ("close", b"COMMIT", "replies", 1),
        ("half-open", b"txid_current", "requests", 2),
        ("half-open", b"COMMIT", "requests", 2),
        ("half-open", b"COMMIT", "replies", 1),
        ("kill", b"COMMIT", "requests", 2),
        ("kill", b"COMMIT", "replies", 1),
        ("pause", b"COMMIT", "requests", 2),
    ],
)
def test_commits_once_after_a_lost_message(
    shared_cluster: LocalCluster, endpoints: list[str],
    failure: str, trigger: bytes, lost_direction: str, expected_call_count: int,
) -> None:
    relay = Relay(("127.0.0.1", shared_cluster.port))
    is_triggered = threading.Event()
    coordinator = shared_cluster.get_nodes("coordinator")[0]["name"]

    def inject_failure(data: bytes) -> bytes:
        if failure == "pause":
            shared_cluster.signal_nodes(signal.SIGSTOP, coordinator)
            # On a busy machine, threads can serve requests for milliseconds after the signal.
            wait_until(lambda: is_process_paused(shared_cluster.get_pids()[coordinator]))
            return data
        getattr(relay, lost_direction).is_open.clear()
        if failure == "kill":
            shared_cluster.kill_nodes(coordinator)
        if failure != "half-open":
            relay.close()
        return data

    def watch_requests(data: bytes) -> bytes:
        if trigger not in data or is_triggered.is_set():
            return data
        is_triggered.set()
        if lost_direction == "requests":
            return inject_failure(data)
        relay.replies.filter_data = inject_failure
        return data

    calls: list[Connection] = []

    def run_statements(connection: Connection) -> int:
        calls.append(connection)
        return increment_counters(connection)

    relay.requests.filter_data = watch_requests
    with closing(relay):
        relay_endpoint = make_conninfo(endpoints[0], port=relay.port, sslmode="disable")
        result = run_exactly_once([relay_endpoint, endpoints[1]], run_statements, TIMEOUT_SECONDS)
        # A COMMIT that was held back arrives now.
        relay.requests.is_open.set()
        shared_cluster.signal_nodes(signal.SIGCONT)
        assert is_triggered.is_set()
        assert result == 1
        # A transient error can add calls, unless the first one has committed.
        assert min(len(calls), 2) == expected_call_count
        assert read_counters(endpoints[1]) == [1] * ROW_COUNT


@pytest.mark.parametrize("step", ["pipeline", "copy", "result"])
def test_commits_once_if_the_connection_becomes_half_open_within_a_request(
    shared_cluster: LocalCluster, endpoints: list[str], step: str
) -> None:
    relay = Relay(("127.0.0.1", shared_cluster.port))
    marker = "77777777"
    rows = [(str(row_id), marker if row_id == 150 else "0") for row_id in range(100, 200)]
    calls: list[Connection] = []

    def truncate_requests(data: bytes) -> bytes:
        if marker.encode() not in data:
            return data
        relay.requests.filter_data = lambda _: b""
        relay.replies.is_open.clear()
        threading.Timer(TIMEOUT_SECONDS / 3, relay.requests.is_open.clear).start()
        return data if step == "result" else data[:data.index(marker.encode())]

    def run_statements(connection: Connection) -> None:
        calls.append(connection)
        assert len(calls) <= 4, "the first attempt has kept its locks"
        increment_counters(connection)
        if step == "pipeline":
            connection.cursor().executemany("INSERT INTO counters VALUES (%s, %s)", rows)
        elif step == "copy":
            with connection.cursor().copy("COPY counters FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(row)
        elif len(calls) == 1:
            connection.execute(f"SELECT repeat('{marker}', 1000) FROM generate_series(1, 10000)")
        connection.execute("DELETE FROM counters WHERE id >= 100")

    relay.requests.filter_data = truncate_requests
    with closing(relay):
        relay_endpoint = make_conninfo(endpoints[0], port=relay.port, sslmode="disable")
        run_exactly_once([relay_endpoint] + 4 * [endpoints[1]], run_statements, TIMEOUT_SECONDS)
        assert not relay.replies.is_open.is_set()
        assert read_counters(endpoints[1]) == [1] * ROW_COUNT


def test_commits_once_behind_pgbouncer(shared_cluster: LocalCluster, endpoints: list[str]) -> None:
    """The pool loses its server connection in place of the reply to COMMIT."""
    relay = Relay(("127.0.0.1", shared_cluster.port))

    def drop_reply(data: bytes) -> bytes:
        relay.replies.is_open.clear()
        relay.close()
        is_triggered.set()
        return data

    def watch_requests(data: bytes) -> bytes:
        if b"COMMIT" in data:
            relay.replies.filter_data = drop_reply
        return data

    is_triggered = threading.Event()
    relay.requests.filter_data = watch_requests
    parameters = {**shared_cluster.get_connection_parameters(0), "port": relay.port}
    with closing(relay), run_pgbouncer(parameters, pool_mode="transaction") as port:
        pool_endpoint = make_conninfo(endpoints[0], port=port, sslmode="disable")
        assert run_exactly_once([pool_endpoint, endpoints[1]], increment_counters) == 1
        wait_until(is_triggered.is_set)
    assert read_counters(endpoints[1]) == [1] * ROW_COUNT


def test_retries_only_connection_errors_without_a_sqlstate(endpoints: list[str]) -> None:
    errors = [psycopg.ProgrammingError("bad placeholder"), psycopg.DatabaseError("invalid socket")]

    def raise_error(connection: Connection) -> None:
        raise errors.pop()

    with pytest.raises(psycopg.ProgrammingError):
        run_exactly_once(endpoints, raise_error)


def test_delayed_commit_fails_after_the_verdict(
    shared_cluster: LocalCluster, endpoints: list[str]
) -> None:
    with closing(psycopg.connect(endpoints[0])) as connection:
        increment_counters(connection)
        (transaction_id,) = connection.execute("SELECT txid_current()").fetchall()[0]
        with shared_cluster.open_connection(1) as observer:
            for function, verdict in (
                ("txid_status", "in progress"),
                ("tessera_resolve_xact", "aborted"),
                ("txid_status", "aborted"),
            ):
                cursor = observer.execute(f"SELECT {function}(%s::bigint)", [transaction_id])
                assert cursor.fetchall() == [(verdict,)]
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.commit()
    assert read_counters(endpoints[1]) == [0] * ROW_COUNT


def test_commits_once_while_coordinators_are_killed(
    shared_cluster: LocalCluster, endpoints: list[str]
) -> None:
    results: list[int] = []
    is_finished = threading.Event()

    def run_client(client_endpoints: list[str]) -> None:
        while not is_finished.is_set():
            results.append(run_exactly_once(client_endpoints, increment_counters))

    def make_progress_check() -> Callable[[], bool]:
        expected_count = len(results) + 10
        return lambda: len(results) >= expected_count

    with ThreadPoolExecutor(4) as executor:
        clients = executor.map(run_client, [endpoints, endpoints[::-1]] * 2)
        try:
            for node in 3 * shared_cluster.get_nodes("coordinator"):
                wait_until(make_progress_check())
                shared_cluster.kill_nodes(node["name"])
                shared_cluster.start_nodes()
        finally:
            is_finished.set()
        list(clients)
    assert sorted(results) == list(range(1, len(results) + 1))
    assert read_counters(endpoints[0]) == [len(results)] * ROW_COUNT

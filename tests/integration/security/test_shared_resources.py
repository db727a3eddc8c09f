"""A client without privileges cannot use up a shared resource."""

import contextlib
import os
import resource
import socket
import struct
import threading
import time

import pytest

from harness.cluster import ROLE_PASSWORD
from harness.monitors import MemoryMonitor
from harness.promises import check_promise
from harness.statements import run_statement

OPEN_FILE_LIMIT = 4096
CONNECTION_COUNT = 4300
LOAD_SECONDS = 40


def hold_connections(port, stop_event):
    """Replaces the connections before the worker's handshake timeout closes them."""
    connections = []
    while not stop_event.is_set():
        old_connections, connections = connections, []
        for _ in range(CONNECTION_COUNT):
            if old_connections:
                old_connections.pop().close()
            connection = socket.socket()
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.setblocking(False)
            connection.connect_ex(("127.0.0.1", port))
            connections.append(connection)
        stop_event.wait(4)
    for connection in connections:
        connection.close()


@pytest.mark.exclusive
def test_idle_connections_terminate_worker(start_cluster):
    """SEC-2, LIM-3: more idle connections to its RPC port than its limit of open files do not end a
    worker.
    """
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    assert (
        hard_limit >= 5000
    ), f"the hard limit of open files is {hard_limit}, but the test needs 5000"
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(memory_mib=256, shards=4)
    worker = cluster.nodes["worker-1"]
    resource.prlimit(worker["pid"], resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))
    session = cluster.open_connection(options="-c statement_timeout=10s")
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, v text); SELECT create_distributed_table('t', 'id')"
    )
    stop_event = threading.Event()
    thread = threading.Thread(
        target=hold_connections, args=(worker["port"], stop_event), daemon=True
    )
    thread.start()
    deadline = time.monotonic() + LOAD_SECONDS
    for start in range(0, 60_000, 1000):
        if time.monotonic() > deadline or cluster.list_exited_nodes():
            break
        run_statement(
            session,
            "INSERT INTO t SELECT g, repeat(md5(g::text), 300) "
            f"FROM generate_series({start}, {start + 999}) g",
        )
    stop_event.set()
    thread.join(10)
    exited_nodes = cluster.list_exited_nodes()
    has_fatal_record = "terminating the process" in cluster.read_log("worker-1")
    check_promise(
        not exited_nodes,
        "expected no node exits; "
        f'got exited: {exited_nodes}, "terminating the process" in its log: {has_fatal_record}',
    )


@pytest.mark.parametrize("port_key", ["port", "http_port"])
def test_partial_requests_leave_descriptors_for_files(start_cluster, port_key):
    descriptor_limit = 400
    cluster = start_cluster()
    worker = cluster.nodes["worker-1"]
    resource.prlimit(worker["pid"], resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with contextlib.ExitStack() as stack:
        for _ in range(descriptor_limit):
            address = ("127.0.0.1", worker[port_key])
            with contextlib.suppress(ConnectionResetError, BrokenPipeError):
                stack.enter_context(socket.create_connection(address)).send(b"\x16")
        time.sleep(0.5)
        assert len(os.listdir(f"/proc/{worker['pid']}/fd")) < descriptor_limit * 3 // 4
    assert not cluster.list_exited_nodes()


def test_coordinator_survives_idle_connections(start_cluster):
    descriptor_limit = 400
    cluster = start_cluster()
    coordinator = cluster.nodes["coordinator-1"]
    session = cluster.open_connection()
    resource.prlimit(coordinator["pid"], resource.RLIMIT_NOFILE, (descriptor_limit,) * 2)
    with contextlib.ExitStack() as stack:
        for _ in range(descriptor_limit):
            stack.enter_context(socket.create_connection(("127.0.0.1", coordinator["port"])))
        session.execute("SET work_mem = '64kB'")
        run_statement(session, "SELECT md5(i::text) FROM generate_series(1, 100000) i ORDER BY 1")
    assert run_statement(session, "SELECT 1") == [(1,)]
    assert run_statement(cluster.open_connection(), "SELECT 1") == [(1,)]


def test_self_service_changes_have_size_limits(start_cluster):
    cluster = start_cluster()
    cluster.create_role("client")
    client = cluster.open_role_connection("client")
    key = "A" * 43 + "="
    changes = [f"SET a.{name} = '{'a' * 5000}'" for name in ("first", "second", "first")]
    changes.append(f"PASSWORD 'SCRAM-SHA-256$4096:{'A' * 10000}${key}:{key}'")
    results = [run_statement(client, "ALTER ROLE client " + change) for change in changes]
    assert results == ["ok", "54000", "ok", "54000"]


MAX_ROW_SIZE = 32 << 20
FILL_TIMEOUT_SECONDS = 140


def run_with_retries(session, text):
    for _ in range(5):
        result = run_statement(session, text)
        if result != "40001":
            break
    return result


def fill_role_list(session):
    deadline = time.monotonic() + FILL_TIMEOUT_SECONDS
    size, index = MAX_ROW_SIZE - 2048, 0
    while size >= 64 and time.monotonic() < deadline:
        index += 1
        result = run_with_retries(session, f"ALTER ROLE client SET a.b{index} = '{'a' * size}'")
        if result != "ok" and index == 1:
            return
        size = 1024 if index == 1 else size // 2


@pytest.mark.exclusive
def test_role_settings_fill_role_list(start_cluster):
    """SEC-4, LIM-3: an ordinary role's settings cannot prevent CREATE ROLE."""
    cluster = start_cluster(memory_mib=1536)
    MemoryMonitor(cluster)
    cluster.create_role("client")
    cluster.create_role("checkout")
    client = cluster.open_role_connection("client")
    checkout = cluster.open_role_connection("checkout", coordinator_index=1)
    fill_role_list(client)
    durations = []
    for _ in range(5):
        time.sleep(0.6)
        start_time = time.monotonic()
        run_statement(checkout, "SELECT 1")
        durations.append(time.monotonic() - start_time)
    result = run_with_retries(
        cluster.open_connection(), f"CREATE ROLE support LOGIN PASSWORD '{ROLE_PASSWORD}'"
    )
    check_promise(
        result == "ok",
        f"expected the superuser's CREATE ROLE succeeds; got {result}; another role's SELECT 1"
        f" took {sorted(durations)[2] * 1000:.0f} ms (median of 5)",
    )

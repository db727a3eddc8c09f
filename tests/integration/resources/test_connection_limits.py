"""New clients do not stop the sessions that a coordinator already has."""

import asyncio
import os
import re
import resource
import select
import signal
import socket
import ssl
import subprocess
import time
import timeit
import urllib.request
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psycopg
import pytest

from harness.async_client import SSL_REQUEST, TLS_CONTEXT, AsyncConnection, open_async_connection
from harness.concurrency import wait_until
from harness.preload import build_preload_library
from harness.promises import check_equal, check_promise, known_bug
from harness.statements import receive_sqlstate, send_statement

DESCRIPTOR_LIMIT = 400
SESSION_LIMIT = 150


@pytest.fixture
def cluster(create_cluster):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield create_cluster(workers=3, coordinators=1, shards=8, threads=1)
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.fixture
def session(cluster):
    with cluster.open_connection() as connection:
        connection.execute("""
            CREATE USER shop PASSWORD 'secret';
            CREATE TABLE accounts (id int PRIMARY KEY, cents int);
            SELECT create_distributed_table('accounts', 'id');
            GRANT ALL ON accounts TO shop;
            INSERT INTO accounts SELECT generate_series(1, 100), 0""")
        yield connection


@contextmanager
def open_connections(port, connection_count):
    """Starts all logins at once, and yields the counts of their outcomes: "ok" or an SQLSTATE."""
    async def log_in():
        connection = await open_async_connection(port, "shop", "secret")
        await connection.run_query("SELECT 1")
        return connection

    async def log_in_all():
        logins = (log_in() for _ in range(connection_count))
        return await asyncio.wait_for(asyncio.gather(*logins, return_exceptions=True), 120)

    with asyncio.Runner() as runner:
        results = runner.run(log_in_all())
        try:
            yield Counter("ok" if isinstance(result, AsyncConnection)
                          else getattr(result, "sqlstate", repr(result)) for result in results)
        finally:
            for result in results:
                if isinstance(result, AsyncConnection):
                    result.writer.close()


def try_update(session):
    with suppress(psycopg.errors.SerializationFailure):
        return session.execute("UPDATE accounts SET cents = cents + 1").rowcount == 100


def create_client_hello():
    output = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        TLS_CONTEXT.wrap_bio(ssl.MemoryBIO(), output).do_handshake()
    return output.read()


def has_input(client):
    with suppress(BlockingIOError):
        return bool(client.recv(1, socket.MSG_DONTWAIT | socket.MSG_PEEK))
    return False


@contextmanager
def queue_handshakes(cluster):
    """Yields sockets whose ClientHello messages the paused coordinator receives in one poll."""
    client_hello = create_client_hello()
    with ExitStack() as stack:
        clients = [stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port)))
                   for _ in range(800)]
        for client in clients:
            client.sendall(SSL_REQUEST)
        assert {client.recv(1) for client in clients} == {b"S"}
        cluster.pause_nodes("coordinator-1")
        for client in clients:
            client.sendall(client_hello)
        yield clients


def test_coordinator_stops_cleanly_during_handshakes(cluster):
    with queue_handshakes(cluster):
        cluster.signal_nodes(signal.SIGCONT, "coordinator-1")
        cluster.signal_nodes(signal.SIGINT, "coordinator-1")
        wait_until(lambda: "coordinator-1" not in cluster.get_pids())
    assert cluster.read_log("coordinator-1").endswith('"message":"stopped"}\n')


def test_statement_overtakes_queued_handshakes(cluster, session):
    with queue_handshakes(cluster) as clients, select.epoll() as poller:
        # epoll reports descriptors in the order in which they have become readable.
        for connection in (clients[len(clients) // 2], session):
            poller.register(connection, select.EPOLLIN)
        send_statement(session, "SELECT 1")
        cluster.signal_nodes(signal.SIGCONT, "coordinator-1")
        wait_until(lambda: all(map(has_input, clients)))
        assert poller.poll()[0][0] == session.fileno()
        assert receive_sqlstate(session) == "00000"


@pytest.mark.exclusive
def test_login_overtakes_yielding_statements(cluster, tmp_path):
    """300 statements that each need a few time slices fill the loop's background queue."""
    (tmp_path / "load.sql").write_text("SELECT sum(x) FROM generate_series(1, 15000) x")
    command = ["pgbench", "--no-vacuum", "--client=300", "--time=120", "--progress=2",
               "--file", tmp_path / "load.sql"]
    with ExitStack() as stack:
        load = stack.enter_context(subprocess.Popen(
            command, env=cluster.get_tool_environment(), stderr=subprocess.PIPE, text=True))
        stack.callback(load.kill)
        # The first report includes pgbench's own logins.
        load.stderr.readline()
        statement_seconds = float(re.search(r"lat (\S+) ms", load.stderr.readline())[1]) / 1000
        login_seconds = timeit.repeat(
            lambda: cluster.open_wire_connection().close_connection(), number=1)
    # A statement passes that queue several times, and so would a login that waited in it.
    assert min(login_seconds) < statement_seconds / 5


def test_surplus_clients_leave_descriptors_for_nodes(cluster, session):
    coordinator = cluster.get_node("coordinator-1")
    resource.prlimit(coordinator["pid"], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
    with open_connections(cluster.port, 1000) as outcomes:
        assert outcomes == {"ok": SESSION_LIMIT - 1, "53300": 1001 - SESSION_LIMIT}
        urllib.request.urlopen(f"http://127.0.0.1:{coordinator['http_port']}/health", timeout=30)
        with ThreadPoolExecutor() as executor:
            statement = executor.submit(session.execute, "SELECT pg_sleep(30)")
            wait_until(lambda: session.cancel() or statement.done())
            assert isinstance(statement.exception(), psycopg.errors.QueryCanceled)
        # Sockets that send nothing take every descriptor that the coordinator gives to clients.
        with ExitStack() as stack:
            for _ in range(DESCRIPTOR_LIMIT):
                stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port)))
            cluster.kill_nodes("worker-1", "worker-2", "worker-3")
            assert len(os.listdir(f"/proc/{coordinator['pid']}/fd")) < DESCRIPTOR_LIMIT * 3 // 4
            cluster.start_nodes()
            wait_until(lambda: try_update(session))


def test_stalled_handshakes_refuse_logins(cluster, session):
    """Clients that stop in their TLS handshakes give way to one that completes its login."""
    coordinator = cluster.get_node("coordinator-1")
    resource.prlimit(coordinator["pid"], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
    with ExitStack() as stack:
        for _ in range(SESSION_LIMIT):
            client = stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port)))
            client.sendall(SSL_REQUEST)
            client.recv(1)
        check_equal(count_login_outcomes(cluster.port, 1), {"ok": 1})


@known_bug
@pytest.mark.exclusive
def test_stalled_logins_delay_new_connections(cluster, session):
    """Clients that stop in their TLS handshakes cannot take the last descriptor."""
    coordinator = cluster.get_node("coordinator-1")
    resource.prlimit(coordinator["pid"], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
    with ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT):
            client = stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port)))
            client.sendall(SSL_REQUEST)
        # The last client stands for a new one.
        poller = stack.enter_context(select.epoll())
        poller.register(client, select.EPOLLIN)
        check_promise(poller.poll(10), "no response to SSLRequest in 10 s")


def test_spilled_cursors_leave_descriptors(cluster, session):
    """Each of these cursors has a temporary file."""
    coordinator = cluster.get_node("coordinator-1")
    resource.prlimit(coordinator["pid"], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
    session.execute("SET work_mem = 64")
    names = [f"cursor_{index}" for index in range(DESCRIPTOR_LIMIT)]
    for name in names:
        session.execute(f"DECLARE {name} CURSOR WITH HOLD FOR SELECT repeat('{name}', 10000)")
    assert count_login_outcomes(cluster.port, 1) == {"ok": 1}
    for name in reversed(names):
        assert session.execute(f"FETCH {name}").fetchall() == [(name * 10000,)]
    spill_directory = Path(cluster.directory) / "coordinator-1" / "spill"
    assert any(spill_directory.iterdir())
    session.execute("CLOSE ALL")
    wait_until(lambda: not any(spill_directory.iterdir()))


def test_epoll_limit_closes_only_new_connections(create_cluster, tmp_path, monkeypatch):
    source_path, limit_path = Path(__file__).with_name("epoll_limit.c"), tmp_path / "limit"
    monkeypatch.setenv("EPOLL_LIMIT_PATH", str(limit_path))
    monkeypatch.setenv("LD_PRELOAD", build_preload_library(source_path, tmp_path))
    cluster = create_cluster(workers=3, coordinators=1, shards=4, threads=1)
    with cluster.open_connection() as session:
        limit_path.touch()
        with pytest.raises(psycopg.OperationalError):
            cluster.open_connection()
        limit_path.unlink()
        assert session.execute("SELECT 1").fetchall() == [(1,)]
    cluster.open_connection().close()


def count_login_outcomes(port, connection_count):
    with open_connections(port, connection_count) as outcomes:
        return outcomes


@pytest.mark.exclusive
def test_ten_thousand_logins_beside_transactions(cluster, session):
    with ProcessPoolExecutor(1) as executor:
        outcomes = executor.submit(count_login_outcomes, cluster.port, 10_000)
        while not outcomes.done():
            start_time = time.monotonic()
            assert try_update(session)
            assert time.monotonic() - start_time < 1
    assert outcomes.result() == {"ok": 10_000}

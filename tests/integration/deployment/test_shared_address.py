"""The address that `cluster env` prints, on which all coordinators listen."""

import json
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import ClusterFactory, LocalCluster

# All of them reach the same one of two coordinators with a probability of 2^-31.
CONNECTION_COUNT = 32


def open_connections(cluster: LocalCluster) -> list[psycopg.Connection[Any]]:
    parameters = cluster.get_connection_parameters()
    parameters["port"] = cluster.get_shared_environment()["PGPORT"]
    parameters["connect_timeout"] = "30"
    return [psycopg.connect(autocommit=True, **parameters) for _ in range(CONNECTION_COUNT)]


def count_usable_connections(connections: list[psycopg.Connection[Any]]) -> int:
    usable_count = 0
    for connection in connections:
        try:
            usable_count += connection.execute("SELECT 1").fetchall()[0][0]
        except psycopg.OperationalError:
            assert connection.closed
    return usable_count


def test_address_spreads_clients_and_outlives_each_coordinator(cluster: LocalCluster) -> None:
    for name in ("coordinator-1", "coordinator-2"):
        connections = open_connections(cluster)
        cluster.kill_nodes(name)
        wait_until(lambda: count_usable_connections(connections) < CONNECTION_COUNT)
        assert count_usable_connections(connections) > 0
        assert count_usable_connections(open_connections(cluster)) == CONNECTION_COUNT
        cluster.start_nodes()


def test_paused_coordinator_gets_no_new_connection(cluster: LocalCluster) -> None:
    # The restarted coordinator has to receive the socket from the other one.
    cluster.kill_nodes("coordinator-1")
    cluster.start_nodes()
    for name in ("coordinator-1", "coordinator-2"):
        cluster.signal_nodes(signal.SIGSTOP, name)
        try:
            assert len(open_connections(cluster)) == CONNECTION_COUNT
        finally:
            cluster.signal_nodes(signal.SIGCONT, name)


def test_cancel_request_finds_its_session(shared_cluster: LocalCluster) -> None:
    query = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND state = 'active'"
    with shared_cluster.open_connection() as observer, ThreadPoolExecutor(1) as pool:
        for connection in open_connections(shared_cluster):
            process_id = connection.info.backend_pid
            statement = pool.submit(connection.execute, "SELECT pg_sleep(30)")
            wait_until(lambda: observer.execute(query, [process_id]).fetchall())
            connection.cancel()
            with pytest.raises(psycopg.errors.QueryCanceled):
                statement.result()


def test_start_refuses_to_share_the_port_with_another_program(cluster: LocalCluster) -> None:
    port = int(cluster.get_shared_environment()["PGPORT"])
    cluster.stop_nodes()
    with socket.create_server(("127.0.0.1", port), reuse_port=True):
        result = cluster.start_nodes(check=False)
    assert f"port {port} of 127.0.0.1: Address already in use" in result.stderr


def test_spare_loops_get_clients_only_while_a_peer_is_down(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(threads=1)
    # The default thread count, which enables spare loops, depends on the machine.
    layout_path = cluster.directory / "cluster.json"
    layout = {**json.loads(layout_path.read_text()), "has_spare_threads": True}
    layout_path.write_text(json.dumps(layout))
    cluster.kill_nodes("coordinator-1", "coordinator-2")
    cluster.start_nodes()

    def collect_loop_indexes() -> set[int]:
        return {connection.info.backend_pid % 2 for connection in open_connections(cluster)}

    assert collect_loop_indexes() == {0}
    cluster.kill_nodes("coordinator-2")
    assert collect_loop_indexes() == {0, 1}

"""libpq continues with its next host if the first coordinator is starting or stopping."""

import select
import signal
import socket

import psycopg
from psycopg import pq
from psycopg.conninfo import make_conninfo

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster


def get_ports(cluster: LocalCluster) -> list[int]:
    return [cluster.get_connection_parameters(index)["port"] for index in (0, 1)]


def make_fallback_conninfo(cluster: LocalCluster) -> str:
    return make_conninfo(**cluster.get_connection_parameters() | {
        "host": "127.0.0.1,127.0.0.1", "port": ",".join(map(str, get_ports(cluster)))})


def is_listening(port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def test_starting_coordinator(cluster: LocalCluster) -> None:
    first_port, second_port = get_ports(cluster)
    cluster.kill_nodes("coordinator-1")
    # Without a controller, the restarted coordinator gets no shard map.
    with cluster.pause_node("controller-1"), cluster.pause_node("controller-2"):
        cluster.start_node("coordinator-1")
        wait_until(lambda: is_listening(first_port))
        with psycopg.connect(make_fallback_conninfo(cluster)) as connection:
            assert connection.info.port == second_port


def test_coordinator_stops_during_login(cluster: LocalCluster) -> None:
    first_port, second_port = get_ports(cluster)
    connection = pq.PGconn.connect_start(make_fallback_conninfo(cluster).encode())

    def poll_connection() -> int:
        status = connection.connect_poll()
        if status == pq.PollingStatus.READING:
            assert select.select([connection.socket], [], [], 60)[0], "no response in 60 s"
        return status

    # The client has sent its StartupMessage when this loop ends.
    while connection.status != pq.ConnStatus.AWAITING_RESPONSE:
        assert poll_connection() != pq.PollingStatus.FAILED, connection.error_message
    # An open transaction keeps the coordinator running, also if this test is slow.
    with cluster.open_connection(autocommit=False) as busy:
        busy.execute("SELECT 1")
        cluster.signal_nodes(signal.SIGTERM, "coordinator-1")
        wait_until(lambda: not is_listening(first_port))
        while (status := poll_connection()) != pq.PollingStatus.OK:
            assert status != pq.PollingStatus.FAILED, connection.error_message
    assert int(connection.port) == second_port

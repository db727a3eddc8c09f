"""The recipe of docs/guide/retries.md on a half-open connection."""

import socket
from contextlib import suppress

import pytest

from faults.test_retry_recipe import run_exactly_once
from harness.concurrency import poll_until, start_thread
from harness.promises import check_equal

ROW_COUNT = 2000
MARKER = "interrupt-here"
WAIT_SECONDS = 75


class HalfOpenProxy:
    """Stops forwarding the first connection that sends MARKER, and never closes its sockets."""

    def __init__(self, server_port):
        self.server_port = server_port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.half_open_sockets = []
        start_thread(self.accept_connections)

    def accept_connections(self):
        with suppress(ConnectionRefusedError):
            while True:
                client, _ = self.listener.accept()
                server = socket.create_connection(("127.0.0.1", self.server_port))
                start_thread(self.forward_bytes, client, server)
                start_thread(self.forward_bytes, server, client)

    def forward_bytes(self, source, target):
        with suppress(OSError):
            while data := source.recv(65536):
                if not self.half_open_sockets and MARKER.encode() in data:
                    self.half_open_sockets = [source, target]
                    target.sendall(data[: data.index(MARKER.encode())])
                if source not in self.half_open_sockets:
                    target.sendall(data)
            if source not in self.half_open_sockets:
                target.shutdown(socket.SHUT_WR)


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_retry_recipe_blocked_by_half_open_batch(start_cluster):
    """TX-7: the recipe finishes if its first connection becomes half-open during executemany."""
    cluster = start_cluster()
    observer = cluster.open_wire_connection()
    observer.run_query("CREATE TABLE events (id bigint PRIMARY KEY, seat_count int)")
    observer.run_query("CREATE TABLE tickets (event_id bigint, seat text)")
    observer.run_query("SELECT create_distributed_table('events', 'id')")
    observer.run_query("SELECT create_distributed_table('tickets', 'event_id')")
    observer.run_query("INSERT INTO events VALUES (1, 0)")
    rows = [(1, MARKER if index == ROW_COUNT // 2 else str(index)) for index in range(ROW_COUNT)]

    def add_tickets(connection):
        connection.execute("UPDATE events SET seat_count = %s WHERE id = 1", [ROW_COUNT])
        connection.cursor().executemany("INSERT INTO tickets VALUES (%s, %s)", rows)

    proxy = HalfOpenProxy(cluster.port)
    endpoint = cluster.get_conninfo(port=proxy.port)
    client = start_thread(run_exactly_once, [endpoint], add_tickets, 2)
    has_finished = poll_until(client.done, WAIT_SECONDS)
    assert proxy.half_open_sockets, f"the proxy did not see {MARKER!r}"
    ticket_count = observer.fetch_value("SELECT count(*) FROM tickets")
    check_equal((has_finished, int(ticket_count)), (True, ROW_COUNT))

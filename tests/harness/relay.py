"""A TCP relay that can hold back either direction, which makes its connections half-open."""

import socket
import ssl
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

Address = tuple[str, int]
BUFFER_SIZE = 1 << 20


class Direction:
    """`filter_data` sees each received chunk. Its result is forwarded once `is_open` is set."""

    def __init__(self) -> None:
        self.is_open = threading.Event()
        self.is_open.set()
        self.filter_data: Callable[[bytes], bytes] = lambda data: data

    def forward_data(self, source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(BUFFER_SIZE):
                data = self.filter_data(data)
                self.is_open.wait()
                destination.sendall(data)
        self.is_open.wait()
        with suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


class Relay:
    def __init__(self, target_address: Address, listen_address: Address = ("127.0.0.1", 0)):
        self.target_address = target_address
        self.listener = socket.create_server(listen_address)
        self.port: int = self.listener.getsockname()[1]
        self.requests = Direction()
        self.replies = Direction()
        self.sockets: list[socket.socket] = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def connect_client(self, client: socket.socket) -> tuple[socket.socket, socket.socket]:
        """Returns the two sockets between which data is forwarded."""
        return client, socket.create_connection(self.target_address)

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                try:
                    client, server = self.connect_client(client)
                except OSError:
                    client.close()
                    continue
                self.sockets += [client, server]
                for direction, source, destination in (
                    (self.requests, client, server), (self.replies, server, client)
                ):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(
                        target=direction.forward_data, args=(source, destination), daemon=True
                    ).start()

    def close(self) -> None:
        """Closes every connection and discards the data that is held back."""
        for open_socket in (self.listener, *self.sockets):
            with suppress(OSError):
                open_socket.shutdown(socket.SHUT_RDWR)
            open_socket.close()
        self.requests.is_open.set()
        self.replies.is_open.set()


class TlsRelay(Relay):
    """A relay with a certificate of the cluster, whose filters see the nodes' plaintext."""

    def __init__(self, target_address: Address, listen_address: Address, tls_directory: Path):
        self.server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.client_context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
        for context in (self.server_context, self.client_context):
            context.load_cert_chain(tls_directory / "node.crt", tls_directory / "node.key")
        super().__init__(target_address, listen_address)

    def connect_client(self, client: socket.socket) -> tuple[socket.socket, socket.socket]:
        client, server = super().connect_client(client)
        return (self.server_context.wrap_socket(client, server_side=True),
                self.client_context.wrap_socket(server, server_hostname="localhost"))

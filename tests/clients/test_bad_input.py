"""Malformed messages, invalid SQL and stalled clients. Every node must keep running."""

import os
import socket
import struct
from collections.abc import Iterator
from typing import Any

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster

SOCKET_TIMEOUT_SECONDS = 60
PROTOCOL_VERSION = 3 << 16


def encode_message(message_type: bytes, payload: bytes = b"") -> bytes:
    return message_type + struct.pack("!i", len(payload) + 4) + payload


def encode_query(text: str | bytes) -> bytes:
    return encode_message(b"Q", (text.encode() if isinstance(text, str) else text) + b"\0")


def encode_execution(text: str, value: bytes, format_code: int = 0) -> bytes:
    """Returns Parse, Bind, Execute and Sync for a statement with one parameter."""
    parameters = struct.pack("!hhhi", 1, format_code, 1, len(value)) + value
    return (
        encode_message(b"P", b"\0" + text.encode() + b"\0\0\0")
        + encode_message(b"B", b"\0\0" + parameters + b"\0\0")
        + encode_message(b"E", bytes(5))
        + SYNC
    )


SYNC = encode_message(b"S")
COPY_IN = encode_query("COPY notes FROM STDIN")
COPY_DONE = encode_message(b"c")
COPY_FAIL = encode_message(b"f", b"\0")


class RawClient:
    def __init__(self, client_socket: socket.socket) -> None:
        self.socket = client_socket
        self.socket.settimeout(SOCKET_TIMEOUT_SECONDS)
        self.reader = client_socket.makefile("rb")

    def exchange_messages(self, data: bytes, last_type: bytes = b"Z") -> list[str]:
        """Reads up to a message of `last_type` or a disconnect, and returns the SQLSTATEs."""
        self.socket.sendall(data)
        sqlstates = []
        while header := self.reader.read(5):
            payload = self.reader.read(int.from_bytes(header[1:], "big") - 4)
            if header[:1] == b"E":
                fields = {field[:1]: field[1:].decode() for field in payload.split(b"\0")}
                sqlstates.append(fields[b"C"])
            if header[:1] == last_type:
                break
        return sqlstates


@pytest.fixture(scope="module")
def parameters(shared_cluster: LocalCluster) -> dict[str, Any]:
    with shared_cluster.open_connection() as connection:
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
        connection.execute("SELECT create_distributed_table('notes', 'id')")
        connection.execute("INSERT INTO notes SELECT n, 'a' FROM generate_series(1, 100) AS n")
    return shared_cluster.get_connection_parameters()


@pytest.fixture
def monitor(parameters: dict[str, Any]) -> Iterator[psycopg.Connection[Any]]:
    """A connection that must survive the test, and then find every shard unchanged."""
    with psycopg.connect(autocommit=True, **parameters) as connection:
        connection.execute(f"SET statement_timeout = '{SOCKET_TIMEOUT_SECONDS}s'")
        yield connection
        assert connection.execute("SELECT count(*), max(body) FROM notes").fetchone() == (100, "a")


@pytest.fixture(scope="module", autouse=True)
def check_nodes_keep_running(shared_cluster: LocalCluster) -> Iterator[None]:
    pids = shared_cluster.get_pids()
    yield
    assert shared_cluster.get_pids() == pids


@pytest.fixture
def connection(parameters: dict[str, Any], monitor: object) -> Iterator[psycopg.Connection[Any]]:
    # RawClient writes plaintext to the socket.
    connection = psycopg.connect(autocommit=True, sslmode="disable", **parameters)
    yield connection
    connection.close()


@pytest.fixture
def client(connection: psycopg.Connection[Any]) -> Iterator[RawClient]:
    """The socket of `connection`, which libpq has authenticated."""
    with socket.socket(fileno=os.dup(connection.fileno())) as client_socket:
        client = RawClient(client_socket)
        with client.reader:
            yield client


INVALID_STARTUP_PACKETS = {
    "protocol 2": (encode_message(b"", struct.pack("!i", 2 << 16)), "0A000"),
    "no user": (encode_message(b"", struct.pack("!ib", PROTOCOL_VERSION, 0)), "28000"),
    "no terminator": (encode_message(b"", struct.pack("!i4s", PROTOCOL_VERSION, b"user")), "08P01"),
    "HTTP": (b"GET / HTTP/1.1\r\n\r\n", "08P01"),
}


@pytest.mark.parametrize("name", INVALID_STARTUP_PACKETS)
def test_invalid_startup_packet(parameters: dict[str, Any], monitor: object, name: str) -> None:
    packet, sqlstate = INVALID_STARTUP_PACKETS[name]
    with socket.create_connection((parameters["host"], parameters["port"])) as client_socket:
        assert RawClient(client_socket).exchange_messages(packet) == [sqlstate]


FATAL_MESSAGES = {
    "unknown type": (encode_message(b"?"), "08P01"),
    "negative length": (b"Q\xff\xff\xff\xff", "08P01"),
    "short length": (b"Q\0\0\0\3", "08P01"),
    "long Sync": (b"S\0\x10\0\0", "08P01"),
    "above the size limit": (b"Q\x20\0\0\0", "54000"),
}


@pytest.mark.parametrize("name", FATAL_MESSAGES)
def test_invalid_framing_closes_the_connection(client: RawClient, name: str) -> None:
    data, sqlstate = FATAL_MESSAGES[name]
    assert client.exchange_messages(data) == [sqlstate]
    assert client.reader.read() == b""


INVALID_MESSAGES = {
    "unterminated Query": (encode_message(b"Q", b"SELECT 1"), "08P01"),
    "truncated Parse": (encode_message(b"P", b"\0SELECT 1\0\0\5") + SYNC, "08P01"),
    "truncated Bind": (encode_message(b"B", b"\0\0\0\0\0\1\x7f\0\0\0") + SYNC, "08P01"),
    "Describe subtype": (encode_message(b"D", b"X\0") + SYNC, "08P01"),
    "unknown statement": (encode_message(b"D", b"Smissing\0") + SYNC, "26000"),
    "unknown portal": (encode_message(b"E", b"missing" + bytes(5)) + SYNC, "34000"),
    "parameter count": (encode_execution("SELECT 1", b"1"), "08P01"),
    "format code": (encode_execution("SELECT $1::int", b"1", 7), "22023"),
    "long binary integer": (encode_execution("SELECT $1::int", bytes(5), 1), "22P03"),
    "binary numeric sign": (encode_execution("SELECT $1::numeric", b"\0\0\0\0UU\0\0", 1), "22P03"),
    "binary date range": (encode_execution("SELECT $1::date", b"\x7f\xff\xff\xfe", 1), "22008"),
    "parameter overflow": (encode_execution("SELECT $1::int", b"2147483648"), "22003"),
    "UTF-8 in Query": (encode_query(b"SELECT '\xc3\x28'"), "22021"),
    "UTF-8 in a parameter": (encode_execution("SELECT $1::text", b"\xed\xa0\x80", 1), "22021"),
    "NUL in a parameter": (encode_execution("SELECT $1::text", b"a\0b"), "22021"),
    "UTF-8 in COPY": (COPY_IN + encode_message(b"d", b"200\t\xff\n") + COPY_DONE, "22021"),
    "CopyFail": (COPY_IN + encode_message(b"d", b"200\tb\n") + COPY_FAIL, "57014"),
}
INVALID_STATEMENTS = {
    "SELECT 2147483647 + id FROM notes": "22003",
    "SELECT -9223372036854775808 / -id FROM notes": "22003",
    "SELECT 1e131071 * (id + 10) FROM notes": "22003",
    "SELECT date '5874897-12-31' + id FROM notes": "22008",
    "SELECT repeat(body, 2147483647) FROM notes": "54000",
    "SELECT " + "(" * 100000 + "1" + ")" * 100000: "54001",
    "SELECT id" + " + id" * 100000 + " FROM notes": "54001",
    "SELECT " + "NOT " * 5000 + "true": "54001",
    "SELECT " + "(SELECT " * 500 + "1" + ")" * 500: "54001",
    "SELECT 1" + " UNION (SELECT 1" * 1500 + ")" * 1500: "54001",
    "SELECT 1" + ", 1" * 2000: "54011",
    "SELECT count(*) FROM notes TABLESAMPLE SYSTEM (1)": "0A000",
    "SELECT * FROM notes TABLESAMPLE SYSTEM (1)": "0A000",
    "CREATE EVENT TRIGGER t ON sql_drop EXECUTE FUNCTION f()": "0A000",
    "CHECKPOINT": "0A000",
    "COPY notes FROM 'notes.csv'": "0A000",
}
INVALID_MESSAGES.update(
    (text[:40], (encode_query(text), sqlstate)) for text, sqlstate in INVALID_STATEMENTS.items()
)


@pytest.mark.parametrize("name", INVALID_MESSAGES)
def test_invalid_input_keeps_the_connection(client: RawClient, name: str) -> None:
    data, sqlstate = INVALID_MESSAGES[name]
    assert client.exchange_messages(data) == [sqlstate]
    assert client.exchange_messages(encode_query("ROLLBACK; SELECT count(*) FROM notes")) == []


def test_deepest_supported_expression_runs_on_workers(monitor: psycopg.Connection[Any]) -> None:
    query = "SELECT max(id" + " + id" * 990 + ") FROM notes"
    assert monitor.execute(query).fetchall() == [(99100,)]


STALLING_STATEMENTS = {
    "client sends no COPY data": ("COPY notes FROM STDIN", b"G"),
    "client reads no rows": ("SELECT repeat('x', 1000) FROM generate_series(1, 100000000)", b"T"),
}


@pytest.mark.parametrize("uses_timeout", [False, True], ids=["cancel", "statement_timeout"])
@pytest.mark.parametrize("name", STALLING_STATEMENTS)
def test_stalled_client_releases_its_locks(
    connection: psycopg.Connection[Any],
    client: RawClient,
    monitor: psycopg.Connection[Any],
    name: str,
    uses_timeout: bool,
) -> None:
    text, first_type = STALLING_STATEMENTS[name]
    timeout = 1000 if uses_timeout else 0
    setup = f"BEGIN; UPDATE notes SET body = 'b'; SET statement_timeout = {timeout}"
    assert client.exchange_messages(encode_query(setup)) == []
    assert client.exchange_messages(encode_query(text), first_type) == []
    if not uses_timeout:
        monitor.execute("SELECT pg_sleep(0.3)")
        connection.cancel()
    assert monitor.execute("UPDATE notes SET body = body WHERE body = 'a'").rowcount == 100
    assert client.exchange_messages(b"") == ["57014"]


def test_disconnect_during_a_lock_wait_releases_locks(
    client: RawClient, monitor: psycopg.Connection[Any]
) -> None:
    with monitor.transaction():
        monitor.execute("SELECT FROM notes WHERE id = 1 FOR UPDATE")
        client.socket.sendall(encode_query("DELETE FROM notes WHERE id = 2; DELETE FROM notes"))
        wait_until(lambda: monitor.execute("SELECT 1 FROM tessera_lock_waits").fetchall())
        client.socket.shutdown(socket.SHUT_RDWR)
        wait_until(lambda: not monitor.execute("SELECT 1 FROM tessera_lock_waits").fetchall())
        assert monitor.execute("SELECT 1 FROM notes FOR UPDATE").rowcount == 100

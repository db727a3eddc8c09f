"""Values that depend on the connection or its formats."""

import socket

import psycopg
import pytest


def test_addresses_are_those_of_the_socket(database):
    connection = database.open_connection()
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client:
        expected = (*client.getsockname(), *client.getpeername())
    assert connection.execute("""
        SELECT host(inet_client_addr()), inet_client_port(),
               host(inet_server_addr()), inet_server_port()""").fetchone() == expected


def test_binary_formats_of_bits_and_row_addresses(database):
    connection = database.open_connection()
    value = bytes([0, 0, 0, 9, 0b10110000, 0b10000000])
    result = connection.pgconn.exec_params(b"SELECT $1, $1::text", [value], [1562], [1], 1)
    assert [result.get_value(0, column) for column in (0, 1)] == [value, b"101100001"]
    connection.execute("CREATE TABLE items AS SELECT 1 AS id")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("SELECT ctid FROM items", binary=True)
    (address,) = connection.execute("SELECT ctid FROM items").fetchone()
    assert connection.execute("DELETE FROM items WHERE ctid = %s", [address]).rowcount == 1

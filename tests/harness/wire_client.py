"""A minimal PostgreSQL protocol client that exposes every message."""

import base64
import hashlib
import hmac
import os
import socket
import struct


class SqlError(Exception):
    def __init__(self, sqlstate, message):
        super().__init__(f"{sqlstate}: {message}")
        self.sqlstate = sqlstate


def encode_message(message_type, body=b""):
    return message_type + struct.pack("!i", len(body) + 4) + body


def encode_string(text):
    return text.encode() + b"\0"


def encode_query(text):
    return encode_message(b"Q", encode_string(text))


def encode_parse(text, name="", type_oids=()):
    oids = struct.pack(f"!H{len(type_oids)}I", len(type_oids), *type_oids)
    return encode_message(b"P", encode_string(name) + encode_string(text) + oids)


def encode_bind(parameters=(), statement="", portal="", result_format=0):
    """A parameter of type bytes is sent in the binary format, and any other as text."""
    body = encode_string(portal) + encode_string(statement) + struct.pack("!H", len(parameters))
    body += b"".join(struct.pack("!h", isinstance(value, bytes)) for value in parameters)
    body += struct.pack("!H", len(parameters))
    for value in parameters:
        if value is None:
            body += struct.pack("!i", -1)
        else:
            data = value if isinstance(value, bytes) else str(value).encode()
            body += struct.pack("!i", len(data)) + data
    return encode_message(b"B", body + struct.pack("!hh", 1, result_format))


def encode_execute(portal="", row_limit=0):
    return encode_message(b"E", encode_string(portal) + struct.pack("!i", row_limit))


def encode_statement(text, parameters=(), portal="", row_limit=0):
    """Returns Parse, Bind and Execute of the unnamed statement."""
    return (
        encode_parse(text)
        + encode_bind(parameters, portal=portal)
        + encode_execute(portal, row_limit)
    )


SYNC = encode_message(b"S")
FLUSH = encode_message(b"H")


def decode_row(body):
    values, offset = [], 2
    while offset < len(body):
        (size,) = struct.unpack_from("!i", body, offset)
        offset += 4
        data = body[offset:offset + max(size, 0)]
        values.append(None if size < 0 else data.decode(errors="backslashreplace"))
        offset += max(size, 0)
    return tuple(values)


def decode_columns(body):
    """Returns the name, type OID, type modifier and format of each column."""
    columns, offset = [], 2
    while offset < len(body):
        end = body.index(b"\0", offset)
        _, _, type_oid, _, modifier, code = struct.unpack_from("!IhIhih", body, end + 1)
        columns.append((body[offset:end].decode(), type_oid, modifier, code))
        offset = end + 19
    return tuple(columns)


def decode_message(message_type, body):
    if message_type == "D":
        return decode_row(body)
    if message_type == "T":
        return decode_columns(body)
    if message_type in "EN":
        fields = {field[:1]: field[1:].decode() for field in body.split(b"\0") if field}
        return fields[b"C"], fields[b"M"], fields[b"S"], fields.get(b"W")
    if message_type in "CZS":
        return body.rstrip(b"\0").decode()
    return body


class WireConnection:
    """Methods raise OSError after a timeout or a disconnection."""

    def __init__(self, port, user, password=None, database=None, timeout_seconds=30):
        self.port = port
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        fields = ["user", user, "database", database or user, ""]
        startup = struct.pack("!i", 196608) + b"".join(map(encode_string, fields))
        self.send_messages(encode_message(b"", startup))
        if self.read_authentication_request():
            self.run_scram_exchange(password)
        for message_type, value in self.read_until("Z"):
            if message_type == "K":
                self.process_id = struct.unpack("!i", value[:4])[0]

    def read_authentication_request(self):
        message_type, value = self.read_message()
        if message_type == "E":
            raise SqlError(*value[:2])
        return value[4:]

    def run_scram_exchange(self, password):
        first = b"n=,r=" + base64.b64encode(os.urandom(18))
        body = b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first
        self.send_messages(encode_message(b"p", body))
        challenge = self.read_authentication_request()
        fields = dict(field.split(b"=", 1) for field in challenge.split(b","))
        salted_password = hashlib.pbkdf2_hmac(
            "sha256", password.encode(), base64.b64decode(fields[b"s"]), int(fields[b"i"])
        )
        key = hmac.digest(salted_password, b"Client Key", "sha256")
        final = b"c=biws,r=" + fields[b"r"]
        transcript = b",".join([first, challenge, final])
        signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
        proof = base64.b64encode(bytes(left ^ right for left, right in zip(key, signature)))
        self.send_messages(encode_message(b"p", final + b",p=" + proof))

    def send_messages(self, *messages):
        self.socket.sendall(b"".join(messages))

    def read_message(self):
        """Returns the message's type and its decoded body."""
        header = self.reader.read(5)
        if len(header) < 5:
            raise ConnectionResetError("the server closed the connection")
        message_type = chr(header[0])
        body = self.reader.read(struct.unpack("!i", header[1:])[0] - 4)
        return message_type, decode_message(message_type, body)

    def read_until(self, message_types):
        """Returns the messages up to and including the first of one of `message_types`."""
        messages = [self.read_message()]
        while messages[-1][0] not in message_types:
            messages.append(self.read_message())
        return messages

    def exchange_messages(self, *messages):
        """Sends `messages`, and returns the responses up to the next ReadyForQuery."""
        self.send_messages(*messages)
        return self.read_until("Z")

    def run_query(self, text):
        """Returns the rows of a simple query, or raises SqlError."""
        return extract_rows(self.exchange_messages(encode_query(text)))

    def fetch_value(self, text):
        return self.run_query(text)[0][0]

    def close_connection(self):
        self.reader.close()
        self.socket.close()


def extract_rows(messages):
    """Returns the values of the DataRow messages, or raises the first ErrorResponse as SqlError."""
    for message_type, value in messages:
        if message_type == "E":
            raise SqlError(*value[:2])
    return [value for message_type, value in messages if message_type == "D"]

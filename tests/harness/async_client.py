"""A PostgreSQL client with cheap logins, for tests that open thousands of connections."""

import asyncio
import base64
import functools
import hashlib
import hmac
import os
import ssl
import struct
from typing import Any

from harness.wire_client import (
    SqlError, decode_message, encode_message, encode_query, encode_string,
)

SSL_REQUEST = struct.pack("!IHH", 8, 1234, 5679)
TLS_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS_CONTEXT.check_hostname, TLS_CONTEXT.verify_mode = False, ssl.CERT_NONE


@functools.cache
def derive_client_key(password: str, salt: bytes, iteration_count: int) -> bytes:
    salted_password = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, iteration_count)
    return hmac.digest(salted_password, b"Client Key", "sha256")


class AsyncConnection:
    """Uses memory BIOs directly, because asyncio's TLS allocates 256 KiB for each connection."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter):
        self.reader, self.writer = reader, writer
        self.input = bytearray()
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls: ssl.SSLObject | None = None

    async def receive_bytes(self) -> bytes:
        if data := await self.reader.read(65536):
            return data
        raise ConnectionError("the server closed the connection")

    async def call_tls(self, method: Any) -> Any:
        while True:
            try:
                return method()
            except ssl.SSLWantReadError:
                self.writer.write(self.outgoing.read())
                self.incoming.write(await self.receive_bytes())

    async def start_tls(self) -> None:
        self.writer.write(SSL_REQUEST)
        self.input += await self.receive_bytes()
        if self.input != b"S":
            await self.read_until(b"E")
        self.input.clear()
        self.tls = TLS_CONTEXT.wrap_bio(self.incoming, self.outgoing)
        await self.call_tls(self.tls.do_handshake)

    async def read_bytes(self, size: int) -> bytes:
        while len(self.input) < size:
            chunk = await (self.call_tls(self.tls.read) if self.tls else self.receive_bytes())
            if not chunk:
                raise ConnectionError("the server closed the TLS session")
            self.input += chunk
        data = bytes(self.input[:size])
        del self.input[:size]
        return data

    async def read_until(self, message_type: bytes) -> bytes:
        """Returns the body of the next message of `message_type`, or raises SqlError."""
        while True:
            header = await self.read_bytes(5)
            body = await self.read_bytes(int.from_bytes(header[1:]) - 4)
            if header[:1] == b"E":
                raise SqlError(*decode_message("E", body)[:2])
            if header[:1] == message_type:
                return body

    async def exchange_messages(self, message: bytes, response_type: bytes) -> bytes:
        if self.tls:
            self.tls.write(message)
        self.writer.write(self.outgoing.read() if self.tls else message)
        return await self.read_until(response_type)

    async def log_in(self, user: str, password: str) -> None:
        fields = b"".join(map(encode_string, ["user", user, "database", "tessera", ""]))
        await self.exchange_messages(encode_message(b"", struct.pack("!HH", 3, 0) + fields), b"R")
        first = b"n=,r=" + base64.b64encode(os.urandom(18))
        body = b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first
        challenge = (await self.exchange_messages(encode_message(b"p", body), b"R"))[4:]
        nonce, salt, iteration_count = (field[2:] for field in challenge.split(b","))
        key = derive_client_key(password, base64.b64decode(salt), int(iteration_count))
        final = b"c=biws,r=" + nonce
        transcript = b",".join([first, challenge, final])
        signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
        proof = base64.b64encode(bytes(left ^ right for left, right in zip(key, signature)))
        await self.exchange_messages(encode_message(b"p", final + b",p=" + proof), b"Z")

    async def run_query(self, text: str) -> None:
        await self.exchange_messages(encode_query(text), b"Z")


async def open_async_connection(port: int, user: str, password: str) -> AsyncConnection:
    """Logs in over TLS. A failure closes the connection."""
    connection = AsyncConnection(*await asyncio.open_connection("127.0.0.1", port))
    try:
        await connection.start_tls()
        await connection.log_in(user, password)
    except BaseException:
        connection.writer.close()
        raise
    return connection

"""Runs PgBouncer in front of one database."""

import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.concurrency import wait_until
from harness.ports import reserve_ports
from harness.postgres_server import SERVER_USER

CONFIGURATION = """
[databases]
{dbname} = host={host} port={port} user={user} password={password}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {listen_port}
unix_socket_dir =
auth_type = any
"""


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def run_pgbouncer(parameters: dict[str, Any], **settings: object) -> Iterator[int]:
    """Yields the port of a pool for the server of libpq's `parameters`."""
    (port,) = reserve_ports()
    # PgBouncer refuses to run as root, and SERVER_USER cannot enter pytest's directories.
    with tempfile.NamedTemporaryFile("w", suffix=".ini") as configuration:
        configuration.write(CONFIGURATION.format(listen_port=port, **parameters))
        configuration.writelines(f"{name} = {value}\n" for name, value in settings.items())
        configuration.flush()
        Path(configuration.name).chmod(0o644)
        command = ["/usr/sbin/pgbouncer", "--quiet", configuration.name]
        with subprocess.Popen(command, user=SERVER_USER) as process:
            try:
                wait_until(lambda: is_listening(port))
                yield port
            finally:
                process.kill()

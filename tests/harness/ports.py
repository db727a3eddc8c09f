"""Divides ports among concurrent test processes."""

import fcntl
import os
import random
import socket
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import IO

# SQL ports in this range lead to disjoint blocks of internal ports.
SQL_PORT_RANGE = range(9000, 9700)

_port_locks: dict[int, IO[str]] = {}


def open_port_lock(port: int) -> IO[str]:
    lock_directory = Path(tempfile.gettempdir(), f"tessera-test-ports-{os.getuid()}")
    lock_directory.mkdir(exist_ok=True)
    return (lock_directory / str(port)).open("w")


def lock_port(port: int) -> IO[str]:
    """Waits until no other test process uses `port`. Closing the result releases the port."""
    lock_file = open_port_lock(port)
    fcntl.flock(lock_file, fcntl.LOCK_EX)
    return lock_file


def reserve_ports(port_count: int = 1) -> list[int]:
    """Returns consecutive free ports, which other tests avoid until release_port or exit."""
    first_ports = SQL_PORT_RANGE[:-port_count]
    for first_port in random.SystemRandom().sample(first_ports, len(first_ports)):
        ports = list(range(first_port, first_port + port_count))
        lock_files = [open_port_lock(port) for port in ports]
        with suppress(OSError):
            for port, lock_file in zip(ports, lock_files):
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                socket.create_server(("127.0.0.1", port)).close()
            _port_locks.update(zip(ports, lock_files))
            return ports
    raise RuntimeError(f"no {port_count} consecutive ports in {SQL_PORT_RANGE} are free")


def release_port(port: int) -> None:
    if lock_file := _port_locks.pop(port, None):
        lock_file.close()

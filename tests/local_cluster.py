"""Runs a cluster of real processes through `tessera cluster`."""

import fcntl
import json
import os
import random
import shlex
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import IO, Any

import psycopg

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
TESSERA_BINARY = Path(os.environ.get("TESSERA_BINARY", REPOSITORY_ROOT / "build/release/tessera"))
COMMAND_TIMEOUT_SECONDS = 180
# Small enough for a machine with two cores.
DEFAULT_SETTINGS = {"workers": 4, "shards": 32, "threads": 2, "cache_mib": 64}
# SQL ports in this range lead to disjoint blocks of internal ports.
SQL_PORT_RANGE = range(9000, 9700)

Node = dict[str, Any]
ClusterFactory = Callable[..., "LocalCluster"]
_port_locks: list[IO[str]] = []


def run_tessera(
    *arguments: object, check: bool = True, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs the binary. `options` are passed to subprocess.run."""
    command = [str(argument) for argument in (TESSERA_BINARY, *arguments)]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, **options
    )
    assert not check or result.returncode == 0, f"{command}:\n{result.stdout}{result.stderr}"
    return result


def wait_until(predicate: Callable[[], object], timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        assert time.monotonic() < deadline, f"condition is false after {timeout_seconds} s"
        time.sleep(0.05)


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
    """Returns consecutive free ports, which other test processes avoid until this one exits."""
    first_ports = SQL_PORT_RANGE[:-port_count]
    for first_port in random.SystemRandom().sample(first_ports, len(first_ports)):
        ports = list(range(first_port, first_port + port_count))
        lock_files = [open_port_lock(port) for port in ports]
        with suppress(OSError):
            for port, lock_file in zip(ports, lock_files):
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                socket.create_server(("127.0.0.1", port)).close()
            _port_locks.extend(lock_files)
            return ports
    raise RuntimeError(f"no {port_count} consecutive ports in {SQL_PORT_RANGE} are free")


class LocalCluster:
    """`settings` are flags of `cluster start`, such as workers=3. None omits a default flag."""

    def __init__(self, directory: Path, **settings: int | None):
        self.directory = directory
        self.tls_directory = directory / "tls/localhost"
        self.port = settings.pop("port", None) or reserve_ports()[0]
        self.settings: dict[str, int | None] = {**DEFAULT_SETTINGS, **settings, "port": self.port}

    def run_command(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return run_tessera("cluster", *arguments, "--data-dir", self.directory, **options)

    def start_nodes(self, **options: Any) -> subprocess.CompletedProcess[str]:
        """Creates the cluster or starts its stopped nodes, and waits until it accepts writes."""
        flags = [
            f"--{name.replace('_', '-')}={value}"
            for name, value in self.settings.items()
            if value is not None
        ]
        return self.run_command("start", *flags, **options)

    def stop_nodes(self) -> None:
        self.run_command("stop")

    def get_nodes(self, role: str | None = None) -> list[Node]:
        if not (self.directory / "cluster.json").exists():
            return []
        nodes = json.loads(self.run_command("status", "--json").stdout)["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_node(self, name: str) -> Node:
        return next(node for node in self.get_nodes() if node["name"] == name)

    def get_pids(self) -> dict[str, int]:
        """Returns the pid of each running node by name."""
        return {node["name"]: node["pid"] for node in self.get_nodes() if node["running"]}

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        """Signals the named nodes, or all running nodes if `names` is empty."""
        pids = self.get_pids()
        for name in names or pids:
            with suppress(ProcessLookupError):
                os.kill(pids[name], signal_number)

    def kill_nodes(self, *names: str) -> None:
        """Like signal_nodes with SIGKILL, and waits until the nodes have exited."""
        victims = set(names or self.get_pids())
        self.signal_nodes(signal.SIGKILL, *names)
        wait_until(lambda: victims.isdisjoint(self.get_pids()))

    def read_cluster_name(self) -> str:
        return str(json.loads((self.directory / "cluster.json").read_text())["cluster_name"])

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def get_shared_environment(self) -> dict[str, str]:
        """Returns os.environ with the output of `cluster env`, which reaches any coordinator."""
        words = shlex.split(self.run_command("env").stdout)
        return {**os.environ, **dict(word.split("=", 1) for word in words if word != "export")}

    def get_environment(self, coordinator_index: int = 0) -> dict[str, str]:
        """Returns os.environ with the PG* variables for one coordinator."""
        port = self.port
        if coordinator_index != 0:
            port = self.get_nodes("coordinator")[coordinator_index]["port"]
        return {**self.get_shared_environment(), "PGPORT": str(port)}

    def get_connection_parameters(self, coordinator_index: int = 0) -> dict[str, Any]:
        """Returns libpq's keyword parameters for one coordinator."""
        environment = self.get_environment(coordinator_index)
        return {
            "host": environment["PGHOST"],
            "port": int(environment["PGPORT"]),
            "user": environment["PGUSER"],
            "password": environment["PGPASSWORD"],
            "dbname": environment["PGDATABASE"],
        }

    def open_connection(
        self, coordinator_index: int = 0, autocommit: bool = True, **options: Any
    ) -> psycopg.Connection[Any]:
        parameters = {**self.get_connection_parameters(coordinator_index), **options}
        return psycopg.connect(autocommit=autocommit, **parameters)

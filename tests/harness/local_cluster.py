"""Runs a cluster of real processes through `tessera cluster`."""

import json
import os
import shlex
import signal
import subprocess
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg

from harness.cluster import Node
from harness.concurrency import wait_until
from harness.ports import reserve_ports
from harness.programs import run_tessera

# Small enough for a machine with two cores.
DEFAULT_SETTINGS = {"workers": 4, "shards": 32, "threads": 2, "cache_mib": 64}

ClusterFactory = Callable[..., "LocalCluster"]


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

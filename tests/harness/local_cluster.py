"""Runs a cluster of real processes through `tessera cluster`."""

import json
import os
import shlex
import subprocess
import threading
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, Node
from harness.ports import reserve_ports
from harness.processes import TrackedProcess
from harness.programs import TESSERA_BINARY, run_program, run_psql, run_tessera
from harness.wire_client import WireConnection

ClusterFactory = Callable[..., "LocalCluster"]


class LocalCluster(Cluster):
    """Tracks the processes itself, so that a node can also restart without `cluster start`."""

    def __init__(self, directory: Path, **settings: int | None):
        self.port = settings.pop("port", None) or reserve_ports()[0]
        super().__init__(directory, **settings, port=self.port)
        self.tls_directory = directory / "tls/localhost"
        self.uses_tls = True
        # The last result of read_status, by name.
        self.nodes: dict[str, Node] = {}
        self.commands: dict[str, list[str]] = {}
        self.processes: dict[str, TrackedProcess] = {}
        self.child_processes: list[subprocess.Popen[bytes]] = []
        self.pid_file_times: dict[Path, int] | None = None
        self.status_lock = threading.Lock()

    def run_command(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return run_tessera("cluster", *arguments, "--data-dir", self.directory, **options)

    def start_nodes(self, **options: Any) -> subprocess.CompletedProcess[str]:
        """Creates the cluster or starts its stopped nodes, and waits until it accepts writes."""
        flags = [
            f"--{name.replace('_', '-')}={value}"
            for name, value in self.settings.items()
            if value is not None
        ]
        try:
            return self.run_command("start", *flags, **options)
        finally:
            with self.status_lock:
                self.pid_file_times = None
                self.track_started_nodes()

    def stop_nodes(self) -> None:
        self.run_command("stop")

    def read_status(self) -> list[Node]:
        if not (self.directory / "cluster.json").exists():
            return []
        return list(json.loads(self.run_command("status", "--json").stdout)["nodes"])

    def track_started_nodes(self) -> None:
        """Calls read_status if a pid file has changed. It is too slow for each step of a test."""
        pid_file_times = {}
        for path in self.directory.glob("run/*.pid"):
            with suppress(FileNotFoundError):
                pid_file_times[path] = path.stat().st_mtime_ns
        if pid_file_times == self.pid_file_times:
            return
        self.nodes = {node["name"]: node for node in self.read_status()}
        for node in self.nodes.values():
            if node["running"]:
                self.processes[node["name"]] = TrackedProcess(node["pid"])
                with suppress(FileNotFoundError, ProcessLookupError):
                    if command_line := Path(f"/proc/{node['pid']}/cmdline").read_text():
                        self.commands[node["name"]] = command_line.split("\0")[:-1]
        self.pid_file_times = pid_file_times

    def find_pid(self, name: str) -> int | None:
        process = self.processes.get(name)
        return process.pid if process and process.is_running() else None

    def get_exit_status(self, name: str) -> int | None:
        return self.processes[name].read_exit_status() if name in self.processes else None

    def get_nodes(self, role: str | None = None) -> list[Node]:
        for process in self.child_processes:
            process.poll()
        with self.status_lock:
            self.track_started_nodes()
            nodes = [node for node in self.nodes.values() if role in (None, node["role"])]
        pids = [self.find_pid(node["name"]) for node in nodes]
        return [node | {"pid": pid, "running": pid is not None} for node, pid in zip(nodes, pids)]

    def get_pids(self) -> dict[str, int]:
        """Includes the running processes of removed nodes."""
        self.get_nodes()
        return {name: pid for name in list(self.processes) if (pid := self.find_pid(name))}

    def start_node(self, name, environment=None, **flags):
        """Starts a node with its original command line, in which `flags` replace equal flags."""
        role = self.get_node(name)["role"]
        command = list(self.commands[name])
        if role != "etcd":
            command[0] = str(TESSERA_BINARY)
        for flag_name, value in flags.items():
            prefix = f"--{flag_name.replace('_', '-')}="
            command = [word for word in command if not word.startswith(prefix)]
            command.append(f"{prefix}{value}")
        with (self.directory / "logs" / f"{name}.log").open("ab") as log_file:
            process = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, env=os.environ | (environment or {})
            )
        self.child_processes.append(process)
        self.processes[name] = TrackedProcess(process.pid)

    def run_admin(self, *arguments, check=True):
        return run_tessera("admin", *arguments, "--data-dir", self.directory, check=check)

    def fetch_metrics(self, name):
        url = f"http://127.0.0.1:{self.get_node(name)['http_port']}/metrics"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, timeout=5) as response:
            return response.read().decode()

    def read_metric(self, name, metric_name):
        """Returns the sum of the node's samples whose line contains `metric_name`."""
        lines = self.fetch_metrics(name).splitlines()
        samples = [line for line in lines if metric_name in line and not line.startswith("#")]
        return sum(float(sample.split()[-1]) for sample in samples)

    def read_cluster_name(self) -> str:
        return str(json.loads((self.directory / "cluster.json").read_text())["cluster_name"])

    def get_shared_environment(self) -> dict[str, str]:
        """Returns os.environ with the output of `cluster env`, which reaches any coordinator."""
        words = shlex.split(self.run_command("env").stdout)
        return {**os.environ, **dict(word.split("=", 1) for word in words if word != "export")}

    def get_environment(self, coordinator_index: int = 0) -> dict[str, str]:
        port = self.port
        if coordinator_index != 0:
            port = self.get_nodes("coordinator")[coordinator_index]["port"]
        return {**self.get_shared_environment(), "PGPORT": str(port)}

    def get_connection_parameters(self, coordinator_index: int = 0) -> dict[str, Any]:
        """`coordinator_index` wraps around."""
        coordinators = self.get_nodes("coordinator")
        return {
            "host": "127.0.0.1",
            "port": coordinators[coordinator_index % len(coordinators)]["port"],
            "user": "tessera",
            "password": (self.directory / "password").read_text().strip(),
            "dbname": self.database_name,
        } | ({} if self.uses_tls else {"sslmode": "disable"})

    def get_asyncpg_options(self, coordinator_index=0):
        parameters = self.get_connection_parameters(coordinator_index)
        options = {name: parameters[name] for name in ("host", "port", "user", "password")}
        return options | {"database": self.database_name, "ssl": False}

    def open_wire_connection(self, coordinator_index=0, **options):
        parameters = self.get_connection_parameters(coordinator_index)
        arguments = (parameters[name] for name in ("port", "user", "password", "dbname"))
        return WireConnection(*arguments, **options)

    def get_tool_environment(self):
        """Returns the environment of `cluster env`, which reaches any coordinator."""
        return self.get_shared_environment() | {"PGDATABASE": self.database_name}

    def run_script(self, script, database_name=None, check=True):
        variables = {"PGDATABASE": database_name or self.database_name}
        return run_psql(script, self.get_shared_environment() | variables, check)

    def run_tool(self, *arguments, check=True):
        """Runs a subcommand that reads the PG* variables."""
        environment = self.get_tool_environment()
        return run_program(TESSERA_BINARY, *arguments, environment=environment, check=check)

    def start_tool(self, *arguments, **options):
        """Like run_tool, in the background. `options` are passed to subprocess.Popen."""
        environment = self.get_tool_environment()
        return subprocess.Popen([TESSERA_BINARY, *arguments], env=environment, **options)

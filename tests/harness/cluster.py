"""Stops, restarts and disturbs the single nodes of any kind of cluster."""

import os
import shutil
import signal
import subprocess
from abc import abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from harness.concurrency import poll_until, wait_until
from harness.processes import is_process_paused
from harness.sql_server import SqlServer

# Small enough for a machine with two cores.
DEFAULT_SETTINGS = {"workers": 4, "shards": 32, "threads": 2, "cache_mib": 64}
ROLE_PASSWORD = "secret"

Node = dict[str, Any]


class Cluster(SqlServer):
    """`settings` are flags of `cluster start`, such as workers=3. None omits a default flag."""

    def __init__(self, directory: Path, **settings: int | None):
        super().__init__()
        self.directory = directory
        self.settings: dict[str, int | None] = {**DEFAULT_SETTINGS, **settings}

    @abstractmethod
    def start_nodes(self, **options: Any) -> subprocess.CompletedProcess[str]:
        """Creates the cluster, or starts its stopped nodes."""

    @abstractmethod
    def start_node(self, name: str) -> None:
        """Starts one stopped node, without waiting for it."""

    @abstractmethod
    def get_nodes(self, role: str | None = None) -> list[Node]:
        """Returns the nodes in the format of `cluster status --json`."""

    @abstractmethod
    def get_exit_status(self, name: str) -> int | None:
        """Returns Popen.returncode of the node's last process, or None if it is unknown."""

    @abstractmethod
    def get_environment(self, coordinator_index: int = 0) -> dict[str, str]:
        """Returns os.environ with the PG* variables for one coordinator."""

    @abstractmethod
    def run_admin(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs `tessera admin`."""

    def get_node(self, name: str) -> Node:
        return next(node for node in self.get_nodes() if node["name"] == name)

    def get_pids(self) -> dict[str, int]:
        """Returns the pid of each running node by name."""
        return {node["name"]: node["pid"] for node in self.get_nodes() if node["running"]}

    def list_nodes(self, role: str | None = None) -> list[str]:
        return [node["name"] for node in self.get_nodes(role)]

    def list_exited_nodes(self) -> list[str]:
        return [node["name"] for node in self.get_nodes() if not node["running"]]

    def describe_exits(self) -> str:
        statuses = {name: self.get_exit_status(name) for name in self.list_exited_nodes()}
        return f"exit statuses of the stopped nodes (-N for signal N): {statuses}"

    def is_node_running(self, name: str) -> bool:
        return name in self.get_pids()

    def restart_nodes(self, *names: str) -> None:
        for name in names:
            self.start_node(name)

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        """Signals the named nodes, or all running nodes if `names` is empty."""
        pids = self.get_pids()
        for name in names or pids:
            assert name in pids, f"{name} is not running; {self.describe_exits()}"
            with suppress(ProcessLookupError):
                os.kill(pids[name], signal_number)

    def kill_nodes(self, *names, signal_number=signal.SIGKILL):
        """Signals the running nodes among `names`, by default all, and waits for their exit."""
        pids = self.get_pids()
        victims = [name for name in names or pids if name in pids]
        for name in victims:
            with suppress(ProcessLookupError):
                os.kill(pids[name], signal_number)
        has_exited = poll_until(lambda: self.get_pids().keys().isdisjoint(victims), 60, 0.005)
        assert has_exited, f"{victims} still run 60 s after signal {signal_number}"

    def pause_nodes(self, *names):
        """Sends SIGSTOP, and returns once all threads have stopped, or after 1 s."""
        pids = self.get_pids()
        self.signal_nodes(signal.SIGSTOP, *names)
        poll_until(lambda: all(is_process_paused(pids[name]) for name in names), 1, 0.002)

    @contextmanager
    def pause_node(self, name: str) -> Iterator[None]:
        pid = self.get_pids()[name]
        self.signal_nodes(signal.SIGSTOP, name)
        try:
            # On a busy machine, threads can serve requests for milliseconds after the signal.
            wait_until(lambda: is_process_paused(pid))
            yield
        finally:
            self.signal_nodes(signal.SIGCONT, name)

    def wipe_node(self, name):
        shutil.rmtree(self.directory / name)

    def wait_for_catch_up(self, timeout_seconds=60):
        """Returns whether `admin wait` succeeds within `timeout_seconds`."""
        return self.run_admin("wait", f"--timeout={timeout_seconds}", check=False).returncode == 0

    def get_disk_flag_path(self, name):
        """Needs the fixture `disk_faults`."""
        return Path(os.environ["HUNG_DISK_DIRECTORY"], str(self.get_pids()[name]))

    def set_sync_delay(self, name, delay_ms):
        """Delays each sync of the node's current process. 0 also releases the waiting syncs."""
        if not self.is_node_running(name):
            return
        flag_path = self.get_disk_flag_path(name)
        if delay_ms == 0:
            flag_path.unlink(missing_ok=True)
            return
        # An empty flag file would block a sync without a limit.
        staging_path = flag_path.with_suffix(".staging")
        staging_path.write_text(str(delay_ms))
        staging_path.rename(flag_path)

    def hang_disk(self, name):
        """Blocks the syncs and the table file reads of the node's current process."""
        for suffix in ("", ".reads"):
            self.get_disk_flag_path(name).with_suffix(suffix).touch()

    def measure_table_files_mib(self, name):
        byte_count = 0
        for path in (self.directory / name / "rocksdb").glob("*.sst"):
            with suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return byte_count >> 20

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def create_role(self, name):
        """Creates a role with LOGIN and no other attribute or privilege."""
        with self.open_connection() as connection:
            connection.execute(f"CREATE ROLE {name} LOGIN PASSWORD '{ROLE_PASSWORD}'")

    def open_role_connection(self, role_name, **options):
        """Connects as a role of create_role."""
        return self.open_connection(user=role_name, password=ROLE_PASSWORD, **options)

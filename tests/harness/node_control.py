"""Stops, restarts and disturbs the single nodes of a cluster."""

import os
import shutil
import signal
import subprocess
import urllib.request
from contextlib import suppress
from pathlib import Path

from harness.concurrency import poll_until
from harness.local_cluster import LocalCluster
from harness.processes import is_process_paused, read_start_time
from harness.programs import TESSERA_BINARY, run_tessera


class NodeControlMixin:
    """For a subclass of LocalCluster that defines run_admin."""

    def list_nodes(self, role=None):
        return [node["name"] for node in self.get_nodes(role)]

    def is_node_running(self, name):
        return name in self.get_pids()

    def list_exited_nodes(self):
        pids = self.get_pids()
        return [name for name in self.list_nodes() if name not in pids]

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


class RestartableCluster(NodeControlMixin, LocalCluster):
    """Tracks the processes itself, so that a node can restart without `cluster start`."""

    def __init__(self, directory, **settings):
        super().__init__(directory, **settings)
        self.nodes, self.commands, self.process_identities = {}, {}, {}
        self.child_processes = []

    def start_nodes(self, **options):
        try:
            return super().start_nodes(**options)
        finally:
            self.nodes = {node["name"]: node for node in super().get_nodes()}
            for name, node in self.nodes.items():
                if node["running"]:
                    self.track_process(name, node["pid"])
                    with suppress(FileNotFoundError, ProcessLookupError):
                        command_line = Path(f"/proc/{node['pid']}/cmdline").read_text()
                        self.commands[name] = command_line.split("\0")[:-1]

    def track_process(self, name, pid):
        self.process_identities[name] = (pid, read_start_time(pid))

    def get_nodes(self, role=None):
        """Returns the nodes as of the last call of start_nodes."""
        return [node for node in self.nodes.values() if role in (None, node["role"])]

    def get_pids(self):
        for process in self.child_processes:
            process.poll()
        return {
            name: pid
            for name, (pid, start_time) in self.process_identities.items()
            if start_time is not None and read_start_time(pid) == start_time
        }

    def start_node(self, name, environment=None, **flags):
        """Starts a node with its original command line, in which `flags` replace equal flags."""
        command = list(self.commands[name])
        if self.nodes[name]["role"] != "etcd":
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
        self.track_process(name, process.pid)

    def run_admin(self, *arguments, check=True):
        return run_tessera("admin", *arguments, "--data-dir", self.directory, check=check)

    def read_metric(self, name, metric_name):
        """Returns the sum of the node's samples whose line contains `metric_name`."""
        url = f"http://127.0.0.1:{self.nodes[name]['http_port']}/metrics"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, timeout=5) as response:
            lines = response.read().decode().splitlines()
        samples = [line for line in lines if metric_name in line and not line.startswith("#")]
        return sum(float(sample.split()[-1]) for sample in samples)

    def measure_table_files_mib(self, name):
        byte_count = 0
        for path in (self.directory / name / "rocksdb").glob("*.sst"):
            with suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return byte_count >> 20

"""A cluster for partitions and restores of etcd."""

import signal
import subprocess
import time

import psycopg

from harness.namespace_cluster import RPC_PORT, NamespaceCluster
from harness.node_control import NodeControlMixin
from harness.programs import TESSERA_BINARY
from harness.session import Session, retry_query

MEMORY_MIB = 256


class PartitionedCluster(NodeControlMixin, NamespaceCluster):
    """Has one etcd member, equal clocks, and one event loop per node."""

    def __init__(self, directory, **settings):
        super().__init__(
            directory, seed=0, clock_skew_ms=0, etcd_members=1, threads=1, cache_mib=None,
            **settings,
        )

    def build_node_command(self, name):
        command = super().build_node_command(name)
        if self.roles[name] != "etcd":
            # The clock's library would replace that of the fixture `disk_faults`.
            command = command[command.index(str(TESSERA_BINARY)):]
        if self.roles[name] in ("worker", "coordinator"):
            command += ["--busy-poll-microseconds=0", f"--memory-mib={MEMORY_MIB}"]
        return command

    def restart_nodes(self, *names):
        """Starts the stopped nodes `names`, without waiting for them."""
        for name in names:
            self.start_node(name)

    def wait_until_ready(self):
        """Unlike start_nodes, creates no table, whose OID would shift the shards of later locks."""
        assert self.wait_for_catch_up(), "`admin wait` failed for the new cluster"
        for coordinator_index in range(len(self.list_nodes("coordinator"))):
            session = self.open_session(coordinator_index)
            result = retry_query(session, "SELECT txid_current()", 30)
            assert result.sqlstate is None, result
            session.close_connection()

    def run_admin(self, *arguments, check=True):
        flags = [
            f"--tls-dir={self.directory / 'tls' / self.addresses['controller-1']}",
            "--controllers=" + self.join_addresses("controller", f"{{address}}:{RPC_PORT}"),
        ]
        command = [TESSERA_BINARY, "admin", *arguments, *flags]
        return subprocess.run(command, capture_output=True, text=True, check=check)

    def open_session(self, coordinator_index=0, timeout_seconds=20):
        """Repeats a failed login for `timeout_seconds`."""
        parameters = self.get_connection_parameters(coordinator_index)
        deadline = time.monotonic() + timeout_seconds
        while True:
            try:
                return Session(**parameters)
            except psycopg.OperationalError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def block_links(self, names, peer_names):
        """Drops all packets between the nodes `names` and the nodes `peer_names`."""
        self.drop_packets(names, peer_names)
        self.drop_packets(peer_names, names)

    def save_etcd_snapshot(self):
        """Copies the data directory of etcd, which is paused meanwhile."""
        self.pause_nodes("etcd-1")
        subprocess.run(["cp", "-a", "etcd-1", "etcd-backup"], cwd=self.directory, check=True)
        self.signal_nodes(signal.SIGCONT, "etcd-1")

    def restore_etcd_snapshot(self):
        """Replaces the data directory of the stopped etcd member."""
        self.wipe_node("etcd-1")
        (self.directory / "etcd-backup").rename(self.directory / "etcd-1")

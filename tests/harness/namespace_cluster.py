"""A cluster with one network namespace per node, started as in docs/operations/deployment.md.

A router namespace forwards between the nodes, and its policy rules drop packets. All namespaces
belong to a new user namespace, so no privilege is needed and the host's network is not touched.
"""

import itertools
import os
import random
import secrets
import signal
import subprocess
import time
from collections.abc import Iterable
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psycopg

from faults.history import RECOVERY_TIMEOUT_SECONDS
from harness.certificates import build_etcd_tls_flags, create_certificates
from harness.cluster import Cluster, Node
from harness.preload import build_clock_fault_environment, set_clock_offsets
from harness.programs import TESSERA_BINARY
from harness.session import retry_query

RPC_PORT = 7400
SQL_PORT = 5433
ETCD_CLIENT_PORT = 2379
ETCD_PEER_PORT = 2380
DROP_RULE_PRIORITY = 100


class NetworkNamespace:
    """Exists until close() is called or this process exits."""

    def __init__(self, parent: "NetworkNamespace | None" = None):
        prefix = [*parent.command_prefix, "unshare"] if parent else ["unshare", "--map-root-user"]
        self.holder = subprocess.Popen(
            [*prefix, "--net", "sh", "-c", "echo ready; exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        )
        if self.holder.stdout is None or self.holder.stdout.readline() != "ready\n":
            raise RuntimeError("unshare could not create a user and network namespace")
        self.command_prefix: list[str] = [
            "nsenter", f"--target={self.holder.pid}", "--user", "--net", "--preserve-credentials"
        ]
        self.run_ip_commands(["link set lo up"])

    def run_command(self, *command: str, input_text: str = "") -> None:
        subprocess.run([*self.command_prefix, *command], input=input_text, text=True, check=True)

    def run_ip_commands(self, commands: Iterable[str]) -> None:
        script = "".join(f"{command}\n" for command in commands)
        self.run_command("/sbin/ip", "-batch", "-", input_text=script)

    def close(self) -> None:
        self.holder.communicate()


class NamespaceCluster(Cluster):
    """Clients must run with `router.command_prefix`. They can always reach every node.

    Each start of a node gives its wall clock a new random offset of up to `clock_skew_ms`.
    """

    def __init__(self, directory: Path, seed: int, clock_skew_ms: int, **settings: int | None):
        super().__init__(directory, **settings)
        self.port = SQL_PORT
        # Further flags for workers and coordinators.
        self.extra_flags: list[str] = []
        self.random = random.Random(seed)
        self.clock_skew_ms = clock_skew_ms
        self.clock_directory = directory / "clocks"
        self.clock_directory.mkdir(parents=True)
        self.clock_environment = build_clock_fault_environment(self.clock_directory)
        node_counts = {
            "etcd": self.settings.get("etcd_members", 3),
            "controller": 2,
            "coordinator": self.settings.get("coordinators", 2),
            "worker": self.settings["workers"],
        }
        self.roles = {
            f"{role}-{index + 1}": role
            for role, node_count in node_counts.items()
            for index in range(node_count or 0)
        }
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.cut_links: set[tuple[str, str]] = set()
        (directory / "logs").mkdir(parents=True)
        self.password_path = directory / "password"
        self.password_path.touch(mode=0o600)
        self.password_path.write_text(secrets.token_hex(16))

        self.router = NetworkNamespace()
        self.router.run_command(
            "sh", "-ec",
            "cd /proc/sys/net/ipv4; echo 1 > ip_forward;"
            " echo 0 > conf/all/rp_filter; echo 0 > conf/default/rp_filter",
        )
        self.namespaces = {name: NetworkNamespace(self.router) for name in self.roles}
        self.addresses = {name: f"10.201.{index}.2" for index, name in enumerate(self.roles)}
        create_certificates(directory / "tls", self.addresses.values())
        for index, (name, namespace) in enumerate(self.namespaces.items()):
            self.router.run_ip_commands([
                f"link add name veth{index} type veth peer name eth0 netns {namespace.holder.pid}",
                f"address add 10.201.{index}.1/24 dev veth{index}",
                f"link set veth{index} up",
            ])
            namespace.run_ip_commands([
                f"address add {self.addresses[name]}/24 dev eth0",
                "link set eth0 up",
                f"route add default via 10.201.{index}.1",
            ])

    def link_current_namespace(self) -> None:
        """Connects the empty network namespace of this process to the router."""
        if subprocess.check_output(["ip", "-o", "address", "show", "up"]):
            raise RuntimeError("expected an empty network namespace")
        subprocess.run(["ip", "-batch", "-"], text=True, check=True, input=f"""
            link add eth0 type veth peer name client netns {self.router.holder.pid}
            address add 10.202.0.2/24 dev eth0
            link set eth0 up
            route add default via 10.202.0.1""")
        self.router.run_ip_commands(["address add 10.202.0.1/24 dev client", "link set client up"])

    def close_namespaces(self) -> None:
        for namespace in (*self.namespaces.values(), self.router):
            namespace.close()

    def drop_packets(self, sources: Iterable[str], destinations: list[str]) -> None:
        new_links = set(itertools.product(sources, destinations)) - self.cut_links
        self.cut_links |= new_links
        self.router.run_ip_commands(
            f"rule add priority {DROP_RULE_PRIORITY}"
            f" from {self.addresses[source]} to {self.addresses[destination]} blackhole"
            for source, destination in new_links
        )

    def block_links(self, names, peer_names):
        """Drops all packets between the nodes `names` and the nodes `peer_names`."""
        self.drop_packets(names, peer_names)
        self.drop_packets(peer_names, names)

    @contextmanager
    def partition_node(self, name, peer_role):
        """Drops all packets between the node `name` and the nodes of `peer_role`."""
        self.block_links([name], [peer for peer in self.list_nodes(peer_role) if peer != name])
        try:
            yield
        finally:
            self.heal_network()

    def heal_network(self) -> None:
        self.router.run_ip_commands([f"rule flush priority {DROP_RULE_PRIORITY}"])
        self.cut_links.clear()

    def step_wall_clock(self, name: str) -> None:
        """Gives the node's wall clock a new random offset of up to `clock_skew_ms`."""
        offset_ms = self.random.randint(-self.clock_skew_ms, self.clock_skew_ms)
        set_clock_offsets(self.clock_directory, name, wall_offset=offset_ms * 1_000_000)

    def join_addresses(self, role: str, template: str) -> str:
        return ",".join(
            template.format(name=name, address=address)
            for name, address in self.addresses.items()
            if self.roles[name] == role
        )

    def build_node_command(self, name: str) -> list[str]:
        role, address = self.roles[name], self.addresses[name]
        flags: dict[str, object] = {"name": name, "data-dir": self.directory / name}
        tls_directory = self.directory / "tls" / address
        if role == "etcd":
            for flag in ("listen-client-urls", "advertise-client-urls"):
                flags[flag] = f"https://{address}:{ETCD_CLIENT_PORT}"
            for flag in ("listen-peer-urls", "initial-advertise-peer-urls"):
                flags[flag] = f"https://{address}:{ETCD_PEER_PORT}"
            flags["initial-cluster"] = self.join_addresses(
                "etcd", f"{{name}}=https://{{address}}:{ETCD_PEER_PORT}"
            )
        elif role == "controller":
            flags["etcd"] = self.join_addresses("etcd", f"{{address}}:{ETCD_CLIENT_PORT}")
            flags.update(workers=self.settings["workers"], shards=self.settings["shards"])
        else:
            flags["controllers"] = self.join_addresses("controller", f"{{address}}:{RPC_PORT}")
            flags["threads"] = self.settings["threads"]
        if role != "etcd":
            flags["listen"] = f"{address}:{RPC_PORT}"
            flags["tls-dir"] = tls_directory
        if role == "worker":
            flags["cache-mib"] = self.settings["cache_mib"]
            flags["memory-mib"] = self.settings.get("memory_mib")
        if role == "coordinator":
            flags.update({"sql-listen": f"{address}:{SQL_PORT}",
                          "password-file": self.password_path})
        self.step_wall_clock(name)
        program = [str(TESSERA_BINARY), role]
        if role == "etcd":
            program = ["etcd", *build_etcd_tls_flags(tls_directory)]
        elif self.clock_skew_ms:
            # This library replaces that of enable_hung_disks.
            program[:0] = ["env", *map("=".join, self.clock_environment.items())]
        if role in ("worker", "coordinator"):
            program += self.extra_flags
        return program + [f"--{flag}={value}" for flag, value in flags.items() if value is not None]

    def start_node(self, name: str) -> None:
        with (self.directory / "logs" / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [*self.namespaces[name].command_prefix, *self.build_node_command(name)],
                stdout=log_file, stderr=log_file,
            )

    def start_nodes(self, **options: Any) -> subprocess.CompletedProcess[str]:
        """Starts the stopped nodes. The first call also waits until the cluster accepts writes."""
        is_first_start = not self.processes
        for name in sorted(self.roles.keys() - self.get_pids().keys()):
            self.start_node(name)
        script = ":" if not is_first_start else "".join(
            f"until psql -h {self.addresses[node['name']]} -c"
            " 'CREATE TABLE startup (id int PRIMARY KEY); DROP TABLE startup'; do sleep 0.2; done;"
            for node in self.get_nodes("coordinator")
        )
        return subprocess.run(
            [*self.router.command_prefix, "sh", "-c", script], env=self.get_environment(),
            capture_output=True, text=True, check=True, timeout=4 * RECOVERY_TIMEOUT_SECONDS,
        )

    def wait_until_ready(self):
        """Unlike start_nodes, creates no table, whose OID would shift the shards of later locks."""
        assert self.wait_for_catch_up(), "`admin wait` failed for the new cluster"
        for coordinator_index in range(len(self.list_nodes("coordinator"))):
            session = self.open_session(coordinator_index)
            result = retry_query(session, "SELECT txid_current()", 30)
            assert result.sqlstate is None, result
            session.close_connection()

    def run_admin(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [*self.router.command_prefix, TESSERA_BINARY, "admin", *map(str, arguments),
             f"--tls-dir={self.directory / 'tls' / self.addresses['controller-1']}",
             "--controllers=" + self.join_addresses("controller", f"{{address}}:{RPC_PORT}")],
            capture_output=True, text=True, check=check,
        )

    def wait_for_replicas(self) -> None:
        """The documented last step of a restart, which `cluster start` does by itself."""
        self.run_admin("wait", f"--timeout={RECOVERY_TIMEOUT_SECONDS:.0f}")

    def get_nodes(self, role: str | None = None) -> list[Node]:
        pids = {
            name: process.pid for name, process in self.processes.items() if process.poll() is None
        }
        return [
            {
                "name": name,
                "role": node_role,
                "pid": pids.get(name),
                "running": name in pids,
                "data_dir": str(self.directory / name),
            }
            for name, node_role in self.roles.items()
            if role in (None, node_role)
        ]

    def get_exit_status(self, name: str) -> int | None:
        return self.processes[name].poll() if name in self.processes else None

    def get_environment(self, coordinator_index: int = 0) -> dict[str, str]:
        return {
            **os.environ,
            "PGHOST": self.addresses[f"coordinator-{coordinator_index + 1}"],
            "PGPORT": str(SQL_PORT),
            "PGUSER": "tessera",
            "PGPASSWORD": self.password_path.read_text(),
            "PGDATABASE": "tessera",
        }

    def get_connection_parameters(self, coordinator_index: int = 0) -> dict[str, Any]:
        return {
            "host": self.addresses[f"coordinator-{coordinator_index + 1}"],
            "port": SQL_PORT,
            "user": "tessera",
            "password": self.password_path.read_text(),
            "dbname": self.database_name,
        }

    def open_session(self, coordinator_index=0, timeout_seconds=20, **options):
        """Repeats a failed login for `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            try:
                return super().open_session(coordinator_index, **options)
            except psycopg.OperationalError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def save_etcd_snapshot(self):
        """Copies the data directory of etcd, which is paused meanwhile."""
        self.pause_nodes("etcd-1")
        subprocess.run(["cp", "-a", "etcd-1", "etcd-backup"], cwd=self.directory, check=True)
        self.signal_nodes(signal.SIGCONT, "etcd-1")

    def restore_etcd_snapshot(self):
        """Replaces the data directory of the stopped etcd member."""
        self.wipe_node("etcd-1")
        (self.directory / "etcd-backup").rename(self.directory / "etcd-1")

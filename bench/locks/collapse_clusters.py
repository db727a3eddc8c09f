"""The clusters of hot_row_collapse: on this machine with delayed links, or on several machines."""

import argparse
import os
import signal
import sys
import urllib.request
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from psycopg.conninfo import make_conninfo

from common.delayed_links import delay_links
from faults.runner import run_cluster
from harness.namespace_cluster import DROP_RULE_PRIORITY, NamespaceCluster
from production.fleet import Fleet, fetch_page, run_fleet
from production.hosts import Host, read_hosts

HTTP_PORT = 7411
NAMESPACE_VARIABLE = "TESSERA_BENCH_HAS_NAMESPACE"


class Nodes(ABC):
    """Nodes have the names of tessera_nodes."""

    # A superuser's connection string for each coordinator.
    endpoints: list[str]

    @abstractmethod
    def list_nodes(self, role: str) -> list[str]: ...

    @abstractmethod
    def signal_node(self, name: str, signal_number: int) -> None: ...

    @abstractmethod
    def kill_nodes(self, names: list[str]) -> None: ...

    @abstractmethod
    def restart_nodes(self, names: list[str]) -> None:
        """Returns when all replicas have caught up."""

    @abstractmethod
    def fetch_metrics(self, name: str) -> str: ...


class LocalNodes(Nodes):
    def __init__(self, cluster: NamespaceCluster):
        self.cluster = cluster
        self.endpoints = [make_conninfo(**cluster.get_connection_parameters(index))
                          for index in range(len(cluster.list_nodes("coordinator")))]

    def list_nodes(self, role: str) -> list[str]:
        return self.cluster.list_nodes(role)

    def signal_node(self, name: str, signal_number: int) -> None:
        self.cluster.signal_nodes(signal_number, name)

    def kill_nodes(self, names: list[str]) -> None:
        self.cluster.kill_nodes(*names)

    def restart_nodes(self, names: list[str]) -> None:
        self.cluster.restart_nodes(*names)
        self.cluster.wait_until_ready()

    def fetch_metrics(self, name: str) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.cluster.addresses[name]}:{HTTP_PORT}/metrics") as response:
            return str(response.read().decode())


class RemoteNodes(Nodes):
    def __init__(self, fleet: Fleet):
        self.fleet = fleet
        self.endpoints = fleet.list_endpoints()

    def find_hosts(self, names: list[str]) -> list[Host]:
        return [host for host in self.fleet.hosts if host.get_name() in names]

    def list_nodes(self, role: str) -> list[str]:
        return [host.get_name() for host in self.fleet.list_hosts(role)]

    def signal_node(self, name: str, signal_number: int) -> None:
        self.fleet.run_script(self.find_hosts([name]), f"kill -{signal_number:d} $(<$name.pid)")

    def kill_nodes(self, names: list[str]) -> None:
        self.fleet.stop_hosts(self.find_hosts(names), signal.SIGKILL)

    def restart_nodes(self, names: list[str]) -> None:
        self.fleet.start_hosts(self.find_hosts(names))
        self.fleet.wait_for_catch_up()

    def fetch_metrics(self, name: str) -> str:
        return (fetch_page(self.find_hosts([name])[0], "/metrics") or b"").decode()


def enter_network_namespace() -> None:
    """Starts this program again in an empty network namespace, unless it is in that."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv],
                   {**os.environ, NAMESPACE_VARIABLE: "1"})


@contextmanager
def run_local_nodes(directory: Path, arguments: argparse.Namespace) -> Iterator[Nodes]:
    """Requires enter_network_namespace."""
    cluster = NamespaceCluster(directory, seed=0, clock_skew_ms=0, workers=4, coordinators=3,
                               shards=arguments.shards or 64, threads=arguments.threads or 1,
                               etcd_members=1)
    cluster.extra_flags = ["--busy-poll-microseconds=0", f"--http-listen=0.0.0.0:{HTTP_PORT}"]
    with run_cluster(cluster):
        cluster.link_current_namespace()
        cluster.router.run_ip_commands(
            [f"rule add priority {DROP_RULE_PRIORITY - 1} to 10.202.0.0/24 table main"])
        with delay_links(cluster, arguments.round_trip_ms / 1000):
            yield LocalNodes(cluster)


@contextmanager
def run_remote_nodes(directory: Path, arguments: argparse.Namespace) -> Iterator[Nodes]:
    try:
        hosts = read_hosts(arguments.hosts)
    except (OSError, ValueError) as error:
        sys.exit(f"invalid hosts: {error}")
    flags = f"--threads={arguments.threads}" if arguments.threads else ""
    role_flags = {"controller": f"--shards={arguments.shards}" if arguments.shards else "",
                  "coordinator": flags, "worker": flags}
    fleet = Fleet(directory, hosts, [], role_flags, None, arguments.remote_shell)
    fleet.version_variables = {}
    with run_fleet(fleet, arguments.output):
        yield RemoteNodes(fleet)

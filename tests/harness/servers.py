"""The servers under test: a local Tessera cluster, or a database of a PostgreSQL server."""

import signal
import subprocess
import uuid
from contextlib import contextmanager, suppress
from pathlib import Path

from harness.concurrency import wait_until
from harness.session import Session

POSTGRES_STUBS = """
    CREATE FUNCTION create_distributed_table(regclass, text) RETURNS void LANGUAGE sql AS '';
    CREATE FUNCTION create_reference_table(regclass) RETURNS void LANGUAGE sql AS ''"""


class Server:
    def __init__(self):
        self.sessions = []

    def open_session(self, coordinator_index=0):
        self.sessions.append(Session(**self.get_connection_parameters(coordinator_index)))
        return self.sessions[-1]

    def open_sessions(self, session_count):
        return [self.open_session() for _ in range(session_count)]

    def close_sessions(self):
        for session in self.sessions:
            session.close_connection()


class PostgresDatabase(Server):
    """A new database on the server of `conninfo`. It has no nodes to monitor."""

    def __init__(self, conninfo):
        super().__init__()
        self.conninfo, self.database_name = conninfo, f"regression_{uuid.uuid4().hex}"
        self.admin = Session(conninfo)

    def get_connection_parameters(self, coordinator_index):
        return {"conninfo": self.conninfo, "dbname": self.database_name}

    def start_server(self):
        self.admin.run_query(f"CREATE DATABASE {self.database_name}")
        self.open_session().run_query(POSTGRES_STUBS)

    def stop_server(self):
        self.admin.run_query(f"DROP DATABASE IF EXISTS {self.database_name} WITH (FORCE)")
        self.admin.close_connection()
        self.close_sessions()

    def get_stopped_nodes(self):
        return []


class ClusterServer(Server):
    """Sessions and pauses for a LocalCluster, whose attributes this object has too."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster = cluster

    def __getattr__(self, name):
        return getattr(self.cluster, name)

    @contextmanager
    def pause_node(self, name):
        task_directory = Path(f"/proc/{self.cluster.get_pids()[name]}/task")

        def is_paused():
            with suppress(OSError):
                paths = task_directory.glob("*/status")
                return all("T (stopped)" in path.read_text() for path in paths)
            return False

        self.cluster.signal_nodes(signal.SIGSTOP, name)
        try:
            # On a busy machine, threads can serve requests for milliseconds after the signal.
            wait_until(is_paused)
            yield
        finally:
            self.cluster.signal_nodes(signal.SIGCONT, name)

    def get_stopped_nodes(self):
        return [node["name"] for node in self.cluster.get_nodes() if not node["running"]]


class NetworkServer(ClusterServer):
    """Links the empty network namespace of this process to the router of a NamespaceCluster."""

    def __init__(self, cluster):
        super().__init__(cluster)
        if subprocess.check_output(["ip", "-o", "address", "show", "up"]):
            raise RuntimeError("expected an empty network namespace")
        subprocess.run(["ip", "-batch", "-"], text=True, check=True, input=f"""
            link add eth0 type veth peer name client netns {cluster.router.holder.pid}
            address add 10.202.0.2/24 dev eth0
            link set eth0 up
            route add default via 10.202.0.1""")
        cluster.router.run_ip_commands(
            ["address add 10.202.0.1/24 dev client", "link set client up"]
        )

    @contextmanager
    def partition_node(self, name, peer_role):
        """Drops all packets between the node `name` and the nodes of `peer_role`."""
        peers = [node["name"] for node in self.get_nodes(peer_role) if node["name"] != name]
        self.drop_packets([name], peers)
        self.drop_packets(peers, [name])
        try:
            yield
        finally:
            self.heal_network()

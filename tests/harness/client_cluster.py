"""A cluster with the connections and the client programs of one test."""

import copy
import os
import socket
import subprocess
import uuid
import weakref
from contextlib import suppress

from psycopg.conninfo import make_conninfo

from harness.cluster import ROLE_PASSWORD
from harness.node_control import RestartableCluster
from harness.programs import TESSERA_BINARY, run_program, run_psql
from harness.session import CommandSession
from harness.wire_client import WireConnection


class ClientCluster(RestartableCluster):
    """Connections use the database `database_name`, without TLS."""

    def __init__(self, directory, **settings):
        super().__init__(directory, **settings)
        self.database_name = "tessera"
        self.connections = weakref.WeakSet()

    def create_database(self):
        """Returns a copy of this object whose connections use a new database."""
        cluster = copy.copy(self)
        cluster.database_name, cluster.connections = f"test_{uuid.uuid4().hex}", weakref.WeakSet()
        with self.open_connection() as connection:
            connection.execute(f"CREATE DATABASE {cluster.database_name}")
        return cluster

    def create_role(self, name):
        """Creates a role with LOGIN and no other attribute or privilege."""
        with self.open_connection() as connection:
            connection.execute(f"CREATE ROLE {name} LOGIN PASSWORD '{ROLE_PASSWORD}'")

    def get_connection_parameters(self, coordinator_index=0):
        return {
            "host": "127.0.0.1",
            "port": self.get_nodes("coordinator")[coordinator_index]["port"],
            "user": "tessera",
            "password": (self.directory / "password").read_text().strip(),
            "dbname": self.database_name,
            "sslmode": "disable",
        }

    def get_conninfo(self, **overrides):
        return make_conninfo(**self.get_connection_parameters() | overrides)

    def get_asyncpg_options(self, coordinator_index=0):
        parameters = self.get_connection_parameters(coordinator_index)
        options = {name: parameters[name] for name in ("host", "port", "user", "password")}
        return options | {"database": self.database_name, "ssl": False}

    def open_connection(self, coordinator_index=0, **options):
        """Returns an autocommit connection that prepares no statement by default."""
        options = {"prepare_threshold": None, "connect_timeout": 20, **options}
        connection = super().open_connection(coordinator_index, **options)
        self.connections.add(connection)
        return connection

    def open_role_connection(self, role_name, **options):
        """Connects as a role of create_role."""
        return self.open_connection(user=role_name, password=ROLE_PASSWORD, **options)

    def open_session(self, coordinator_index=0, **options):
        """`coordinator_index` wraps around."""
        coordinator_index %= len(self.get_nodes("coordinator"))
        return CommandSession(self.open_connection(coordinator_index, **options))

    def open_wire_connection(self, coordinator_index=0, **options):
        parameters = self.get_connection_parameters(coordinator_index)
        arguments = (parameters[name] for name in ("port", "user", "password", "dbname"))
        return WireConnection(*arguments, **options)

    def close_connections(self):
        """Also interrupts the statements of background threads."""
        for connection in list(self.connections):
            with suppress(OSError, connection.OperationalError):
                with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
                    duplicate.shutdown(socket.SHUT_RDWR)
            with connection.lock:
                connection.close()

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

"""The connections and sessions of one test."""

import copy
import os
import socket
import uuid
import weakref
from abc import ABC, abstractmethod
from contextlib import suppress
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo

from harness.session import Session


class SqlServer(ABC):
    """A Tessera cluster or a PostgreSQL server. Connections use the database `database_name`."""

    def __init__(self) -> None:
        self.database_name = "tessera"
        # Default arguments of psycopg.connect.
        self.connection_options: dict[str, Any] = {}
        self.session_type = Session
        self.connections: weakref.WeakSet[psycopg.Connection[Any]] = weakref.WeakSet()
        self.sessions: list[Session] = []

    @abstractmethod
    def get_connection_parameters(self, coordinator_index: int = 0) -> dict[str, Any]:
        """Returns libpq's keyword parameters for one coordinator."""

    def get_conninfo(self, **overrides: Any) -> str:
        return make_conninfo(**self.get_connection_parameters() | overrides)

    def open_connection(
        self, coordinator_index: int = 0, autocommit: bool = True, **options: Any
    ) -> psycopg.Connection[Any]:
        parameters = self.get_connection_parameters(coordinator_index) | self.connection_options
        connection = psycopg.connect(autocommit=autocommit, **parameters | options)
        self.connections.add(connection)
        return connection

    def open_session(self, coordinator_index: int = 0, **options: Any) -> Session:
        """The session stays open without a reference to it, until close_connections."""
        parameters = self.get_connection_parameters(coordinator_index) | self.connection_options
        session = self.session_type(**parameters | options)
        self.connections.add(session.connection)
        self.sessions.append(session)
        return session

    def open_sessions(self, session_count: int) -> list[Session]:
        return [self.open_session() for _ in range(session_count)]

    def close_connections(self):
        """Also interrupts the statements of background threads."""
        for connection in list(self.connections):
            with suppress(OSError, connection.OperationalError):
                with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
                    duplicate.shutdown(socket.SHUT_RDWR)
            with connection.lock:
                connection.close()

    def create_database(self):
        """Returns a copy of this object whose connections use a new database."""
        server = copy.copy(self)
        server.database_name = f"test_{uuid.uuid4().hex}"
        server.connections, server.sessions = weakref.WeakSet(), []
        with self.open_connection() as connection:
            connection.execute(f"CREATE DATABASE {server.database_name}")
        return server

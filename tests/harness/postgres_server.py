"""Runs a private PostgreSQL 15 server."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psycopg

from harness.ports import reserve_ports

POSTGRES_BINARY_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
# PostgreSQL refuses to run as root.
SERVER_USER = "postgres" if os.getuid() == 0 else None
SETTINGS = {
    "listen_addresses": "127.0.0.1",
    "unix_socket_directories": "",
    "fsync": "off",
    "timezone": "UTC",
    "deadlock_timeout": "10ms",
}


class PostgresServer:
    def __init__(self, directory: Path, **settings: str) -> None:
        self.directory = directory
        self.port = reserve_ports()[0]
        self.uri = f"postgresql://postgres@127.0.0.1:{self.port}/postgres"
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        self.run_program(
            "initdb", "--no-sync", "--auth=trust", "--username=postgres", "--locale=C",
            "--encoding=UTF8",
        )
        with (directory / "data/postgresql.conf").open("a") as configuration:
            for name, value in {**SETTINGS, **settings, "port": str(self.port)}.items():
                print(f"{name} = '{value}'", file=configuration)

    def run_program(self, program: str, *arguments: str) -> None:
        subprocess.run(
            [str(POSTGRES_BINARY_DIRECTORY / program), "--pgdata=data", *arguments],
            check=True, cwd=self.directory, user=SERVER_USER, stdout=subprocess.DEVNULL,
        )

    def start_server(self) -> None:
        self.run_program("pg_ctl", "start", "--log=server.log")

    def stop_server(self) -> None:
        self.run_program("pg_ctl", "stop", "--mode=immediate")

    def get_environment(self) -> dict[str, str]:
        return {
            **os.environ,
            "PGHOST": "127.0.0.1",
            "PGPORT": str(self.port),
            "PGUSER": "postgres",
            "PGDATABASE": "postgres",
        }

    def open_connection(self, **options: Any) -> psycopg.Connection[Any]:
        return psycopg.connect(self.uri, autocommit=True, **options)


@contextmanager
def run_postgres_server(**settings: str) -> Iterator[PostgresServer]:
    # SERVER_USER cannot enter pytest's temporary directories.
    with tempfile.TemporaryDirectory(prefix="tessera-postgres-") as directory:
        server = PostgresServer(Path(directory), **settings)
        server.start_server()
        try:
            yield server
        finally:
            server.stop_server()

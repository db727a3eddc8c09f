"""An empty database, on a cluster or on PostgreSQL, for the tests of client programs."""

import difflib
import subprocess
from dataclasses import dataclass
from typing import Any

import psycopg
import pytest

PROGRAM_TIMEOUT_SECONDS = 300


@dataclass
class ClientDatabase:
    # os.environ with the PG* variables.
    environment: dict[str, str]
    is_distributed: bool = False

    def get_parameters(self) -> dict[str, Any]:
        """Returns libpq's keyword parameters."""
        return {
            "host": self.environment["PGHOST"],
            "port": int(self.environment["PGPORT"]),
            "user": self.environment["PGUSER"],
            "password": self.environment["PGPASSWORD"],
            "dbname": self.environment["PGDATABASE"],
        }

    def open_connection(self) -> psycopg.Connection[Any]:
        return psycopg.connect(autocommit=True, **self.get_parameters())

    def run_program(self, *arguments: object, input_text: str = "") -> str:
        """Returns the standard output. Fails the test unless the exit status is 0."""
        command = [str(argument) for argument in arguments]
        result = subprocess.run(
            command, input=input_text, env=self.environment, capture_output=True, text=True,
            timeout=PROGRAM_TIMEOUT_SECONDS,
        )
        if result.returncode != 0:
            pytest.fail(f"{command}:\n{result.stdout[-2000:]}{result.stderr}", pytrace=False)
        return result.stdout

    def run_psql(self, script: str) -> str:
        return self.run_program(
            "psql", "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", input_text=script
        )

    def fetch_rows(self, query: str) -> list[tuple[Any, ...]]:
        with self.open_connection() as connection:
            return connection.execute(query).fetchall()

    def distribute_tables(self, **distribution_columns: str) -> None:
        """Distributes each named table by its column if `is_distributed` is set."""
        if not self.is_distributed:
            return
        with self.open_connection() as connection:
            for table, column in distribution_columns.items():
                connection.execute("SELECT create_distributed_table(%s, %s)", (table, column))

    def recreate_database(self) -> None:
        """Drops all objects, and ends all sessions that are connected to the database."""
        name, user = self.environment["PGDATABASE"], self.environment["PGUSER"]
        parameters: dict[str, Any] = {**self.get_parameters(), "dbname": "postgres"}
        with psycopg.connect(autocommit=True, **parameters) as connection:
            connection.execute(
                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = %s", (name,)
            )
            connection.execute(f"DROP DATABASE IF EXISTS {name}")
            connection.execute(f"CREATE DATABASE {name} OWNER {user}")


def assert_equal_output(expected: str, actual: str) -> None:
    """`expected` is PostgreSQL's output."""
    assert expected
    if actual != expected:
        lines = difflib.unified_diff(
            expected.splitlines(), actual.splitlines(), "PostgreSQL", "Tessera", lineterm="", n=2
        )
        pytest.fail("\n".join(lines), pytrace=False)

"""Shares two server connections between many clients with PgBouncer in transaction mode."""

import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from client_database import ClientDatabase
from local_cluster import reserve_ports, wait_until
from postgres_server import SERVER_USER

CONFIGURATION = """
[databases]
{dbname} = host={host} port={port} user={user} password={password}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {listen_port}
unix_socket_dir =
auth_type = any
pool_mode = transaction
default_pool_size = 2
server_reset_query_always = 1
"""
TRANSFER_SCRIPT = r"""
\set source random(1, 50)
\set target random(51, 100)
BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :source;
UPDATE accounts SET balance = balance + 1 WHERE id = :target;
COMMIT;
"""


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.fixture
def pooled_database(database: ClientDatabase) -> Iterator[ClientDatabase]:
    (port,) = reserve_ports()
    # PgBouncer refuses to run as root, and SERVER_USER cannot enter pytest's directories.
    with tempfile.NamedTemporaryFile("w", suffix=".ini") as configuration:
        configuration.write(CONFIGURATION.format(listen_port=port, **database.get_parameters()))
        configuration.flush()
        Path(configuration.name).chmod(0o644)
        command = ["/usr/sbin/pgbouncer", "--quiet", configuration.name]
        with subprocess.Popen(command, user=SERVER_USER) as process:
            try:
                wait_until(lambda: is_listening(port))
                environment = {**database.environment, "PGPORT": str(port)}
                yield ClientDatabase(environment, database.is_distributed)
            finally:
                process.kill()


def test_multiplexes_transactions(pooled_database: ClientDatabase) -> None:
    pooled_database.run_psql(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int);"
        "INSERT INTO accounts SELECT generate_series(1, 100), 0;"
    )
    pooled_database.distribute_tables(accounts="id")
    for protocol in ("simple", "extended"):
        pooled_database.run_program(
            "pgbench", "--file=-", "--no-vacuum", "--client=10", "--transactions=10",
            f"--protocol={protocol}", input_text=TRANSFER_SCRIPT,
        )
    assert pooled_database.fetch_rows(
        "SELECT sum(balance), sum(balance) FILTER (WHERE id > 50) FROM accounts"
    ) == [(0, 200)]


def test_restores_reported_settings_for_each_client(pooled_database: ClientDatabase) -> None:
    with pooled_database.open_connection() as first, pooled_database.open_connection() as second:
        first.execute("SET TimeZone = 'Asia/Tokyo'")
        for _ in range(3):
            assert second.execute("SHOW TimeZone").fetchone() == ("UTC",)
            assert first.execute("SHOW TimeZone").fetchone() == ("Asia/Tokyo",)

"""Shares two server connections between many clients with PgBouncer in transaction mode."""

from collections.abc import Iterator

import pytest

from harness.client_database import ClientDatabase
from harness.pgbouncer import run_pgbouncer

TRANSFER_SCRIPT = r"""
\set source random(1, 50)
\set target random(51, 100)
BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :source;
UPDATE accounts SET balance = balance + 1 WHERE id = :target;
COMMIT;
"""


@pytest.fixture
def pooled_database(database: ClientDatabase) -> Iterator[ClientDatabase]:
    settings = {"pool_mode": "transaction", "default_pool_size": 2, "server_reset_query_always": 1}
    with run_pgbouncer(database.get_parameters(), **settings) as port:
        yield ClientDatabase({**database.environment, "PGPORT": str(port)}, database.is_distributed)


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

"""The replication clients of JDBC and npm resume within a transaction without a gap."""

from pathlib import Path

import pytest

from harness.client_database import ClientDatabase
from harness.concurrency import wait_until
from harness.promises import check_equal
from integration.logical_replication.consumer import Consumer, fetch_slot_column

CLIENTS_DIRECTORY = Path(__file__).parents[2] / "clients"
COMMANDS = {
    "jdbc": [
        "java", "-XX:TieredStopAtLevel=1", "--class-path=/usr/share/java/postgresql.jar",
        CLIENTS_DIRECTORY / "jdbc/ReplicationClient.java",
    ],
    "npm": ["node", CLIENTS_DIRECTORY / "node/replication_client.js"],
}


@pytest.mark.parametrize("client", COMMANDS)
def test_disconnection_within_transaction(database, session, client):
    """FEED-3, FEED-4: a transaction is repeated until its Commit message has been confirmed."""
    consumer = Consumer(database)
    consumer.create_slot()
    session.run_query("INSERT INTO items SELECT generate_series(3, 5)")
    lsn = session.fetch_value("SELECT pg_current_wal_lsn()")
    session.run_query("DELETE FROM items WHERE id = 1")
    environment = database.get_tool_environment() | {"PGDATABASE": database.database_name}
    tags = ClientDatabase(environment).run_program(*COMMANDS[client], consumer.slot_name).split()
    check_equal(tags, ["insert"] * (2 + 3) + ["commit", "delete", "commit"])
    wait_until(lambda: fetch_slot_column(session, f"confirmed_flush_lsn >= '{lsn}'"))

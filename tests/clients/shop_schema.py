"""Loads shop_schema.sql."""

from pathlib import Path

from harness.client_database import ClientDatabase

CLIENTS_DIRECTORY = Path(__file__).parent


def load_shop_schema(*databases: ClientDatabase) -> None:
    for database in databases:
        database.run_psql((CLIENTS_DIRECTORY / "shop_schema.sql").read_text())
        database.distribute_tables(
            customers="id", orders="customer_id", **{'"Order Lines"': "order_id"}
        )

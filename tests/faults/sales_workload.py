"""Runs guarded increments of two hot rows on most clients, in one of the forms that take claims."""

import asyncio
from typing import Any

from faults.client import Client
from faults.history import READ_COMMITTED, Transaction
from faults.schema_statements import LISTING_COUNT, SELLER_COUNT
from faults.schema_workload import SchemaWorkload
from faults.workload import Workload

SELLING_CLIENT_COUNT = 24
MAX_PAUSE_SECONDS = 0.5
MAX_LOCK_SECONDS = 0.1
SETUP_BY_FORM = {
    "procedures": """
        ALTER TABLE fault_listings RESET (speculative_increments);
        ALTER TABLE fault_sellers RESET (speculative_increments);
        CREATE OR REPLACE PROCEDURE fault_sell(
            listing_id bigint, amount int, order_id bigint, seller_id bigint, OUT is_sold bool)
        LANGUAGE plpgsql AS $$ DECLARE price bigint; BEGIN
            UPDATE fault_listings SET available = available - amount, sold = sold + amount
            WHERE id = listing_id AND available >= amount RETURNING code INTO price;
            is_sold := FOUND;
            IF NOT is_sold THEN RETURN; END IF;
            INSERT INTO fault_orders (id, quantity, code) VALUES (order_id, amount, price);
            UPDATE fault_sellers SET balance = balance + amount WHERE id = seller_id;
        END $$""",
    "speculate": "SELECT",
    "escrow": """
        ALTER TABLE fault_listings ALTER available SET (escrow), ALTER sold SET (escrow),
            ALTER stocked SET (escrow);
        ALTER TABLE fault_sellers ALTER balance SET (escrow)""",
}


class SalesWorkload(SchemaWorkload):
    """Other clients read the rows, lock them and change a column that the sales return."""

    def __init__(self, seed: int, form: str):
        super().__init__(seed, table_size_mib=1)
        self.form = form
        if form != "speculate":
            self.mutex_probability = 0
        self.client_runners[:] = [
            self.run_base_transaction, self.run_sales_audit, self.run_disturbance,
            *SELLING_CLIENT_COUNT * [self.run_sale],
        ]

    async def create_extra_tables(self, connection: Any) -> None:
        await super().create_extra_tables(connection)
        await connection.execute(SETUP_BY_FORM[self.form])

    async def run_base_transaction(self, client: Client) -> Transaction:
        return await Workload.run_transaction(self, client)

    async def sell_items(self, client: Client, listing_id: int, quantity: int) -> None:
        if self.form != "procedures":
            return await super().sell_items(client, listing_id, quantity)
        await client.run_commit("call_sale", listing_id, quantity, client.transaction.number,
                                self.random.randrange(SELLER_COUNT))

    async def run_sales_audit(self, client: Client) -> Transaction:
        async with client.record_transaction("schema_audit") as transaction:
            await client.run_commit("sum_sales" if self.flip_coin(0.1) else "read_listings")
        return transaction

    async def run_disturbance(self, client: Client) -> Transaction:
        await asyncio.sleep(self.random.uniform(0, MAX_PAUSE_SECONDS))
        operation, row_count = self.random.choice([
            ("change_price", LISTING_COUNT), ("lock_listing", LISTING_COUNT),
            ("lock_seller", SELLER_COUNT),
        ])
        async with client.record_transaction("disturbance") as transaction:
            await client.run_statement(f"BEGIN {READ_COMMITTED}")
            await client.run_statement(operation, self.random.randrange(row_count))
            await asyncio.sleep(self.random.uniform(0, MAX_LOCK_SECONDS))
            await self.end_block(client)
        return transaction

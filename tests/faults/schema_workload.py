"""Runs DDL and table locks beside multi-shard statements and guarded increments of hot rows."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import Any

from faults.client import Client
from faults.history import COMMITTED, READ_COMMITTED, REPEATABLE_READ, Transaction
from faults.schema_statements import (
    BATCH_SIZE,
    GROUP_COUNT,
    GROUP_SIZE,
    GROUP_WRITES,
    KEY_COUNT,
    LISTING_COUNT,
    MIN_VALID_NAME,
    NAME_COUNT,
    SCHEMA_TABLES,
    SELLER_COUNT,
)
from faults.workload import Workload

Step = tuple[Any, ...]
Runner = Callable[[Client], Awaitable[Transaction]]
GROUPED_TABLES = ["fault_cells", "fault_batches"]
PADDING_SIZE = 1024
PADDING_ROWS_PER_MIB = 1024
MAX_DDL_INTERVAL_SECONDS = 0.25
READ_INTERVAL_SECONDS = 0.03
_DROP_INDEX = "DROP INDEX IF EXISTS {name}"
_DROP_INDEX_CONCURRENTLY = "DROP INDEX CONCURRENTLY IF EXISTS {name}"
_ADD_CONSTRAINT = "ALTER TABLE {table} ADD CONSTRAINT {name} "
_DROP_CONSTRAINT = "ALTER TABLE {table} DROP CONSTRAINT IF EXISTS {name}"
_VALIDATE_CONSTRAINT = "ALTER TABLE {table} VALIDATE CONSTRAINT {name}"
_DROP_COLUMN = "ALTER TABLE {table} DROP COLUMN IF EXISTS {name}"
# The last statement of each change drops the object that the others have created.
UNIQUE_CHANGES = [
    ["CREATE UNIQUE INDEX {name} ON {table} ({column})", _DROP_INDEX],
    ["CREATE UNIQUE INDEX CONCURRENTLY {name} ON {table} ({column})", _DROP_INDEX_CONCURRENTLY],
    [_ADD_CONSTRAINT + "UNIQUE ({column})", _DROP_CONSTRAINT],
]
NAME_RANGE_CHANGES = [
    change
    for constraint in (
        f"CHECK (name >= {MIN_VALID_NAME})", "FOREIGN KEY (name) REFERENCES fault_names"
    )
    for change in (
        [_ADD_CONSTRAINT + constraint, _DROP_CONSTRAINT],
        [_ADD_CONSTRAINT + constraint + " NOT VALID", _VALIDATE_CONSTRAINT, _DROP_CONSTRAINT],
    )
]
OBJECT_CHANGES = [
    *UNIQUE_CHANGES,
    ["CREATE INDEX {name} ON {table} ({lookup_column})", _DROP_INDEX_CONCURRENTLY],
    [
        "CREATE INDEX CONCURRENTLY {name} ON {table} ({lookup_column}) WITH (global = true)",
        _DROP_INDEX_CONCURRENTLY,
    ],
    ["CREATE INDEX {name} ON {table} ({lookup_column}) WITH (global = true)", _DROP_INDEX],
    [
        "CREATE INDEX CONCURRENTLY {name} ON {table} ({lookup_column}, code)",
        "REINDEX INDEX {name}",
        _DROP_INDEX,
    ],
    [_ADD_CONSTRAINT + "CHECK (generation >= 0)", _DROP_CONSTRAINT],
    ["ALTER TABLE {table} ADD COLUMN {name} int DEFAULT 7", _DROP_COLUMN],
    ["ALTER TABLE {table} ADD COLUMN {name} float8 DEFAULT random()", _DROP_COLUMN],
]
# Each sets `generation` to the token in all present and future rows.
GENERATION_CHANGES = [
    "ALTER TABLE {table} DROP COLUMN generation, ADD COLUMN generation bigint DEFAULT {token}",
    "ALTER TABLE {table} ALTER COLUMN generation TYPE bigint USING {token},"
    " ALTER COLUMN generation SET DEFAULT {token}",
]


class SchemaWorkload(Workload):
    """Each client keeps one role, so that DDL on one table does not stop the others' load."""

    def __init__(self, seed: int, table_size_mib: int):
        super().__init__(seed)
        self.padding_row_count = table_size_mib * PADDING_ROWS_PER_MIB
        self.client_runners: list[Runner] = [
            *3 * [super().run_transaction], *6 * [self.run_sale], *3 * [self.run_group_write],
            self.run_batch_write, self.run_key_write, self.run_schema_audit, self.run_schema_change,
        ]
        self.unassigned_runners: dict[int, list[Runner]] = defaultdict(self.client_runners.copy)
        self.runners_by_client: dict[Client, Runner] = {}
        self.pending_drops: list[str] = []
        # The share of the sales that can use their listing as a mutex.
        self.mutex_probability = 0.3

    async def create_extra_tables(self, connection: Any) -> None:
        for table, columns in {
            **SCHEMA_TABLES,
            "fault_keys": "id bigint PRIMARY KEY, name bigint",
            "fault_names": "name bigint PRIMARY KEY",
            "fault_generations": "table_name text PRIMARY KEY",
        }.items():
            await connection.execute(
                f"DROP TABLE IF EXISTS {table} CASCADE;"
                f"CREATE TABLE {table} ({columns}, generation bigint DEFAULT 0)"
                " WITH (speculative_increments);"
                f"SELECT create_distributed_table('{table}', '{columns.split()[0]}')"
            )
        await connection.execute(
            "INSERT INTO fault_generations SELECT unnest($1::text[])", list(SCHEMA_TABLES)
        )
        for table, values, first_id, row_count in [
            ("fault_cells", f"id, id / {GROUP_SIZE}, 0, 0, id", 0, GROUP_COUNT * GROUP_SIZE),
            ("fault_batches", "id % 2, id, 0, 0", 0, BATCH_SIZE),
            ("fault_listings", "id, 0, 0, 0, id", 0, LISTING_COUNT),
            ("fault_sellers", "id, 0, id", 0, SELLER_COUNT),
            ("fault_keys", "id, id", 0, KEY_COUNT),
            ("fault_names", "id", MIN_VALID_NAME, NAME_COUNT + KEY_COUNT),
            *(
                ("fault_cells", f"id, id, 0, 0, id, repeat('x', {PADDING_SIZE})", first_id,
                 PADDING_ROWS_PER_MIB)
                for first_id in range(-self.padding_row_count, 0, PADDING_ROWS_PER_MIB)
            ),
        ]:
            await connection.execute(
                f"INSERT INTO {table} SELECT {values}"
                f" FROM generate_series({first_id}, {first_id + row_count - 1}) AS id"
            )

    def list_table_audits(self) -> list[Step]:
        return [
            ("sum_padding", -self.padding_row_count),
            ("sum_sales",),
            ("read_batch",),
            *((f"count_stale_rows:{table}",) for table in SCHEMA_TABLES),
            *(("check_table_indexes", table) for table in (*SCHEMA_TABLES, "fault_keys")),
        ]

    def list_final_reads(self) -> list[Step]:
        return [
            ("read_groups",), ("count_entries",), ("read_listings",), ("read_orders",),
            *self.list_table_audits(),
        ]

    async def run_transaction(self, client: Client) -> Transaction:
        if client not in self.runners_by_client:
            self.runners_by_client[client] = self.unassigned_runners[client.endpoint_index].pop()
        return await self.runners_by_client[client](client)

    async def run_write(
        self, client: Client, kind: str, steps: list[Step], isolation: str = READ_COMMITTED
    ) -> Transaction:
        """Fetches the id first, because a later SELECT would end a speculative increment."""
        async with client.record_transaction(kind, isolation) as transaction:
            await self.fetch_id(client, "get_next_id")
            if len(steps) == 1 and isolation == READ_COMMITTED:
                await client.run_commit(*steps[0])
            else:
                for step in [(f"BEGIN {isolation}",), *steps]:
                    await client.run_statement(*step)
                await self.end_block(client)
        return transaction

    async def end_block(self, client: Client) -> None:
        await client.run_commit("ROLLBACK" if self.flip_coin(0.05) else "COMMIT")

    def choose_group_write(self, client: Client) -> list[Step]:
        token, group_id = next(client.writer.unique_numbers), self.random.randrange(GROUP_COUNT)
        if self.flip_coin(0.1):
            update = ("update_group_in_savepoint", token, group_id)
            return [("SAVEPOINT",), update, ("ROLLBACK TO",), ("insert_entries", token)]
        if self.flip_coin(0.25):
            return [("insert_entries", token)]
        operations = ["update_group_by_index"] if self.flip_coin() else list(GROUP_WRITES)
        write = (self.random.choice(operations), token, group_id)
        # After a savepoint, a statement cannot be repeated by restarting its transaction.
        return [("SAVEPOINT",), write] if self.flip_coin(0.4) else [write]

    async def run_group_write(self, client: Client) -> Transaction:
        steps = self.choose_group_write(client)
        if self.flip_coin():
            steps += self.choose_group_write(client)
        isolation = REPEATABLE_READ if self.flip_coin(0.15) else READ_COMMITTED
        return await self.run_write(client, "group_write", steps, isolation)

    async def run_batch_write(self, client: Client) -> Transaction:
        savepoints: list[Step] = [("SAVEPOINT",)] if self.flip_coin() else []
        return await self.run_write(client, "batch_write", [*savepoints, ("update_batch",)])

    async def run_key_write(self, client: Client) -> Transaction:
        key_ids = self.random.sample(range(KEY_COUNT), 2)
        step = ("rename_keys", *key_ids, self.random.randrange(-MIN_VALID_NAME, NAME_COUNT))
        return await self.run_write(client, "key_write", [step])

    async def run_sale(self, client: Client) -> Transaction:
        """Restocks supply about 80% of the demand, so each listing sells out repeatedly."""
        listing_id, quantity = self.random.randrange(LISTING_COUNT), self.random.randint(1, 4)
        if self.flip_coin(0.02):
            return await self.run_write(client, "restock", [("restock", listing_id, 100)])
        async with client.record_transaction("sale") as transaction:
            await self.sell_items(client, listing_id, quantity)
        return transaction

    async def sell_items(self, client: Client, listing_id: int, quantity: int) -> None:
        operation = "sell_as_mutex" if self.flip_coin(self.mutex_probability) else "sell"
        await self.fetch_id(client, "get_next_id")
        await client.run_statement(f"BEGIN {READ_COMMITTED}")
        if not await client.run_statement(operation, listing_id, quantity):
            quantity = 0
        await client.run_statement("insert_order", client.transaction.number, quantity)
        await client.run_statement("pay_seller", self.random.randrange(SELLER_COUNT), quantity)
        if quantity and operation == "sell_as_mutex" and self.flip_coin(0.03):
            await client.run_statement("read_sold", listing_id)
        await self.end_block(client)

    async def run_schema_audit(self, client: Client) -> Transaction:
        read = self.random.choice([
            ("read_groups",), ("read_group", self.random.randrange(GROUP_COUNT)),
            ("read_listings",), self.random.choice(self.list_table_audits()),
        ])
        async with client.record_transaction("schema_audit") as transaction:
            await client.run_commit(*read)
        return transaction

    async def run_schema_change(self, client: Client) -> Transaction:
        await asyncio.sleep(self.random.uniform(0, MAX_DDL_INTERVAL_SECONDS))
        if self.pending_drops:
            return await self.run_pending_drop(client)
        runners = [
            self.run_object_change, self.run_constraint_change, self.run_generation_change,
            self.run_table_lock,
        ]
        return await self.random.choices(runners, [4, 2, 3, 1])[0](client)

    async def run_pending_drop(self, client: Client) -> Transaction:
        sql = self.pending_drops.pop(0)
        async with client.record_transaction("object_drop") as transaction:
            await client.run_commit("DDL", sql)
        if transaction.outcome != COMMITTED:
            self.pending_drops.append(sql)
        return transaction

    def choose_table(self) -> str:
        return self.random.choice(GROUPED_TABLES if self.flip_coin() else list(SCHEMA_TABLES))

    async def run_object_change(self, client: Client) -> Transaction:
        table = self.choose_table()
        *statements, drop = format_change(
            client, self.random.choice(OBJECT_CHANGES), table=table, column="code",
            lookup_column="group_id" if table in GROUPED_TABLES else "code",
        )
        async with client.record_transaction("object_change") as transaction:
            for sql in statements:
                await client.run_statement("DDL", sql)
            await client.run_commit("check_table_indexes", table)
        self.pending_drops.append(drop)
        return transaction

    async def run_constraint_change(self, client: Client) -> Transaction:
        """Adds a constraint that concurrent writes violate. If that succeeds, it must hold."""
        changes, audit = self.random.choice([
            (UNIQUE_CHANGES, "count_duplicate_names"), (NAME_RANGE_CHANGES, "count_invalid_names")
        ])
        *statements, drop = format_change(
            client, self.random.choice(changes), table="fault_keys", column="name"
        )
        async with client.record_transaction("constraint_change") as transaction:
            for sql in statements:
                await client.run_statement("ADD CONSTRAINT", sql)
            for _ in range(3):
                await client.run_statement(audit)
                await asyncio.sleep(READ_INTERVAL_SECONDS)
            await client.run_commit("check_table_indexes", "fault_keys")
        self.pending_drops.append(drop)
        return transaction

    async def run_generation_change(self, client: Client) -> Transaction:
        table, token = self.choose_table(), next(client.writer.unique_numbers)
        sql = self.random.choice(GENERATION_CHANGES).format(table=table, token=token)
        steps: list[Step] = [
            ("DDL", sql), ("set_generation", table, token), ("insert_entries", token)
        ]
        if self.flip_coin(0.3):
            position = self.random.randint(0, 1)
            steps[position:position] = self.choose_group_write(client)
        return await self.run_write(client, "generation_change", steps)

    async def run_table_lock(self, client: Client) -> Transaction:
        table, read = self.random.choice(
            [("fault_cells", "read_groups"), ("fault_listings", "read_listings")]
        )
        mode = self.random.choice(["SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"])
        return await self.run_write(client, "table_lock", [
            ("DDL", f"LOCK TABLE {table} IN {mode} MODE"), (read,),
            ("insert_entries", next(client.writer.unique_numbers)), (read,), (read,),
        ])


def format_change(client: Client, templates: list[str], **fields: str) -> list[str]:
    """Gives the object a unique name, so that a delayed DROP cannot affect a later change."""
    name = f"{fields['table']}_{next(client.writer.unique_numbers)}"
    return [template.format(name=name, **fields) for template in templates]

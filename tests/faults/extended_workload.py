"""Adds early lock release, shared locks, constraints, escrow and a large table to the workload."""

from collections import defaultdict
from typing import Any

from faults.client import Client
from faults.history import (
    BLOB_SIZE,
    BLOBS_PER_BUCKET,
    INITIAL_STOCK,
    READ_COMMITTED,
    REPEATABLE_READ,
    STOCK_COUNT,
    Transaction,
)
from faults.workload import Workload

NAME_COUNT = 8
HOT_LIST_COUNT = 3
HOT_BUCKET_COUNT = 16
BUCKETS_PER_SCAN = 40
BUCKETS_PER_COPY = 50
# Blobs below this position are updated in place. The others are deleted and inserted.
FIRST_REPLACED_POSITION = 90
TABLES = {
    "fault_owners": "id bigint PRIMARY KEY, name int NOT NULL UNIQUE",
    "fault_items": (
        "id bigint PRIMARY KEY, owner_id bigint REFERENCES fault_owners ON DELETE CASCADE"
    ),
    "fault_holds": "id bigint PRIMARY KEY, name int REFERENCES fault_owners (name)",
    "fault_stock": "id bigint PRIMARY KEY, available int CHECK (available >= 0), change_count int",
    "fault_blobs": (
        "bucket int, position int, version int, payload bytea, PRIMARY KEY (bucket, position)"
    ),
}


class ExtendedWorkload(Workload):
    """Each added transaction that writes has an id, because its verdict decides the final state."""

    def __init__(self, seed: int, blob_size_mib: int):
        super().__init__(seed)
        self.bucket_count = max((blob_size_mib << 20) // (BLOB_SIZE * BLOBS_PER_BUCKET), 1)
        self.owner_ids = [0]
        self.buckets_by_shard: dict[int, list[int]] = defaultdict(list)

    async def create_extra_tables(self, connection: Any) -> None:
        for table, columns in TABLES.items():
            await connection.execute(f"DROP TABLE IF EXISTS {table} CASCADE")
            await connection.execute(
                f"CREATE TABLE {table} ({columns}) WITH (speculative_increments)"
            )
            await connection.execute("SELECT create_distributed_table($1, $2)", table,
                                     columns.split()[0])
        await connection.execute(
            "ALTER TABLE fault_stock ALTER COLUMN available SET (escrow = true),"
            " ALTER COLUMN change_count SET (escrow = true);"
            f"INSERT INTO fault_stock SELECT id, {INITIAL_STOCK}, 0"
            f" FROM generate_series(0, {STOCK_COUNT - 1}) AS id"
        )
        for first_bucket in range(0, self.bucket_count, BUCKETS_PER_COPY):
            await connection.copy_records_to_table("fault_blobs", records=[
                (bucket, position, 0, self.random.randbytes(BLOB_SIZE))
                for bucket in range(self.bucket_count)[first_bucket:][:BUCKETS_PER_COPY]
                for position in range(1, BLOBS_PER_BUCKET + 1)
            ])
        for bucket, shard_id in await connection.fetch(
            "SELECT bucket, get_shard_id_for_distribution_column('fault_blobs', bucket)"
            f" FROM generate_series(0, {self.bucket_count - 1}) AS bucket"
        ):
            self.buckets_by_shard[shard_id].append(bucket)

    def list_final_reads(self) -> list[tuple[Any, ...]]:
        return [
            ("read_owners",), ("read_items",), ("read_holds",), ("read_stock",),
            ("check_owner_indexes",),
            *(
                self.make_bucket_scan(first_bucket, 10 * BUCKETS_PER_SCAN)
                for first_bucket in range(0, self.bucket_count, 10 * BUCKETS_PER_SCAN)
            ),
        ]

    async def run_transaction(self, client: Client) -> Transaction:
        if self.flip_coin(0.25):
            return await super().run_transaction(client)
        runners = {
            "hot_block": (self.run_hot_block, 8),
            "hot_append": (self.run_hot_append, 2),
            "constraint_write": (self.run_constraint_write, 6),
            "constraint_audit": (self.run_constraint_audit, 1),
            "stock_transfer": (self.run_stock_transfer, 3),
            "blob_write": (self.run_blob_write, 4),
            "bucket_write": (self.run_bucket_write, 0.3),
            "blob_replacement": (self.run_blob_replacement, 1),
            "counter_read": (self.run_counter_read, 5),
        }
        kind = self.random.choices(list(runners), [weight for _, weight in runners.values()])[0]
        is_repeatable = kind in ("blob_replacement", "constraint_audit") or (
            kind in ("constraint_write", "stock_transfer") and self.flip_coin(0.3)
        )
        isolation = REPEATABLE_READ if is_repeatable else READ_COMMITTED
        async with client.record_transaction(kind, isolation) as transaction:
            await runners[kind][0](client)
        return transaction

    async def run_identified_block(self, client: Client, steps: list[tuple[Any, ...]]) -> None:
        await client.run_statement(f"BEGIN {client.transaction.isolation}")
        for step in steps:
            await client.run_statement(*step)
        await self.fetch_id(client, "get_current_id")
        await client.run_commit()

    def choose_hot_keys(self, key_count: int) -> list[int]:
        self.append_count += key_count
        return sorted(self.random.sample(self.get_active_keys()[:HOT_LIST_COUNT], key_count))

    async def run_hot_block(self, client: Client) -> None:
        """An append that does not return the list can start from a provisional version."""
        steps: list[tuple[Any, ...]] = [
            ("blind_append", next(client.writer.unique_numbers), key)
            for key in self.choose_hot_keys(self.random.randint(1, 2))
        ]
        if self.flip_coin(0.3):
            cold_key = self.random.choice(self.get_active_keys()[HOT_LIST_COUNT:])
            steps.insert(0, self.random.choice([
                ("blind_append", next(client.writer.unique_numbers), cold_key), ("share", cold_key)
            ]))
        if self.flip_coin(0.4):
            steps.append(self.choose_read())
        await self.run_block(client, steps)

    async def run_hot_append(self, client: Client) -> None:
        [key] = self.choose_hot_keys(1)
        await self.fetch_id(client, "get_next_id_for_key", key)
        await client.run_commit("blind_append", next(client.writer.unique_numbers), key)

    def choose_constraint_steps(self, row_id: int) -> list[tuple[Any, ...]]:
        name, other_name = self.random.sample(range(NAME_COUNT), 2)
        return self.random.choice([
            [("insert_owner", row_id, name)],
            [("insert_owner_if_absent", row_id, name)],
            [("delete_owner", name)],
            [("delete_holds", name), ("delete_owner", name)],
            [("delete_holds", name), ("rename_owner", name, other_name)],
            [("insert_item", row_id, self.random.choice(self.owner_ids[-NAME_COUNT:]))],
            [("insert_hold", row_id, name)],
        ])

    async def run_constraint_write(self, client: Client) -> None:
        steps = [
            step
            for _ in range(self.random.randint(1, 2))
            for step in self.choose_constraint_steps(next(client.writer.unique_numbers))
        ]
        await self.run_identified_block(client, steps)
        inserts = client.transaction.find_statements("insert_owner", "insert_owner_if_absent")
        self.owner_ids += [row[0] for insert in inserts for row in insert.rows]

    async def run_constraint_audit(self, client: Client) -> None:
        await self.run_block(client, [
            ("read_owners",), ("read_items",), ("read_holds",), ("check_owner_indexes",),
            ("find_owner", self.random.randrange(NAME_COUNT)),
        ])

    async def run_stock_transfer(self, client: Client) -> None:
        source_id, target_id = self.random.sample(range(STOCK_COUNT), 2)
        amount = self.random.randint(1, INITIAL_STOCK // 4)
        await self.run_identified_block(
            client, [("add_stock", source_id, -amount), ("add_stock", target_id, amount)]
        )

    def choose_bucket(self) -> int:
        bucket_limit = HOT_BUCKET_COUNT if self.flip_coin() else self.bucket_count
        return self.random.randrange(min(bucket_limit, self.bucket_count))

    def choose_blob(self) -> tuple[int, int]:
        position_limit = 4 if self.flip_coin() else FIRST_REPLACED_POSITION
        return self.choose_bucket(), self.random.randrange(1, position_limit)

    async def run_blob_write(self, client: Client) -> None:
        if self.flip_coin():
            await self.fetch_id(client, "get_next_id")
            await client.run_commit("update_blob", *self.choose_blob())
        else:
            blobs = sorted(self.choose_blob() for _ in range(self.random.randint(1, 8)))
            await self.run_identified_block(client, [("update_blob", *blob) for blob in blobs])

    async def run_bucket_write(self, client: Client) -> None:
        """Three buckets of one shard take more than one log entry."""
        await self.run_identified_block(client, [
            ("update_bucket", bucket, FIRST_REPLACED_POSITION - 1)
            for buckets in self.random.choices(list(self.buckets_by_shard.values()), k=2)
            for bucket in self.random.sample(buckets, min(4, len(buckets)))
        ])

    async def run_blob_replacement(self, client: Client) -> None:
        """Negates a row's position, which leaves a tombstone in the bucket's key range."""
        bucket = self.choose_bucket()
        position = self.random.randint(FIRST_REPLACED_POSITION, BLOBS_PER_BUCKET)
        await client.run_statement(f"BEGIN {REPEATABLE_READ}")
        for old_position, version in await client.run_statement("delete_blob", bucket, position):
            await client.run_statement("insert_blob", bucket, -old_position, version + 1, BLOB_SIZE)
        await self.fetch_id(client, "get_current_id")
        await client.run_commit()

    def make_bucket_scan(self, first_bucket: int, bucket_count: int) -> tuple[Any, ...]:
        last_bucket = min(first_bucket + bucket_count, self.bucket_count) - 1
        return ("scan_buckets", first_bucket, last_bucket)

    async def run_counter_read(self, client: Client) -> None:
        bucket = self.choose_bucket()
        reads: list[tuple[Any, ...]] = [
            ("read_stock",), ("read_blob", *self.choose_blob()), ("scan_bucket", bucket),
            self.make_bucket_scan(bucket, BUCKETS_PER_SCAN),
        ]
        await client.run_commit(*self.random.choices(reads, [4, 8, 8, 1])[0])

"""The schema and the random transactions: list appends, transfers and audits."""

import random
from typing import Any

from faults.client import SQL_BY_OPERATION, Client
from faults.history import (
    ACCOUNT_COUNT,
    INITIAL_BALANCE,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE,
    Setup,
    Transaction,
)
from faults.outcomes import APPEND_OPERATIONS

LIST_COUNT = 5000
# Transactions use a window of lists that advances, which keeps the lists short and contended.
ACTIVE_LIST_COUNT = 12
APPENDS_PER_LIST = 48
STEP_TYPES = ("append", "read", "lock")
TABLES = {
    "fault_lists": "key bigint PRIMARY KEY, elements text NOT NULL",
    "fault_accounts": "id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0)",
    "fault_transfers": (
        "number bigint PRIMARY KEY, source_id int, target_id int, amount int, code bigint UNIQUE"
    ),
    "fault_marks": "number bigint, series int, PRIMARY KEY (series, number)",
    "fault_counters": "id bigint PRIMARY KEY, counter int NOT NULL",
    "fault_probes": "id bigint, endpoint_index int, counter int, PRIMARY KEY (id, endpoint_index)",
}


async def create_tables(connection: Any, endpoint_count: int) -> Setup:
    """Replaces the tables. fault_probes gets one row per shard and endpoint."""
    for table, columns in TABLES.items():
        await connection.execute(f"DROP TABLE IF EXISTS {table}")
        # The lists test early release, and the other tables the default.
        options = " WITH (speculative_increments)" if table == "fault_lists" else ""
        await connection.execute(f"CREATE TABLE {table} ({columns}){options}")
        await connection.execute("SELECT create_distributed_table($1, $2)", table,
                                 columns.split()[0])
    await connection.execute(
        "CREATE INDEX ON fault_transfers (source_id, code);"
        f"INSERT INTO fault_lists SELECT key, '' FROM generate_series(0, {LIST_COUNT - 1}) AS key;"
        "INSERT INTO fault_counters SELECT id, 0 FROM generate_series(0, 3) AS id;"
        f"INSERT INTO fault_accounts SELECT id, {INITIAL_BALANCE}"
        f" FROM generate_series(0, {ACCOUNT_COUNT - 1}) AS id"
    )
    shards = await connection.fetch(
        "SELECT replica_workers::text FROM tessera_shards ORDER BY shard_id"
    )
    key_rows = await connection.fetch(
        "SELECT get_shard_id_for_distribution_column('fault_lists', key)"
        " FROM generate_series(0, $1::bigint) AS key ORDER BY key",
        max(LIST_COUNT, 25 * len(shards)),
    )
    key_shards = [row[0] for row in key_rows]
    key_by_shard = {shard_id: key for key, shard_id in enumerate(key_shards)}
    assert len(key_by_shard) == len(shards), f"the keys cover {len(key_by_shard)} shards"
    for endpoint_index in range(endpoint_count):
        values = ", ".join(f"({key}, {endpoint_index}, 0)" for key in key_by_shard.values())
        await connection.execute(f"INSERT INTO fault_probes VALUES {values}")
    shard_replicas = [row[0].strip("{}").split(",") for row in shards]
    return Setup(endpoint_count, SQL_BY_OPERATION, shard_replicas, key_shards[:LIST_COUNT])


class Workload:
    """Shared by all clients."""

    def __init__(self, seed: int):
        self.random = random.Random(seed)
        self.append_count = 0
        self.transfer_numbers = [0]
        # Every disclosed id, in the order of disclosure.
        self.transaction_ids: list[int] = []

    async def create_extra_tables(self, connection: Any) -> None:
        """Creates the tables of a subclass."""

    def list_final_reads(self) -> list[tuple[Any, ...]]:
        """Returns the statements that read those tables after the load."""
        return []

    async def run_transaction(self, client: Client) -> Transaction:
        runners = {
            "list_block": (self.run_list_block, 6),
            "list_append": (self.run_autocommit_append, 4),
            "list_read": (self.run_autocommit_read, 4),
            "transfer": (self.run_transfer, 4),
            "audit": (self.run_audit, 2),
            "counting": (self.run_counting, 2),
        }
        kind = self.random.choices(list(runners), [weight for _, weight in runners.values()])[0]
        is_repeatable = kind not in ("list_append", "list_read") and self.flip_coin()
        isolation = REPEATABLE_READ if is_repeatable else READ_COMMITTED
        if kind == "counting":
            isolation = SERIALIZABLE
        async with client.record_transaction(kind, isolation) as transaction:
            await runners[kind][0](client)
        return transaction

    def flip_coin(self, probability: float = 0.5) -> bool:
        return self.random.random() < probability

    def get_active_keys(self) -> range:
        first_key = self.append_count // APPENDS_PER_LIST % (LIST_COUNT - ACTIVE_LIST_COUNT)
        return range(first_key, first_key + ACTIVE_LIST_COUNT)

    def choose_read(self) -> tuple[Any, ...]:
        keys = self.get_active_keys()
        return self.random.choice([
            ("read", self.random.choice(keys)),
            ("read", self.random.choice(keys)),
            ("read_keys", *self.random.sample(keys, 3)),
            ("read_range", keys[0], keys[-1]),
        ])

    def choose_append(self, client: Client) -> tuple[Any, ...]:
        keys = self.random.sample(self.get_active_keys(), 2 if self.flip_coin(0.25) else 1)
        self.append_count += len(keys)
        element = next(client.writer.unique_numbers)
        return ("append" if len(keys) == 1 else "append_keys", element, *keys)

    async def fetch_id(self, client: Client, operation: str, *parameters: Any) -> None:
        transaction_id = int((await client.run_statement(operation, *parameters))[0][0])
        client.transaction.transaction_id = transaction_id
        self.transaction_ids.append(transaction_id)

    async def run_block(self, client: Client, steps: list[tuple[Any, ...]]) -> None:
        """Runs `steps` in a block, which can also fetch its id at any position."""
        id_operations = ["get_current_id", "get_current_txid", ""]
        # tessera_next_xact_id names the next transaction that writes (docs/reference/sessions.md).
        if any(step[0] in (*APPEND_OPERATIONS, "insert_transfer") for step in steps):
            id_operations.append("get_next_id")
        id_operation = self.random.choice(id_operations)
        if id_operation == "get_next_id":
            await self.fetch_id(client, id_operation)
        elif id_operation:
            steps.insert(self.random.randint(0, len(steps)), (id_operation,))
        await client.run_statement(f"BEGIN {client.transaction.isolation}")
        for step in steps:
            if step[0] == id_operation:
                await self.fetch_id(client, *step)
            elif step[0] == "read_modify_write":
                await self.rewrite_balance(client, *step[1:])
            else:
                await client.run_statement(*step)
        if self.flip_coin(0.03):
            await client.run_statement("ROLLBACK")
        else:
            await client.run_commit()

    async def run_list_block(self, client: Client) -> None:
        steps = []
        for step_type in self.random.choices(STEP_TYPES, [5, 5, 1], k=self.random.randint(2, 4)):
            if step_type == "append":
                steps.append(self.choose_append(client))
            elif step_type == "read":
                steps.append(self.choose_read())
            else:
                steps.append(("lock", self.random.choice(self.get_active_keys())))
        await self.run_block(client, steps)

    async def run_autocommit_append(self, client: Client) -> None:
        append = self.choose_append(client)
        id_request = self.random.choice([(), ("get_next_id",), ("get_next_id_for_key", append[2])])
        if id_request:
            await self.fetch_id(client, *id_request)
        await client.run_commit(*append)

    async def run_autocommit_read(self, client: Client) -> None:
        await client.run_commit(*self.choose_read())

    async def rewrite_balance(self, client: Client, account_id: int, amount: int) -> None:
        """Loses an update unless the row lock or the snapshot's write conflict check holds."""
        is_repeatable = client.transaction.isolation == REPEATABLE_READ
        operation = "read_balance" if is_repeatable else "lock_balance"
        for (balance,) in await client.run_statement(operation, account_id):
            await client.run_statement("set_balance", account_id, balance + amount)

    async def run_transfer(self, client: Client) -> None:
        # Accounts with low ids are hot, and the random lock order causes deadlocks.
        account_limit = 6 if self.flip_coin() else ACCOUNT_COUNT
        source_id, target_id = self.random.sample(range(account_limit), 2)
        amount = self.random.randint(1, 50)
        operation = "read_modify_write" if self.flip_coin() else "add_balance"
        steps: list[tuple[Any, ...]] = [
            (operation, source_id, -amount),
            (operation, target_id, amount),
            ("insert_transfer", client.transaction.number, source_id, target_id, amount),
        ]
        if self.flip_coin():
            earlier_number = self.random.choice(self.transfer_numbers[-50:])
            steps.append(("recode_transfer", earlier_number, next(client.writer.unique_numbers)))
        self.transfer_numbers.append(client.transaction.number)
        self.random.shuffle(steps)
        await self.run_block(client, steps)

    async def run_counting(self, client: Client) -> None:
        """Reads a total and raises it by one, with a phantom or with a row that others read."""
        number = client.transaction.number
        series = self.append_count // APPENDS_PER_LIST
        steps: list[tuple[Any, ...]] = [("count_marks", series), ("insert_mark", number, series)]
        if self.flip_coin():
            steps = [("sum_counters",), ("increment_counter", number % 4)]
        await self.run_block(client, steps)

    async def run_audit(self, client: Client) -> None:
        last_id = ACCOUNT_COUNT - 1
        if client.transaction.isolation == REPEATABLE_READ:
            split_id = self.random.randint(0, 5)
            await self.run_block(
                client, [("sum_balances", 0, split_id), ("sum_balances", split_id + 1, last_id)]
            )
        elif self.flip_coin():
            await client.run_commit("sum_balances", 0, last_id)
        else:
            await client.run_commit("read_accounts")

"""Runs concurrent clients against a cluster and writes their history. Injects no faults.

The tables fault_* are replaced. The load ends after --duration or on SIGTERM. The cluster must be
reachable from then on: the last verdicts and the final state are due within 30 s.
"""

import argparse
import asyncio
import random
import signal
import time
from pathlib import Path

from faults.client import Client, HistoryWriter, open_connection
from faults.extended_workload import ExtendedWorkload
from faults.history import (
    ABORTED,
    COMMITTED,
    RECOVERY_TIMEOUT_SECONDS,
    REPEATABLE_READ,
    UNKNOWN,
    Transaction,
    write_record,
)
from faults.sales_workload import SETUP_BY_FORM, SalesWorkload
from faults.schema_workload import SchemaWorkload
from faults.workload import LIST_COUNT, Workload, create_tables

POLL_INTERVAL_SECONDS = 0.1
SAMPLING_INTERVAL_SECONDS = 0.005
LOOKUP_CLIENTS_PER_ENDPOINT = 3
FINAL_LOOKUP_COUNT = 500
LOOKUP_OPERATIONS = ("get_status", "get_txid_status", "resolve")


class Recorder:
    def __init__(
        self, writer: HistoryWriter, connection_strings: list[str], workload: Workload, seed: int
    ):
        self.writer = writer
        self.connection_strings = connection_strings
        self.workload = workload
        self.random = random.Random(seed)
        self.load_stopped = asyncio.Event()
        self.has_running_clients = True
        self.final_deadline = float("inf")
        # Ids that await a final verdict, each with the operation that looks it up.
        self.pending_lookups: list[tuple[str, int]] = []

    def create_clients(self, count_per_endpoint: int) -> list[Client]:
        return [
            Client(self.writer, endpoint_index, connection_string)
            for endpoint_index, connection_string in enumerate(self.connection_strings)
            for _ in range(count_per_endpoint)
        ]

    def request_verdict(self, transaction: Transaction) -> None:
        if transaction.outcome == UNKNOWN and transaction.transaction_id is not None:
            operation = self.random.choice(LOOKUP_OPERATIONS)
            self.pending_lookups.append((operation, transaction.transaction_id))

    async def run_load_client(self, client: Client) -> None:
        while not self.load_stopped.is_set():
            if await client.ensure_connection():
                self.request_verdict(await self.workload.run_transaction(client))

    async def run_probe_client(self, client: Client) -> None:
        """Records when all shards accept writes, and where their primaries are."""
        while not self.load_stopped.is_set():
            if await client.ensure_connection():
                async with client.record_transaction("probe") as transaction:
                    await client.run_commit("probe", client.endpoint_index)
                self.request_verdict(transaction)
            if await client.ensure_connection():
                async with client.record_transaction("placement"):
                    await client.run_commit("count_primaries")
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def look_up_verdict(self, client: Client, operation: str, transaction_id: int) -> bool:
        """Returns whether the verdict is final."""
        async with client.record_transaction("lookup"):
            statement = await client.run_commit(operation, str(transaction_id))
        return statement.rows in ([[COMMITTED]], [[ABORTED]])

    async def run_lookup_client(self, client: Client) -> None:
        while self.has_running_clients or (
            self.pending_lookups and time.monotonic() < self.final_deadline
        ):
            if await client.ensure_connection() and self.pending_lookups:
                lookup = self.pending_lookups.pop(0)
                if await self.look_up_verdict(client, *lookup):
                    continue
                self.pending_lookups.append(lookup)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def run_sampling_client(self, client: Client) -> None:
        """Looks up old transactions, and races with the commits of running ones."""
        while not self.load_stopped.is_set():
            if await client.ensure_connection() and self.workload.transaction_ids:
                all_ids = self.workload.transaction_ids
                transaction_id = self.random.choice(self.random.choice([all_ids, all_ids[-4:]]))
                operation = self.random.choice(LOOKUP_OPERATIONS)
                await self.look_up_verdict(client, operation, transaction_id)
            await asyncio.sleep(SAMPLING_INTERVAL_SECONDS)

    async def read_final_state(self) -> None:
        """Also writes every row, which fails if a lock was never released."""
        clients = self.create_clients(1)
        while time.monotonic() < self.final_deadline:
            client = self.random.choice(clients)
            if not await client.ensure_connection():
                continue
            async with client.record_transaction("final_read", REPEATABLE_READ) as transaction:
                await client.run_statement(f"BEGIN {REPEATABLE_READ}")
                await client.run_statement("read_range", 0, LIST_COUNT - 1)
                for operation in (
                    "read_accounts", "read_transfers", "check_indexes", "write_all_lists",
                    "write_all_accounts",
                ):
                    await client.run_statement(operation)
                for read in self.workload.list_final_reads():
                    await client.run_statement(*read)
                await client.run_commit()
            if transaction.outcome == COMMITTED:
                return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def record_history(
        self, clients_per_endpoint: int, sampling_clients_per_endpoint: int, duration_seconds: float
    ) -> None:
        connection = await open_connection(self.connection_strings[0])
        setup = await create_tables(connection, len(self.connection_strings))
        await self.workload.create_extra_tables(connection)
        await connection.close()
        write_record(self.writer.output_file, setup)
        print("Recording", flush=True)

        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, self.load_stopped.set)
        loop.call_later(duration_seconds, self.load_stopped.set)
        lookup_clients = self.create_clients(LOOKUP_CLIENTS_PER_ENDPOINT)
        lookups = asyncio.gather(*map(self.run_lookup_client, lookup_clients))
        await asyncio.gather(
            *map(self.run_load_client, self.create_clients(clients_per_endpoint)),
            *map(self.run_probe_client, self.create_clients(1)),
            *map(self.run_sampling_client, self.create_clients(sampling_clients_per_endpoint)),
        )
        self.final_deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        all_ids = self.workload.transaction_ids
        for transaction_id in self.random.sample(all_ids, min(FINAL_LOOKUP_COUNT, len(all_ids))):
            self.pending_lookups.append(("get_status", transaction_id))
        self.has_running_clients = False
        await lookups
        self.final_deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        await self.read_final_state()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-d", "--connection", action="append", required=True,
                        help="libpq connection string or URI; repeat it for each coordinator")
    parser.add_argument("--history", type=Path, required=True, help="output file")
    parser.add_argument("--duration", type=float, default=60, help="seconds of load")
    parser.add_argument("--clients", type=int, default=6, help="load clients per coordinator")
    parser.add_argument("--sampling-clients", type=int, default=1,
                        help="clients per coordinator whose lookups can abort running transactions")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--extended", type=int, metavar="MIB",
                        help="use the extended workload, whose large table has this size")
    parser.add_argument("--schema", type=int, metavar="MIB",
                        help="use the schema workload, which rewrites a table of this size")
    parser.add_argument("--sales", choices=SETUP_BY_FORM,
                        help="use the sales workload in this form")
    arguments = parser.parse_args()
    seed = arguments.seed
    workload = ExtendedWorkload(seed, arguments.extended) if arguments.extended else Workload(seed)
    if arguments.schema or arguments.sales:
        workload = (SalesWorkload(seed, arguments.sales) if arguments.sales
                    else SchemaWorkload(seed, arguments.schema))
        arguments.clients = len(workload.client_runners)
    with arguments.history.open("w") as output_file:
        recorder = Recorder(HistoryWriter(output_file), arguments.connection, workload, seed)
        asyncio.run(recorder.record_history(
            arguments.clients, arguments.sampling_clients, arguments.duration
        ))


if __name__ == "__main__":
    main()

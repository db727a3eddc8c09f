"""A database client that records each request and reply."""

import asyncio
import itertools
import re
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import IO, Any

import asyncpg
from psycopg.conninfo import conninfo_to_dict

from faults.history import (
    ABORTED,
    COMMITTED,
    NO_REPLY,
    READ_COMMITTED,
    UNKNOWN,
    Statement,
    Transaction,
    write_record,
)
from faults.schema_statements import SCHEMA_SQL_BY_OPERATION

CONNECT_TIMEOUT_SECONDS = 3
# Longer than the server's waits for an unavailable shard, so that its errors are recorded.
REPLY_TIMEOUT_SECONDS = 12
RECONNECT_DELAY_SECONDS = 0.1

_READ_LISTS = "SELECT key, elements FROM fault_lists WHERE "
_APPEND = "UPDATE fault_lists SET elements = elements || ' ' || $1::bigint::text WHERE "
_SCAN_BLOBS = "SELECT bucket, sum(version), count(*), sum(length(payload)) FROM fault_blobs WHERE "
SQL_BY_OPERATION = {
    "BEGIN READ COMMITTED": "BEGIN",
    "BEGIN REPEATABLE READ": "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "BEGIN SERIALIZABLE": "BEGIN ISOLATION LEVEL SERIALIZABLE",
    "COMMIT": "COMMIT",
    "ROLLBACK": "ROLLBACK",
    "get_current_id": "SELECT pg_current_xact_id()::text",
    "get_current_txid": "SELECT txid_current()",
    "get_next_id": "SELECT tessera_next_xact_id()",
    "get_next_id_for_key": "SELECT tessera_next_xact_id('fault_lists', $1::bigint)",
    "get_status": "SELECT pg_xact_status($1::text::xid8)",
    "get_txid_status": "SELECT txid_status($1::text::bigint)",
    "resolve": "SELECT tessera_resolve_xact($1::text::bigint)",
    "read": _READ_LISTS + "key = $1",
    "read_keys": _READ_LISTS + "key IN ($1, $2, $3)",
    "read_range": _READ_LISTS + "key BETWEEN $1 AND $2",
    "lock": _READ_LISTS + "key = $1 FOR UPDATE",
    "append": _APPEND + "key = $2 RETURNING key, elements",
    "append_keys": _APPEND + "key IN ($2, $3) RETURNING key, elements",
    "read_balance": "SELECT balance FROM fault_accounts WHERE id = $1",
    "lock_balance": "SELECT balance FROM fault_accounts WHERE id = $1 FOR UPDATE",
    "set_balance": "UPDATE fault_accounts SET balance = $2 WHERE id = $1 RETURNING balance",
    "add_balance": (
        "UPDATE fault_accounts SET balance = balance + $2 WHERE id = $1 RETURNING balance"
    ),
    "insert_transfer": "INSERT INTO fault_transfers VALUES ($1, $2, $3, $4, -$1::bigint)",
    "recode_transfer": "UPDATE fault_transfers SET code = $2 WHERE number = $1",
    "check_indexes": "SELECT tessera_check_indexes('fault_transfers')",
    "sum_balances": (
        "SELECT count(*), sum(balance)::bigint FROM fault_accounts WHERE id BETWEEN $1 AND $2"
    ),
    "read_accounts": "SELECT id, balance FROM fault_accounts",
    "read_transfers": "SELECT number, source_id, target_id, amount FROM fault_transfers",
    "count_marks": "SELECT count(*) FROM fault_marks WHERE series = $1",
    "insert_mark": "INSERT INTO fault_marks VALUES ($1, $2)",
    "sum_counters": "SELECT sum(counter) FROM fault_counters WHERE id IN (0, 1, 2, 3)",
    "increment_counter": "UPDATE fault_counters SET counter = counter + 1 WHERE id = $1",
    "probe": "UPDATE fault_probes SET counter = counter + 1 WHERE endpoint_index = $1",
    "count_primaries": "SELECT primary_worker, count(*) FROM tessera_shards GROUP BY 1 ORDER BY 1",
    "write_all_lists": "UPDATE fault_lists SET elements = elements",
    "write_all_accounts": "UPDATE fault_accounts SET balance = balance",
    # The remaining operations belong to ExtendedWorkload.
    "blind_append": _APPEND + "key = $2 RETURNING key, NULL",
    "share": _READ_LISTS + "key = $1 FOR SHARE",
    "insert_owner": "INSERT INTO fault_owners VALUES ($1, $2) RETURNING id",
    "insert_owner_if_absent": (
        "INSERT INTO fault_owners VALUES ($1, $2) ON CONFLICT (name) DO NOTHING RETURNING id"
    ),
    "delete_owner": "DELETE FROM fault_owners WHERE name = $1 RETURNING id",
    "rename_owner": "UPDATE fault_owners SET name = $2 WHERE name = $1",
    "find_owner": "SELECT id, name FROM fault_owners WHERE name = $1",
    "read_owners": "SELECT id, name FROM fault_owners",
    "check_owner_indexes": "SELECT tessera_check_indexes('fault_owners')",
    "insert_item": "INSERT INTO fault_items VALUES ($1, $2) RETURNING id, owner_id",
    "read_items": "SELECT id, owner_id FROM fault_items",
    "insert_hold": "INSERT INTO fault_holds VALUES ($1, $2) RETURNING id",
    "delete_holds": "DELETE FROM fault_holds WHERE name = $1 RETURNING id",
    "read_holds": "SELECT id, name FROM fault_holds",
    "add_stock": (
        "UPDATE fault_stock SET available = available + $2, change_count = change_count + 1"
        " WHERE id = $1 RETURNING id"
    ),
    "read_stock": "SELECT id, change_count, available FROM fault_stock",
    "update_blob": (
        "UPDATE fault_blobs SET version = version + 1 WHERE bucket = $1 AND position = $2"
        " RETURNING bucket"
    ),
    "update_bucket": (
        "UPDATE fault_blobs SET version = version + 1"
        " WHERE bucket = $1 AND position BETWEEN 1 AND $2"
    ),
    "delete_blob": (
        "DELETE FROM fault_blobs WHERE bucket = $1 AND position IN ($2::int, -$2::int)"
        " RETURNING position, version"
    ),
    "insert_blob": "INSERT INTO fault_blobs VALUES ($1, $2, $3, repeat('x', $4)::bytea)",
    "read_blob": "SELECT version FROM fault_blobs WHERE bucket = $1 AND position = $2",
    "scan_bucket": _SCAN_BLOBS + "bucket = $1 GROUP BY bucket",
    "scan_buckets": _SCAN_BLOBS + "bucket BETWEEN $1 AND $2 GROUP BY bucket",
    **SCHEMA_SQL_BY_OPERATION,
}
CONNECTION_ERRORS = (
    OSError,
    asyncio.TimeoutError,
    asyncpg.InterfaceError,
    asyncpg.InternalClientError,
    asyncpg.ConnectionDoesNotExistError,
)


class StatementFailed(Exception):
    """Ends the body of Client.record_transaction."""


async def open_connection(connection_string: str) -> Any:
    parameters = conninfo_to_dict(connection_string)
    return await asyncpg.connect(
        host=parameters.get("host"),
        port=parameters.get("port"),
        user=parameters.get("user"),
        password=parameters.get("password"),
        database=parameters.get("dbname"),
        timeout=CONNECT_TIMEOUT_SECONDS,
    )


class HistoryWriter:
    def __init__(self, output_file: IO[str]):
        self.output_file = output_file
        # Transaction numbers and list elements.
        self.unique_numbers = itertools.count(1)


class Client:
    """One connection to one endpoint, reopened after a failure."""

    def __init__(self, writer: HistoryWriter, endpoint_index: int, connection_string: str):
        self.writer = writer
        self.endpoint_index = endpoint_index
        self.connection_string = connection_string
        self.connection: Any = None
        self.transaction = Transaction(0, "", endpoint_index)

    async def ensure_connection(self) -> bool:
        if self.connection is None or self.connection.is_closed():
            try:
                self.connection = await open_connection(self.connection_string)
            except (*CONNECTION_ERRORS, asyncpg.PostgresError):
                await asyncio.sleep(RECONNECT_DELAY_SECONDS)
                return False
        return True

    @asynccontextmanager
    async def record_transaction(
        self, kind: str, isolation: str = READ_COMMITTED
    ) -> AsyncIterator[Transaction]:
        """Writes the body's statements as one record. A failed statement ends the body."""
        number = next(self.writer.unique_numbers)
        self.transaction = Transaction(number, kind, self.endpoint_index, isolation)
        try:
            yield self.transaction
        except StatementFailed:
            if not self.connection.is_closed() and self.transaction.find_statements(
                f"BEGIN {isolation}"
            ):
                await self.send_statement("ROLLBACK")
        write_record(self.writer.output_file, self.transaction)

    async def send_statement(self, operation: str, *parameters: Any) -> Statement:
        statement = Statement(operation, list(parameters), time.monotonic(), 0.0)
        self.transaction.statements.append(statement)
        sql = SQL_BY_OPERATION[operation]
        timer = asyncio.get_running_loop().call_later(
            REPLY_TIMEOUT_SECONDS, self.connection.terminate
        )
        try:
            if operation.isupper():
                statement.message = await self.connection.execute(sql.format(*parameters))
            else:
                statement.rows = list(map(list, await self.connection.fetch(sql, *parameters)))
        except CONNECTION_ERRORS as error:
            statement.sqlstate, statement.message = NO_REPLY, repr(error)
            self.connection.terminate()
        except asyncpg.PostgresError as error:
            statement.sqlstate, statement.message = error.sqlstate, error.message
        timer.cancel()
        statement.end_time = time.monotonic()
        return statement

    async def run_statement(self, operation: str, *parameters: Any) -> list[list[Any]]:
        statement = await self.send_statement(operation, *parameters)
        if statement.sqlstate is not None:
            raise StatementFailed
        return statement.rows

    async def run_commit(self, operation: str = "COMMIT", *parameters: Any) -> Statement:
        """Runs COMMIT or an autocommit statement, and derives the outcome from the reply."""
        statement = await self.send_statement(operation, *parameters)
        transaction = self.transaction
        if statement.sqlstate is None:
            transaction.outcome = ABORTED if statement.message == "ROLLBACK" else COMMITTED
        elif statement.sqlstate in (NO_REPLY, "08007"):
            transaction.outcome = UNKNOWN
            if statement.sqlstate == "08007" and transaction.transaction_id is None:
                transaction.transaction_id = parse_transaction_id(statement.message)
        return statement


def parse_transaction_id(message: str) -> int | None:
    """Returns the id in the message of an 08007 error."""
    match = re.search(r"transaction (\d+)", message)
    return int(match[1]) if match else None

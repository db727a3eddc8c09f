"""A blocking client that sends each request as one pipeline of prepared statements."""

import itertools
import select
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import IO, Any

import psycopg
from psycopg import pq

from faults.client import CONNECT_TIMEOUT_SECONDS, RECONNECT_DELAY_SECONDS, StatementFailed
from faults.history import ABORTED, COMMITTED, NO_REPLY, UNKNOWN, Statement, Transaction
from faults.history import write_record

# Longer than a bulk update with its lock waits.
REPLY_TIMEOUT_SECONDS = 60
# The SQL text, followed by its parameters.
Request = tuple[Any, ...]


class SharedHistoryWriter:
    def __init__(self, output_file: IO[str]):
        self.output_file = output_file
        self.unique_numbers = itertools.count(1)
        self.lock = threading.Lock()

    def write_transaction(self, transaction: Transaction) -> None:
        with self.lock:
            write_record(self.output_file, transaction)


def parse_value(value: bytes | None) -> int | str | None:
    if value is None:
        return None
    return int(value) if value.lstrip(b"-").isdigit() else value.decode()


def store_result(result: Any, statement: Statement) -> None:
    if result.status == pq.ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
        statement.sqlstate = sqlstate.decode() if sqlstate else NO_REPLY
        statement.message = result.error_message.decode()
    elif result.status != pq.ExecStatus.PIPELINE_ABORTED:
        statement.sqlstate, statement.message = None, result.command_status.decode()
        statement.rows = [
            [parse_value(result.get_value(row, column)) for column in range(result.nfields)]
            for row in range(result.ntuples)
        ]


class PipelineClient:
    """Statement.operation is the SQL text. Each new connection uses the next endpoint."""

    def __init__(self, writer: SharedHistoryWriter, connection_strings: list[str], index: int):
        self.writer = writer
        self.connection_strings = connection_strings
        self.endpoint_index = index % len(connection_strings)
        self.connection: Any = None
        self.statement_names: dict[str, bytes] = {}
        self.transaction = Transaction(0, "", 0)

    def ensure_connection(self) -> bool:
        if self.connection is None:
            self.endpoint_index = (self.endpoint_index + 1) % len(self.connection_strings)
            try:
                self.connection = psycopg.connect(
                    self.connection_strings[self.endpoint_index],
                    connect_timeout=CONNECT_TIMEOUT_SECONDS,
                )
            except psycopg.OperationalError:
                time.sleep(RECONNECT_DELAY_SECONDS)
                return False
            self.connection.pgconn.enter_pipeline_mode()
            self.statement_names.clear()
        return True

    def close_connection(self) -> None:
        if self.connection is not None:
            self.connection.close()
        self.connection = None

    def receive_results(self) -> list[Any]:
        """Sends Sync. Returns the results before its reply, and closes a failed connection."""
        results: list[Any] = []
        pgconn = self.connection.pgconn
        deadline = time.monotonic() + REPLY_TIMEOUT_SECONDS
        with suppress(psycopg.OperationalError):
            pgconn.pipeline_sync()
            while pgconn.status == pq.ConnStatus.OK and time.monotonic() < deadline:
                if pgconn.is_busy():
                    select.select([pgconn.socket], [pgconn.socket] * pgconn.flush(), [], 1)
                    pgconn.consume_input()
                elif (result := pgconn.get_result()) is not None:
                    if result.status == pq.ExecStatus.PIPELINE_SYNC:
                        return results
                    results.append(result)
        self.close_connection()
        return results

    def send_requests(self, *requests: Request) -> list[Statement]:
        """Raises StatementFailed on a failure. The statements after it have NO_REPLY."""
        if self.connection is None:
            raise StatementFailed
        pgconn, start_time = self.connection.pgconn, time.monotonic()
        statements = [
            Statement(sql, parameters, start_time, 0.0, sqlstate=NO_REPLY)
            for sql, *parameters in requests
        ]
        # One entry per result: the statement, and whether the result is that of its Parse.
        owners = []
        with suppress(psycopg.OperationalError):
            for statement in statements:
                sql = statement.operation
                if sql not in self.statement_names:
                    self.statement_names[sql] = b"s%d" % next(self.writer.unique_numbers)
                    pgconn.send_prepare(self.statement_names[sql], sql.encode())
                    owners.append((statement, True))
                values = [str(value).encode() for value in statement.parameters]
                pgconn.send_query_prepared(self.statement_names[sql], values)
                owners.append((statement, False))
        results = self.receive_results()
        # An additional result is the error of the implicit commit at Sync.
        for (statement, is_parse), result in zip([*owners, (statements[-1], False)], results):
            if is_parse and result.status == pq.ExecStatus.COMMAND_OK:
                continue
            if is_parse:
                del self.statement_names[statement.operation]
            store_result(result, statement)
        if self.connection is None and not any(statement.sqlstate for statement in statements):
            statements[-1].sqlstate = NO_REPLY
        for statement in statements:
            statement.end_time = time.monotonic()
        self.transaction.statements += statements
        if any(statement.sqlstate for statement in statements):
            raise StatementFailed
        return statements

    def run_statement(self, *request: Any) -> list[list[Any]]:
        return self.send_requests(request)[0].rows

    def reserve_id(self) -> None:
        self.transaction.transaction_id = self.run_statement("SELECT tessera_next_xact_id()")[0][0]

    def run_commit(self, *requests: Request) -> None:
        """Sends requests that commit, and derives the outcome from their replies."""
        try:
            if self.send_requests(*requests)[-1].message != "ROLLBACK":
                self.transaction.outcome = COMMITTED
        except StatementFailed:
            sqlstates = [item.sqlstate for item in self.transaction.statements if item.sqlstate]
            if sqlstates[0] in (NO_REPLY, "08007"):
                self.transaction.outcome = UNKNOWN
            raise

    def commit_block(self) -> None:
        self.transaction.transaction_id = self.run_statement("SELECT txid_current()")[0][0]
        self.run_commit(("COMMIT",))

    def resolve_outcome(self, transaction: Transaction) -> None:
        """Appends the lookup that returns the final verdict, which becomes the outcome."""
        self.close_connection()
        while transaction.outcome == UNKNOWN:
            self.transaction = Transaction(0, "", self.endpoint_index)
            with suppress(StatementFailed):
                if self.ensure_connection():
                    rows = self.run_statement(
                        "SELECT tessera_resolve_xact($1::bigint)", transaction.transaction_id
                    )
                    assert rows in ([[COMMITTED]], [[ABORTED]]), f"{transaction}: verdict {rows}"
                    transaction.outcome = rows[0][0]
                    transaction.statements += self.transaction.statements
            time.sleep(RECONNECT_DELAY_SECONDS)

    @contextmanager
    def record_transaction(self, kind: str) -> Iterator[Transaction]:
        """A failed statement ends the body. A transaction with an id gets a final outcome."""
        number = next(self.writer.unique_numbers)
        transaction = self.transaction = Transaction(number, kind, self.endpoint_index)
        with suppress(StatementFailed):
            yield transaction
        self.transaction = Transaction(0, "", self.endpoint_index)
        if transaction.outcome == UNKNOWN and transaction.transaction_id is not None:
            self.resolve_outcome(transaction)
        elif transaction.outcome != COMMITTED:
            try:
                self.send_requests(("ROLLBACK",), ("SELECT pg_advisory_unlock_all()",))
            except StatementFailed:
                self.close_connection()
        if transaction.statements:
            self.writer.write_transaction(transaction)

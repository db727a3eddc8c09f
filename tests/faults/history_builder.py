"""Builds small histories for the checker's tests."""

from typing import Any

from faults.history import (
    ACCOUNT_COUNT,
    COMMITTED,
    INITIAL_BALANCE,
    READ_COMMITTED,
    History,
    Setup,
    Statement,
    Transaction,
)

# Key 0 and account 0 are on shard 0; all others are on shard 1.
SHARD_REPLICAS = [["a", "b", "c"], ["b", "c", "d"]]
STATEMENT_SECONDS = 0.5


def format_elements(elements: list[int]) -> str:
    return "".join(f" {element}" for element in elements)


class HistoryBuilder:
    """Statements run one after another, 1 s apart, in the order of the calls."""

    def __init__(self) -> None:
        key_shards = [0] + [1] * (ACCOUNT_COUNT - 1)
        self.history = History(Setup(1, {}, SHARD_REPLICAS, key_shards), [])
        self.time = 0.0

    def begin_transaction(self, isolation: str = READ_COMMITTED, kind: str = "") -> Transaction:
        number = len(self.history.transactions) + 1
        transaction = Transaction(number, kind, 0, isolation, transaction_id=1000 + number)
        self.history.transactions.append(transaction)
        return transaction

    def add_statement(
        self, transaction: Transaction, operation: str, *parameters: Any, **fields: Any
    ) -> Statement:
        self.time += 1
        statement = Statement(
            operation, list(parameters), self.time, self.time + STATEMENT_SECONDS, **fields
        )
        transaction.statements.append(statement)
        return statement

    def add_append(self, transaction: Transaction, key: int, result: list[int]) -> None:
        """The last element of `result` is the appended one."""
        rows = [[key, format_elements(result)]]
        self.add_statement(transaction, "append", result[-1], key, rows=rows)

    def add_read(
        self, transaction: Transaction, lists: dict[int, list[int]], operation: str = "read_keys"
    ) -> Statement:
        rows = [[key, format_elements(elements)] for key, elements in lists.items()]
        return self.add_statement(transaction, operation, *lists, rows=rows)

    def add_commit(
        self, transaction: Transaction, outcome: str = COMMITTED, **fields: Any
    ) -> Statement:
        transaction.outcome = outcome
        return self.add_statement(transaction, "COMMIT", **fields)

    def add_writer(
        self, lists: dict[int, list[int]], outcome: str = COMMITTED, **fields: Any
    ) -> Transaction:
        """Adds a whole transaction with one append per key."""
        transaction = self.begin_transaction()
        for key, result in lists.items():
            self.add_append(transaction, key, result)
        self.add_commit(transaction, outcome, **fields)
        return transaction

    def add_reader(self, lists: dict[int, list[int]]) -> Statement:
        return self.add_read(self.begin_transaction(), lists)

    def add_lookup(
        self, transaction: Transaction, verdict: str | None, operation: str = "get_status"
    ) -> None:
        lookup = self.begin_transaction(kind="lookup")
        self.add_statement(lookup, operation, str(transaction.transaction_id), rows=[[verdict]])

    def add_probe(self, sqlstate: str | None = None) -> None:
        probe = self.begin_transaction(kind="probe")
        self.add_statement(probe, "probe", 0, sqlstate=sqlstate)
        if sqlstate is None:
            probe.outcome = COMMITTED

    def add_final_read(
        self,
        lists: dict[int, list[int]],
        balances: dict[int, int] | None = None,
        transfers: list[list[int]] | None = None,
    ) -> None:
        transaction = self.begin_transaction(kind="final_read")
        rows = [[key, format_elements(lists.get(key, []))] for key in range(3)]
        self.add_statement(transaction, "read_range", 0, 2, rows=rows)
        accounts = {**dict.fromkeys(range(ACCOUNT_COUNT), INITIAL_BALANCE), **(balances or {})}
        self.add_statement(transaction, "read_accounts", rows=[[*row] for row in accounts.items()])
        self.add_statement(transaction, "read_transfers", rows=transfers or [])
        self.add_commit(transaction)

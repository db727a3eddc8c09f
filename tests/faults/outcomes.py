"""Derives each transaction's true outcome, and checks replies and verdicts against it."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from faults.client import parse_transaction_id
from faults.history import (
    ABORTED,
    COMMITTED,
    IN_PROGRESS,
    NO_REPLY,
    READ_COMMITTED,
    UNKNOWN,
    History,
    Statement,
    Transaction,
    Violation,
)

APPEND_OPERATIONS = ("append", "append_keys", "blind_append")
# 23514 is an overdraft. 57P01 and 57P03 come from a coordinator that stops or starts.
EXPECTED_SQLSTATES = (None, NO_REPLY, "40001", "40P01", "08007", "23514", "57P01", "57P03")
REWRITE_PATTERN = r"ALTER TABLE (\w+) .*(USING|random)"
CONSTRAINT_SQLSTATES = {
    "insert_owner": ("23505",),
    "rename_owner": ("23505", "23503"),
    "delete_owner": ("23503",),
    "insert_item": ("23503",),
    "insert_hold": ("23503",),
    "rename_keys": ("23505", "23503"),
    "ADD CONSTRAINT": ("23505", "23503"),
}


def parse_elements(text: str) -> list[int]:
    return [int(element) for element in text.split()]


def describe_transaction(transaction: Transaction) -> str:
    return f"transaction number {transaction.number} ({transaction.isolation})"


class Outcomes:
    """Indexes a history that has a final read."""

    def __init__(self, history: History):
        self.history = history
        self.final_lists = {
            key: parse_elements(text) for key, text in history.find_final_rows("read_range") or []
        }
        self.final_transfers = {row[0] for row in history.find_final_rows("read_transfers") or []}
        self.final_elements = {
            (key, element) for key, elements in self.final_lists.items() for element in elements
        }
        self.lookups_by_id: dict[int, list[Statement]] = defaultdict(list)
        for transaction in history.find_transactions("lookup"):
            statement = transaction.statements[0]
            self.lookups_by_id[int(statement.parameters[0])].append(statement)

    def get_write_presence(self, transaction: Transaction) -> list[bool]:
        """Returns, for each append and ledger row that was sent, whether the final state has it."""
        return [
            (key, statement.parameters[0]) in self.final_elements
            for statement in transaction.find_statements(*APPEND_OPERATIONS)
            for key in statement.parameters[1:]
        ] + [
            transaction.number in self.final_transfers
            for _ in transaction.find_statements("insert_transfer")
        ]

    def get_true_outcome(self, transaction: Transaction) -> str:
        presence = self.get_write_presence(transaction)
        if presence:
            return COMMITTED if any(presence) else ABORTED
        return transaction.outcome

    def is_reported_as_committed(self, transaction: Transaction) -> bool:
        return transaction.outcome == COMMITTED or bool(self.find_verdicts(transaction, COMMITTED))

    def find_committed_statements(
        self, *operations: str
    ) -> Iterator[tuple[Statement, tuple[float, float]]]:
        """Also yields the times at which the commit was sent and first reported."""
        for transaction in self.history.transactions:
            for statement in transaction.find_statements(*operations):
                report_times = [
                    lookup.end_time for lookup in self.find_verdicts(transaction, COMMITTED)
                ] + [transaction.end_time] * (transaction.outcome == COMMITTED)
                if report_times:
                    yield statement, (transaction.statements[-1].start_time, min(report_times))

    def find_verdicts(self, transaction: Transaction, *verdicts: str | None) -> list[Statement]:
        return [
            lookup
            for lookup in self.lookups_by_id.get(transaction.transaction_id or 0, [])
            if lookup.rows and lookup.rows[0][0] in verdicts
        ]


def check_atomicity(outcomes: Outcomes) -> Iterator[Violation]:
    for transaction in outcomes.history.transactions:
        presence = outcomes.get_write_presence(transaction)
        name = describe_transaction(transaction)
        if any(presence) and not all(presence):
            yield Violation("P1", "partial commit", f"{name} has the writes {presence}")
        if transaction.outcome == COMMITTED and not all(presence):
            yield Violation("P1", "lost commit", f"{name} was acknowledged but lacks writes")
        if transaction.outcome == ABORTED and any(presence):
            sqlstates = [statement.sqlstate for statement in transaction.statements]
            yield Violation("errors", "hidden commit", f"{name} committed; SQLSTATEs: {sqlstates}")


def is_index_build_beside_rewrite(history: History, statement: Statement) -> bool:
    """A rewrite does not wait for a concurrent index operation, which then fails with 55000."""
    if statement.sqlstate != "55000" or "CONCURRENTLY" not in str(statement.parameters):
        return False
    return any(
        other.start_time < statement.end_time
        and statement.start_time < transaction.end_time
        and (rewrite := re.match(REWRITE_PATTERN, other.parameters[0]))
        and rewrite[1] in statement.parameters[0]
        for transaction in history.transactions
        for other in transaction.find_statements("DDL")
    )


def check_errors(outcomes: Outcomes) -> Iterator[Violation]:
    for transaction in outcomes.history.transactions:
        for statement in transaction.statements:
            if not statement.sqlstate or is_index_build_beside_rewrite(outcomes.history, statement):
                continue
            description = (
                f"{statement.operation} of {describe_transaction(transaction)} failed with"
                f" {statement.sqlstate}: {statement.message}"
            )
            constraint_sqlstates = CONSTRAINT_SQLSTATES.get(statement.operation, ())
            if statement.sqlstate not in EXPECTED_SQLSTATES + constraint_sqlstates:
                yield Violation("errors", "unexpected SQLSTATE", description)
            if statement.sqlstate == "08007":
                reported_id = parse_transaction_id(statement.message)
                if reported_id is None or transaction.transaction_id not in (None, reported_id):
                    yield Violation("errors", "wrong id in 08007", description)
            if transaction.isolation == READ_COMMITTED and "concurrent update" in statement.message:
                yield Violation("READ COMMITTED", "serialization failure", description)


def check_verdicts(outcomes: Outcomes) -> Iterator[Violation]:
    transactions = [
        transaction
        for transaction in outcomes.history.transactions
        if transaction.transaction_id is not None
    ]
    id_counts = Counter(transaction.transaction_id for transaction in transactions)
    for transaction in transactions:
        name = f"{describe_transaction(transaction)} with id {transaction.transaction_id}"
        if id_counts[transaction.transaction_id] > 1:
            yield Violation("P3", "reused id", f"{name} shares its id")
            continue
        if outcomes.find_verdicts(transaction, None):
            yield Violation("P3", "null verdict", f"{name} is within the retention period")
        final_lookups = outcomes.find_verdicts(transaction, COMMITTED, ABORTED)
        verdicts = {lookup.rows[0][0] for lookup in final_lookups}
        true_outcome = outcomes.get_true_outcome(transaction)
        if len(verdicts | {true_outcome} - {UNKNOWN}) > 1:
            yield Violation(
                "P3", "wrong verdict", f"{name} is {true_outcome}; verdicts: {sorted(verdicts)}"
            )
        final_times = [lookup.end_time for lookup in final_lookups]
        if transaction.outcome == COMMITTED:
            final_times.append(transaction.end_time)
        for lookup in outcomes.find_verdicts(transaction, IN_PROGRESS):
            if lookup.operation == "resolve":
                yield Violation("P3", "unresolved verdict", f"resolve left {name} in progress")
            elif any(final_time < lookup.start_time for final_time in final_times):
                yield Violation("P3", "reverted verdict", f"{name} is in progress after its end")

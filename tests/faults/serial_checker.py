"""Checks the SERIALIZABLE transactions, each of which reads a total and raises it by one."""

from collections.abc import Iterator
from typing import Any

from faults.history import Transaction, Violation
from faults.outcomes import Outcomes, describe_transaction

ANOMALY_BY_OPERATION = {"count_marks": "phantom", "sum_counters": "write skew"}


def check_serial_totals(outcomes: Outcomes) -> Iterator[Violation]:
    """In a serial order, no two committed transactions read the same total."""
    readers: dict[tuple[Any, ...], Transaction] = {}
    for transaction in outcomes.history.find_transactions("counting"):
        if not outcomes.is_reported_as_committed(transaction):
            continue
        for read in transaction.find_statements(*ANOMALY_BY_OPERATION):
            total = read.rows[0][0]
            other = readers.setdefault((read.operation, *read.parameters, total), transaction)
            if other is not transaction:
                yield Violation(
                    transaction.isolation, ANOMALY_BY_OPERATION[read.operation],
                    f"{describe_transaction(other)} and {describe_transaction(transaction)}"
                    f" both read the total {total}",
                )

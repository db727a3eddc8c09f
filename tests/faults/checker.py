"""Checks a recorded history against the guarantees. Exits with status 1 on a violation."""

import argparse
import sys
from collections import Counter
from pathlib import Path

from faults.availability_checker import check_minority_writes, check_progress, check_verdict_delays
from faults.bank_checker import check_audits, check_ledger
from faults.constraint_checker import check_constraints
from faults.counter_checker import check_counters
from faults.history import History, Violation, read_history
from faults.list_checker import ListChecker
from faults.outcomes import Outcomes, check_atomicity, check_errors, check_verdicts
from faults.sales_checker import check_sales, count_speculative_sales
from faults.schema_checker import check_schema_changes
from faults.serial_checker import check_serial_totals

EXAMPLES_PER_ANOMALY = 4


def check_history(history: History) -> list[Violation]:
    outcomes = Outcomes(history)
    violations = [
        *check_errors(outcomes),
        *check_audits(outcomes),
        *check_serial_totals(outcomes),
        *check_progress(outcomes),
        *check_minority_writes(outcomes),
        *check_verdict_delays(outcomes),
    ]
    if history.find_final_rows("read_range") is None:
        description = "the rows could not be read and written after the load"
        return [*violations, Violation("F1", "no final state", description)]
    return [
        *violations,
        *check_atomicity(outcomes),
        *check_verdicts(outcomes),
        *check_ledger(outcomes),
        *check_constraints(outcomes),
        *check_counters(outcomes),
        *check_schema_changes(outcomes),
        *check_sales(outcomes),
        *ListChecker(outcomes).find_violations(),
    ]


def count_sqlstates(history: History) -> Counter[str]:
    return Counter(
        statement.sqlstate
        for transaction in history.transactions
        for statement in transaction.statements
        if statement.sqlstate is not None
    )


def format_report(history: History, violations: list[Violation]) -> str:
    outcome_counts = Counter(
        f"{transaction.kind} {transaction.outcome}" for transaction in history.transactions
    )
    lines = [
        f"Transactions: {dict(sorted(outcome_counts.items()))}",
        f"Errors: {dict(count_sqlstates(history))}",
        f"Faults: {len(history.faults)}",
    ]
    if history.find_transactions("sale"):
        lines.append(f"Speculative sales: {count_speculative_sales(Outcomes(history))}")
    anomaly_counts: Counter[str] = Counter()
    for violation in violations:
        label = f"{violation.promise}, {violation.anomaly}"
        anomaly_counts[label] += 1
        if anomaly_counts[label] <= EXAMPLES_PER_ANOMALY:
            lines.append(f"{label}: {violation.description}")
    return "\n".join([*lines, f"Violations: {dict(anomaly_counts) or 'none'}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="the history, and any fault records")
    history = read_history(parser.parse_args().paths)
    violations = check_history(history)
    print(format_report(history, violations))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()

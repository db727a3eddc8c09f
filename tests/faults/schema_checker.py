"""Checks that statements beside DDL apply exactly once, and that DDL is atomic and enforced."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from faults.counter_checker import check_counter
from faults.history import Statement, Transaction, Violation
from faults.outcomes import Outcomes, describe_transaction
from faults.schema_statements import (
    BATCH_SIZE,
    ENTRIES_PER_INSERT,
    GROUP_COUNT,
    GROUP_SIZE,
    GROUP_WRITES,
)

# These operations count rows that no snapshot may contain.
ANOMALY_BY_COUNT_OPERATION = {
    "count_stale_rows": "partial schema change",
    "count_duplicate_names": "unenforced constraint",
    "count_invalid_names": "unenforced constraint",
}


def find_result_anomaly(statement: Statement) -> str | None:
    operation, rows = statement.operation.split(":")[0], statement.rows
    if operation in ANOMALY_BY_COUNT_OPERATION and rows != [[0]]:
        return ANOMALY_BY_COUNT_OPERATION[operation]
    if operation in ("read_group", "read_groups"):
        group_ids = statement.parameters or range(GROUP_COUNT)
        if [(row[0], row[3]) for row in rows] != [(group_id, GROUP_SIZE) for group_id in group_ids]:
            return "partial statement"
    if operation in ("update_group_returning", "update_group_in_cte"):
        if not rows or rows != rows[:1] * GROUP_SIZE:
            return "partial statement"
    if operation == "read_batch" and [row[1] for row in rows] != [BATCH_SIZE]:
        return "partial statement"
    if operation == "sum_padding":
        row_ids = range(statement.parameters[0], 0)
        if rows != [[len(row_ids), sum(row_ids)]]:
            return "wrong row set"
    return None


def check_results(outcomes: Outcomes, transaction: Transaction) -> Iterator[Violation]:
    name = describe_transaction(transaction)
    for statement in transaction.statements:
        if statement.sqlstate is None and (anomaly := find_result_anomaly(statement)):
            description = f"{statement.operation} in {name} returned {statement.rows}"
            yield Violation("DDL", anomaly, description)
    if transaction.kind == "table_lock" and outcomes.is_reported_as_committed(transaction):
        first_read, *reads = transaction.find_statements("read_groups", "read_listings")
        if any(read.rows != first_read.rows for read in reads):
            yield Violation("locks", "write to a locked table", f"the reads of {name} differ")


def check_groups(outcomes: Outcomes) -> Iterator[Violation]:
    commit_intervals = defaultdict(list)
    checksums: Counter[int] = Counter()
    for statement, commit_interval in outcomes.find_committed_statements(*GROUP_WRITES):
        token, group_id = statement.parameters
        commit_intervals[group_id].append(commit_interval)
        checksums[group_id] += token
    reads = defaultdict(list)
    for transaction in outcomes.history.transactions:
        for statement in transaction.find_statements("read_group", "read_groups"):
            for group_id, version, _, _ in statement.rows:
                reads[group_id].append((statement, version or 0))
    for group_id, group_reads in reads.items():
        yield from check_counter(("group", group_id), commit_intervals[group_id], group_reads)
    for group_id, _, checksum, _ in outcomes.history.find_final_rows("read_groups") or []:
        if checksum != checksums[group_id]:
            description = f"group {group_id} has {checksum}; expected {checksums[group_id]}"
            yield Violation("P1", "wrong checksum", description)


def check_batch(outcomes: Outcomes) -> Iterator[Violation]:
    updates = outcomes.find_committed_statements("update_batch")
    return check_counter(("batch",), [commit_interval for _, commit_interval in updates], [
        (statement, version)
        for transaction in outcomes.history.transactions
        for statement in transaction.find_statements("read_batch")
        for version, _ in statement.rows
    ])


def check_schema_changes(outcomes: Outcomes) -> Iterator[Violation]:
    for transaction in outcomes.history.transactions:
        yield from check_results(outcomes, transaction)
    yield from check_groups(outcomes)
    yield from check_batch(outcomes)
    yield from check_final_rows(outcomes, "count_entries", [
        (statement.parameters[0], ENTRIES_PER_INSERT)
        for statement, _ in outcomes.find_committed_statements("insert_entries")
    ])


def check_final_rows(
    outcomes: Outcomes, operation: str, expected_rows: list[tuple[int, ...]]
) -> Iterator[Violation]:
    expected = Counter(expected_rows)
    actual = Counter(map(tuple, outcomes.history.find_final_rows(operation) or []))
    for row in expected - actual:
        yield Violation("P1", "missing row", f"the final {operation} lacks {row}")
    for row in actual - expected:
        yield Violation("P1", "uncommitted row", f"the final {operation} returned {row}")

"""Checks the escrow rows and the large table, whose counters each write raises by one.

A read must count every commit that was acknowledged, reported or read before the read started, and
none whose COMMIT was sent after the read ended. After the load, both bounds are equal.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from faults.history import (
    BLOB_SIZE,
    BLOBS_PER_BUCKET,
    INITIAL_STOCK,
    STOCK_COUNT,
    Statement,
    Violation,
)
from faults.outcomes import Outcomes, describe_transaction

# ("stock", id), ("bucket", bucket) or ("blob", bucket, position)
CounterKey = tuple[Any, ...]
WRITE_OPERATIONS = ("add_stock", "update_blob", "update_bucket", "insert_blob")
SINGLE_ROW_OPERATIONS = ("add_stock", "update_blob", "delete_blob", "read_blob", "scan_bucket")


def list_raised_counters(statement: Statement) -> list[CounterKey]:
    if statement.operation == "add_stock":
        return [("stock", statement.parameters[0])]
    if statement.operation == "update_blob":
        return [("bucket", statement.parameters[0]), ("blob", *statement.parameters)]
    if statement.operation == "update_bucket":
        bucket, row_count = statement.parameters
        blobs = [("blob", bucket, index + 1) for index in range(row_count)]
        return [*blobs, *[("bucket", bucket)] * row_count]
    return [("bucket", statement.parameters[0])] if statement.operation == "insert_blob" else []


def list_read_counters(statement: Statement) -> list[tuple[CounterKey, int]]:
    if statement.operation == "read_blob":
        return [(("blob", *statement.parameters), row[0]) for row in statement.rows]
    prefix = {"read_stock": "stock", "scan_bucket": "bucket", "scan_buckets": "bucket"}.get(
        statement.operation
    )
    return [((prefix, row[0]), row[1]) for row in statement.rows] if prefix else []


def has_expected_rows(statement: Statement) -> bool:
    operation, rows = statement.operation, statement.rows
    if operation in SINGLE_ROW_OPERATIONS and len(rows) != 1:
        return False
    if operation == "read_stock":
        amounts = [row[2] for row in rows]
        total = STOCK_COUNT * INITIAL_STOCK
        return len(rows) == STOCK_COUNT and sum(amounts) == total and min(amounts) >= 0
    if operation in ("scan_bucket", "scan_buckets"):
        return sorted([row[0], *row[2:]] for row in rows) == [
            [bucket, BLOBS_PER_BUCKET, BLOBS_PER_BUCKET * BLOB_SIZE]
            for bucket in range(statement.parameters[0], statement.parameters[-1] + 1)
        ]
    return True


def check_counter(
    key: CounterKey, commit_intervals: list[tuple[float, float]], reads: list[tuple[Statement, int]]
) -> Iterator[Violation]:
    start_times = sorted(start_time for start_time, _ in commit_intervals)
    end_times = sorted(end_time for _, end_time in commit_intervals)
    reads = sorted(reads, key=lambda read: read[0].end_time)
    read_end_times = [statement.end_time for statement, _ in reads]
    highest_values = list(itertools.accumulate((value for _, value in reads), max, initial=0))
    for statement, value in reads:
        lower_bound = max(
            bisect.bisect(end_times, statement.start_time),
            highest_values[bisect.bisect_left(read_end_times, statement.start_time)],
        )
        upper_bound = bisect.bisect(start_times, statement.end_time)
        description = (
            f"{statement.operation} at {statement.start_time:.6f} read {value} from {key};"
            f" expected {lower_bound} to {upper_bound}"
        )
        if value < lower_bound:
            yield Violation("P6", "stale counter", description)
        elif value > upper_bound:
            yield Violation("P2", "uncommitted increment", description)


def check_counters(outcomes: Outcomes) -> Iterator[Violation]:
    commit_intervals: dict[CounterKey, list[tuple[float, float]]] = defaultdict(list)
    reads: dict[CounterKey, list[tuple[Statement, int]]] = defaultdict(list)
    for statement, commit_interval in outcomes.find_committed_statements(*WRITE_OPERATIONS):
        for key in list_raised_counters(statement):
            commit_intervals[key].append(commit_interval)
    for transaction in outcomes.history.transactions:
        for statement in transaction.statements:
            if statement.sqlstate is not None:
                continue
            if not has_expected_rows(statement):
                yield Violation(
                    "P5", "wrong row set",
                    f"{statement.operation}{statement.parameters} in"
                    f" {describe_transaction(transaction)} returned {statement.rows[:50]}",
                )
            for key, value in list_read_counters(statement):
                reads[key].append((statement, value))
    for key, key_reads in reads.items():
        yield from check_counter(key, commit_intervals[key], key_reads)

"""Checks the history of the side recorder. Exits with status 1 on a violation."""

import argparse
import heapq
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from faults.checker import format_report
from faults.history import COMMITTED, REPEATABLE_READ, History, Setup, Statement, Transaction
from faults.history import Violation, parse_record
from faults.outcomes import EXPECTED_SQLSTATES
from faults.side import workload

GROUP_READS = (
    workload.READ_BY_INDEX, workload.READ_RANGE, workload.READ_FIRST_ROWS, workload.READ_BY_KEY
)
# These kinds read every table at one snapshot.
STATE_KINDS = ("final_read", "restored_backup")


@dataclass
class GroupVersion:
    rows: list[list[int]]
    # The commit happened between these times.
    earliest_time: float
    latest_time: float


def find_committed(history: History, kind: str) -> list[Transaction]:
    return [item for item in history.find_transactions(kind) if item.outcome == COMMITTED]


def get_commit_interval(transaction: Transaction) -> tuple[float, float]:
    sent = [item for item in transaction.statements if "tessera_resolve_xact" not in item.operation]
    return sent[-1].start_time, transaction.end_time


def list_returned_ids(transaction: Transaction, *operations: str) -> list[int]:
    return sorted(row[0] for item in transaction.find_statements(*operations) for row in item.rows)


def check_errors(history: History) -> Iterator[Violation]:
    for transaction in history.transactions:
        for statement in transaction.statements:
            sql = statement.operation
            # A constraint of this workload is never violated, except by a repeated INSERT.
            expected = set(EXPECTED_SQLSTATES) - {"23514"}
            if "NOWAIT" in sql:
                expected.add("55P03")
            if sum(
                item.parameters == statement.parameters
                for item in transaction.find_statements(workload.INSERT_TOKEN)
            ) == 2:
                expected.add("23505")
            if statement.sqlstate not in expected or "concurrent update" in statement.message:
                yield Violation("errors", f"unexpected {statement.sqlstate}", str(statement))


def check_group_writes(
    history: History, group: int, versions: list[GroupVersion]
) -> Iterator[Violation]:
    """Appends the group's committed versions to `versions`."""
    ids = workload.list_initial_ids(group)
    versions.append(GroupVersion([[row_id, 0] for row_id in ids], 0, 0))
    for transaction in history.find_transactions(f"write_group {group}"):
        new_ids = ids
        if inserts := transaction.find_statements(workload.INSERT_TOKEN):
            new_ids = sorted(statement.parameters[0] for statement in inserts)
        elif transaction.find_statements(workload.DELETE_BY_KEY, workload.DELETE_BY_INDEX):
            new_ids = []
        rows = [[row_id, transaction.number] for row_id in new_ids]
        for statement in transaction.statements:
            expected = {
                workload.UPDATE_BY_KEY: [statement.parameters[:1]],
                workload.DELETE_BY_KEY: [statement.parameters[:1]],
                workload.UPDATE_BY_INDEX: [[row_id] for row_id in ids],
                workload.DELETE_BY_INDEX: [[row_id] for row_id in ids],
                workload.READ_BY_INDEX: rows,
            }.get(statement.operation)
            if not statement.sqlstate and expected not in (None, sorted(statement.rows)):
                yield Violation("P6", "write missed rows", f"{statement}; expected {expected}")
        if transaction.outcome == COMMITTED:
            ids = new_ids
            versions.append(GroupVersion(rows, *get_commit_interval(transaction)))
            if len(ids) != workload.ROWS_PER_GROUP:
                yield Violation("P1", "commit of a failed pipeline", str(transaction))


def is_read_of_version(statement: Statement, version: GroupVersion) -> bool:
    rows = version.rows
    if statement.operation == workload.READ_BY_KEY:
        rows = [row for row in rows if row[0] == statement.parameters[0]]
    return sorted(statement.rows) == rows


def check_group(history: History, group: int) -> Iterator[Violation]:
    """Each read must match a committed version, and none older than an earlier reply showed."""
    versions: list[GroupVersion] = []
    yield from check_group_writes(history, group, versions)
    # A heap of times from which a read must see the version with at least this index.
    bounds = [(version.latest_time, index) for index, version in enumerate(versions)]
    minimum_index = 0
    readers = [
        item for item in history.transactions if item.kind in (f"read_group {group}", *STATE_KINDS)
    ]
    for transaction in sorted(readers, key=lambda item: item.start_time):
        while bounds and bounds[0][0] < transaction.start_time:
            minimum_index = max(minimum_index, heapq.heappop(bounds)[1])
        reads = [
            statement for statement in transaction.find_statements(*GROUP_READS)
            if not statement.sqlstate
            and (transaction.kind not in STATE_KINDS or statement.parameters == [group])
        ]
        is_repeatable = transaction.isolation == REPEATABLE_READ
        index = minimum_index
        for snapshot_reads in [reads] if is_repeatable and reads else [[read] for read in reads]:
            first_read = snapshot_reads[0]
            while index < len(versions) and versions[index].earliest_time < first_read.end_time:
                is_superseded = (
                    index + 1 < len(versions)
                    and versions[index + 1].latest_time < first_read.start_time
                )
                if not is_superseded and all(
                    is_read_of_version(read, versions[index]) for read in snapshot_reads
                ):
                    heapq.heappush(bounds, (first_read.end_time, index))
                    break
                index += 1
            else:
                yield Violation(
                    "P2, P6", "stale or partial read",
                    f"{transaction.kind} {transaction.number}: {snapshot_reads};"
                    f" expected {versions[minimum_index]} or a later version",
                )
                break


def check_generations(history: History) -> Iterator[Violation]:
    """A reader holds ACCESS SHARE, and each writer takes ACCESS EXCLUSIVE."""
    for transaction in history.find_transactions("read_generation"):
        reads = transaction.find_statements(workload.READ_GENERATION)
        rows = [read.rows[0] for read in reads if not read.sqlstate]
        if any(row[0] != 8 or row[1] != row[2] for row in rows):
            yield Violation("P2", "partial generation", str(transaction))
        if transaction.outcome == COMMITTED and rows[0] != rows[1]:
            yield Violation("locks", "lost ACCESS SHARE", str(transaction))


def check_bulk_table(history: History, table: str) -> Iterator[Violation]:
    commits = [get_commit_interval(item) for item in find_committed(history, f"update {table}")]
    row_counts = set()
    for transaction in history.transactions:
        for statement in transaction.find_statements(workload.BULK_AUDITS[table]):
            for row_count, balance, min_version, max_version in statement.rows:
                row_counts.add(row_count)
                minimum = sum(end_time < statement.start_time for _, end_time in commits)
                maximum = sum(start_time < statement.end_time for start_time, _ in commits)
                if balance != 0 or not minimum <= min_version == max_version <= maximum:
                    description = f"{statement}; expected a version from {minimum} to {maximum}"
                    yield Violation("P1, P2", "wrong audit", description)
    if len(row_counts) > 1:
        yield Violation("P2", "missing rows", f"{table} had the row counts {row_counts}")


def check_numbers(
    history: History, kind: str, stored_numbers: list[int], state: Transaction
) -> Iterator[Violation]:
    """Each committed transaction of `kind` stores its number once."""
    commits = {item.number: get_commit_interval(item) for item in find_committed(history, kind)}
    required = {number for number, times in commits.items() if times[1] < state.start_time}
    permitted = {number for number, times in commits.items() if times[0] < state.end_time}
    for anomaly, numbers in {
        "lost commit": required - set(stored_numbers),
        "hidden commit": set(stored_numbers) - permitted,
        "duplicate": {number for number, count in Counter(stored_numbers).items() if count > 1},
    }.items():
        if numbers:
            yield Violation("P1", anomaly, f"{state.kind}, {kind}: {sorted(numbers)[:10]}")


def check_state(history: History, state: Transaction) -> Iterator[Violation]:
    marks = state.find_statements(workload.READ_MARKS)[0].rows
    results = state.find_statements(workload.READ_RESULTS)[0].rows
    job_ids = list_returned_ids(state, workload.READ_JOBS) + [job_id for _, job_id in results]
    yield from check_numbers(history, "mark", [row[0] for row in marks], state)
    yield from check_numbers(history, "consume", [row[0] for row in results], state)
    yield from check_numbers(history, "produce", job_ids, state)
    for series, lock_sql in enumerate(workload.LOCK_STATEMENTS):
        positions = sorted((row[2], row[0]) for row in marks if row[1] == series)
        for index, (position, _) in enumerate(positions):
            if position != index + 1:
                description = f"{lock_sql}: (position, number) {positions[index - 1:index + 1]}"
                yield Violation("locks", "no mutual exclusion", description)
                break


def check_side_history(history: History) -> list[Violation]:
    violations = [*check_errors(history), *check_generations(history)]
    for group in range(workload.GROUP_COUNT):
        violations += check_group(history, group)
    for table in workload.BULK_TABLES:
        violations += check_bulk_table(history, table)
    for kind in STATE_KINDS:
        for state in find_committed(history, kind):
            violations += check_state(history, state)
    if not find_committed(history, "final_read"):
        violations.append(Violation("F1", "no final state", "the tables could not be locked"))
    return violations


def read_side_history(path: Path) -> History:
    records = map(parse_record, path.read_text().splitlines())
    transactions = [record for record in records if isinstance(record, Transaction)]
    return History(Setup(0, {}, [], []), transactions)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path, help="the history")
    history = read_side_history(parser.parse_args().path)
    violations = check_side_history(history)
    print(format_report(history, violations))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()

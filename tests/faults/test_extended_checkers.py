"""Each anomaly of the extended workload is detected in a minimal history."""

from typing import Any

import pytest

from faults.checker import check_history
from faults.history import ABORTED, BLOB_SIZE, BLOBS_PER_BUCKET, COMMITTED, UNKNOWN, Transaction
from faults.history_builder import HistoryBuilder


def find_anomalies(
    builder: HistoryBuilder, lists: dict[int, list[int]] | None = None, **final_rows: Any
) -> list[str]:
    builder.add_final_read(lists or {})
    for operation, rows in final_rows.items():
        builder.add_statement(builder.history.transactions[-1], operation, rows=rows)
    return sorted({violation.anomaly for violation in check_history(builder.history)})


def add_write(
    builder: HistoryBuilder, operation: str, *parameters: int, row: list[Any], outcome: str
) -> Transaction:
    transaction = builder.begin_transaction(kind="constraint_write")
    builder.add_statement(transaction, operation, *parameters, rows=[row])
    builder.add_commit(transaction, outcome)
    return transaction


@pytest.mark.parametrize("outcome, verdict, version, anomalies", [
    (COMMITTED, COMMITTED, 1, []),
    (COMMITTED, COMMITTED, 0, ["stale counter"]),
    (ABORTED, ABORTED, 1, ["uncommitted increment"]),
    (UNKNOWN, COMMITTED, 0, ["stale counter"]),
    (UNKNOWN, ABORTED, 1, ["uncommitted increment"]),
])
def test_counter_follows_verdict(
    outcome: str, verdict: str, version: int, anomalies: list[str]
) -> None:
    builder = HistoryBuilder()
    builder.add_lookup(add_write(builder, "update_blob", 7, 1, row=[7], outcome=outcome), verdict)
    builder.add_statement(builder.begin_transaction(), "read_blob", 7, 1, rows=[[version]])
    assert find_anomalies(builder) == anomalies


@pytest.mark.parametrize("row_count, anomalies", [
    (BLOBS_PER_BUCKET, []), (BLOBS_PER_BUCKET - 1, ["wrong row set"]),
])
def test_scan_returns_every_blob(row_count: int, anomalies: list[str]) -> None:
    builder = HistoryBuilder()
    rows = [[7, 0, row_count, row_count * BLOB_SIZE]]
    builder.add_statement(builder.begin_transaction(), "scan_bucket", 7, rows=rows)
    assert find_anomalies(builder) == anomalies


@pytest.mark.parametrize("final_rows, anomalies", [
    ({"read_owners": [[1, 5], [2, 6]]}, []),
    ({"read_owners": [[1, 5], [2, 5]]}, ["duplicate key"]),
    ({"read_owners": [[1, 5]]}, ["wrong final rows"]),
    ({"read_owners": [[1, 5], [2, 6]], "read_holds": [[9, 7]]}, ["orphan", "wrong final rows"]),
])
def test_constraints_hold(final_rows: dict[str, Any], anomalies: list[str]) -> None:
    builder = HistoryBuilder()
    for owner_id, outcome in ((1, COMMITTED), (2, COMMITTED), (3, ABORTED)):
        add_write(builder, "insert_owner", owner_id, 0, row=[owner_id], outcome=outcome)
    assert find_anomalies(builder, **final_rows) == anomalies


@pytest.mark.parametrize("outcome, other_list, anomalies", [
    (COMMITTED, [1], []),
    (COMMITTED, [], ["dependency cycle"]),
    (ABORTED, [1], ["uncommitted or lost version"]),
])
def test_successor_reads_what_its_predecessor_commits(
    outcome: str, other_list: list[int], anomalies: list[str]
) -> None:
    builder = HistoryBuilder()
    predecessor = builder.add_writer({0: [1], 1: [1]}, outcome)
    predecessor.statements[-1].end_time += 100
    successor = builder.begin_transaction()
    builder.add_statement(successor, "blind_append", 2, 0, rows=[[0, None]])
    builder.add_read(successor, {1: other_list})
    builder.add_commit(successor, outcome)
    final_lists = {0: [1, 2], 1: [1]} if outcome == COMMITTED else {}
    assert find_anomalies(builder, final_lists) == anomalies

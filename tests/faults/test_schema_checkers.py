"""Each anomaly of the schema workload is detected in a minimal history."""

from typing import Any

import pytest

from faults.history import ABORTED, COMMITTED, NO_REPLY, UNKNOWN
from faults.history_builder import HistoryBuilder
from faults.schema_statements import ENTRIES_PER_INSERT, GROUP_COUNT, GROUP_SIZE
from faults.test_extended_checkers import add_write, find_anomalies

UNCHANGED_GROUPS = [[group_id, 0, 0, GROUP_SIZE] for group_id in range(1, GROUP_COUNT)]
EMPTY_LISTING = [1, 0, 0, 0]


@pytest.mark.parametrize("outcome, rows, anomalies", [
    (COMMITTED, [[0, 1, 7, GROUP_SIZE]], []),
    (COMMITTED, [[0, 0, 0, GROUP_SIZE]], ["stale counter", "wrong checksum"]),
    (COMMITTED, [[0, 2, 14, GROUP_SIZE]], ["uncommitted increment", "wrong checksum"]),
    (COMMITTED, [[0, 1, 7, GROUP_SIZE - 1]], ["partial statement"]),
    (ABORTED, [[0, 1, 7, GROUP_SIZE]], ["uncommitted increment", "wrong checksum"]),
])
def test_group_write_applies_once(outcome: str, rows: list[Any], anomalies: list[str]) -> None:
    builder = HistoryBuilder()
    add_write(builder, "update_group", 7, 0, row=[], outcome=outcome)
    assert find_anomalies(builder, read_groups=rows + UNCHANGED_GROUPS) == anomalies


@pytest.mark.parametrize("outcome, rows, anomalies", [
    (COMMITTED, [[7, ENTRIES_PER_INSERT]], []),
    (COMMITTED, [], ["missing row"]),
    (COMMITTED, [[7, 2 * ENTRIES_PER_INSERT]], ["missing row", "uncommitted row"]),
    (ABORTED, [[7, ENTRIES_PER_INSERT]], ["uncommitted row"]),
])
def test_insert_applies_once(outcome: str, rows: list[Any], anomalies: list[str]) -> None:
    builder = HistoryBuilder()
    add_write(builder, "insert_entries", 7, row=[], outcome=outcome)
    assert find_anomalies(builder, count_entries=rows) == anomalies


@pytest.mark.parametrize("operation, rows, anomaly", [
    ("count_stale_rows:fault_cells", [[3]], "partial schema change"),
    ("count_duplicate_names", [[1]], "unenforced constraint"),
    ("sum_sales", [[4, 4, 3]], "partial sale"),
    ("read_listings", [[0, -1, 0, 0], EMPTY_LISTING], "wrong stock"),
])
def test_wrong_audit_result(operation: str, rows: list[Any], anomaly: str) -> None:
    assert find_anomalies(HistoryBuilder(), None, **{operation: rows}) == [anomaly]


@pytest.mark.parametrize("quantity, anomalies", [(3, ["wrong refusal"]), (4, [])])
def test_guard_rejects_only_missing_stock(quantity: int, anomalies: list[str]) -> None:
    builder = HistoryBuilder()
    add_write(builder, "restock", 0, 3, row=[], outcome=COMMITTED)
    builder.add_statement(builder.begin_transaction(), "sell", 0, quantity)
    assert find_anomalies(builder) == anomalies


@pytest.mark.parametrize("outcome, fields, orders, anomalies", [
    (COMMITTED, {"rows": [[True]]}, [[7, 2]], []),
    (COMMITTED, {"rows": [[True]]}, [], ["missing row"]),
    (COMMITTED, {"rows": [[False]]}, [], ["wrong refusal"]),
    (UNKNOWN, {"sqlstate": NO_REPLY}, [[7, 2]], []),
    (UNKNOWN, {"sqlstate": NO_REPLY}, [], []),
    (ABORTED, {"sqlstate": "40001"}, [[7, 2]], ["uncommitted row"]),
])
def test_order_of_a_call_matches_its_reply(
    outcome: str, fields: dict[str, Any], orders: list[Any], anomalies: list[str]
) -> None:
    builder = HistoryBuilder()
    add_write(builder, "restock", 0, 3, row=[], outcome=COMMITTED)
    transaction = builder.begin_transaction()
    transaction.outcome, transaction.transaction_id = outcome, None
    builder.add_statement(transaction, "call_sale", 0, 2, 7, 0, **fields)
    assert find_anomalies(builder, read_orders=orders) == anomalies


def test_two_sales_read_the_same_count() -> None:
    builder = HistoryBuilder()
    for _ in range(2):
        add_write(builder, "read_sold", 0, row=[5], outcome=COMMITTED)
    assert find_anomalies(builder) == ["no mutual exclusion"]


def test_locked_table_changes() -> None:
    builder = HistoryBuilder()
    holder = builder.begin_transaction(kind="table_lock")
    builder.add_statement(holder, "read_listings", rows=[[0, 0, 0, 0], EMPTY_LISTING])
    add_write(builder, "restock", 0, 3, row=[], outcome=COMMITTED)
    builder.add_statement(holder, "read_listings", rows=[[0, 3, 0, 3], EMPTY_LISTING])
    builder.add_commit(holder)
    assert find_anomalies(builder) == ["write to a locked table"]


@pytest.mark.parametrize("table, anomalies", [("cells", []), ("orders", ["unexpected SQLSTATE"])])
def test_index_build_fails_only_beside_a_rewrite(table: str, anomalies: list[str]) -> None:
    builder = HistoryBuilder()
    rewrite = builder.begin_transaction()
    builder.add_statement(rewrite, "DDL", f"ALTER TABLE {table} ALTER code TYPE int USING 1")
    builder.add_statement(
        builder.begin_transaction(), "DDL", "CREATE INDEX CONCURRENTLY ON cells (code)",
        sqlstate="55000",
    )
    builder.add_commit(rewrite)
    assert find_anomalies(builder) == anomalies

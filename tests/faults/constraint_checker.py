"""Checks the unique index and the foreign keys, in every snapshot and in the final state."""

from collections import Counter
from collections.abc import Iterator

from faults.history import Transaction, Violation
from faults.outcomes import Outcomes, describe_transaction

TABLE_READS = ("read_owners", "read_items", "read_holds")


def check_snapshot(transaction: Transaction) -> Iterator[Violation]:
    rows = {
        statement.operation: statement.rows
        for statement in transaction.statements
        if statement.sqlstate is None
    }
    if "read_owners" not in rows:
        return
    name = describe_transaction(transaction)
    owners = rows["read_owners"]
    owner_ids, owner_names = {row[0] for row in owners}, {row[1] for row in owners}
    if not len(owner_ids) == len(owner_names) == len(owners):
        yield Violation("UNIQUE", "duplicate key", f"{name} read the owners {owners}")
    for operation, referenced_keys in (("read_items", owner_ids), ("read_holds", owner_names)):
        if orphans := [row for row in rows.get(operation, []) if row[1] not in referenced_keys]:
            yield Violation("FOREIGN KEY", "orphan", f"{operation} in {name} returned {orphans}")
    for lookup in transaction.find_statements("find_owner"):
        expected_rows = [row for row in owners if row[1] == lookup.parameters[0]]
        if lookup.sqlstate is None and lookup.rows != expected_rows:
            yield Violation(
                "UNIQUE", "wrong index lookup", f"{name} found {lookup.rows} among {owners}"
            )


def count_committed_rows(outcomes: Outcomes, *operations: str) -> Counter[tuple[int, ...]]:
    return Counter(
        tuple(row)
        for transaction in outcomes.history.find_transactions("constraint_write")
        if outcomes.is_reported_as_committed(transaction)
        for statement in transaction.find_statements(*operations)
        for row in statement.rows
    )


def check_final_tables(outcomes: Outcomes) -> Iterator[Violation]:
    """Each table has the committed insertions without the committed deletions."""
    owners = count_committed_rows(outcomes, "insert_owner", "insert_owner_if_absent")
    inserted_owners = set(owners)
    owners.subtract(count_committed_rows(outcomes, "delete_owner"))
    holds = count_committed_rows(outcomes, "insert_hold")
    holds.subtract(count_committed_rows(outcomes, "delete_holds"))
    items: Counter[tuple[int, ...]] = Counter()
    for item_id, owner_id in count_committed_rows(outcomes, "insert_item"):
        items[item_id,] = owners[owner_id,]
        if (owner_id,) not in inserted_owners:
            yield Violation("FOREIGN KEY", "orphan", f"item {item_id} never had owner {owner_id}")
    for operation, row_counts in zip(TABLE_READS, (owners, items, holds)):
        row_counts.subtract((row[0],) for row in outcomes.history.find_final_rows(operation) or [])
        if differences := {key[0]: count for key, count in row_counts.items() if count != 0}:
            yield Violation(
                "P1", "wrong final rows",
                f"expected minus returned row counts of {operation}, by id: {differences}",
            )


def check_constraints(outcomes: Outcomes) -> Iterator[Violation]:
    for transaction in outcomes.history.transactions:
        yield from check_snapshot(transaction)
    yield from check_final_tables(outcomes)

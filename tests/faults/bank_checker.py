"""Checks that money neither appears nor vanishes, in every audit and in the final state."""

from collections.abc import Iterator

from faults.history import ACCOUNT_COUNT, INITIAL_BALANCE, Transaction, Violation
from faults.outcomes import Outcomes, describe_transaction

SINGLE_ACCOUNT_OPERATIONS = ("read_balance", "lock_balance", "set_balance", "add_balance")


def get_audit_totals(transaction: Transaction) -> tuple[int, int] | None:
    """Returns the row count and the sum, or None unless all accounts were queried."""
    for statement in transaction.find_statements("read_accounts"):
        if statement.sqlstate is None:
            return len(statement.rows), sum(balance for _, balance in statement.rows)
    sums = transaction.find_statements("sum_balances")
    if not sums or sums[-1].sqlstate is not None or sums[-1].parameters[1] != ACCOUNT_COUNT - 1:
        return None
    rows = [statement.rows[0] for statement in sums]
    return sum(row[0] for row in rows), sum(row[1] or 0 for row in rows)


def check_audits(outcomes: Outcomes) -> Iterator[Violation]:
    for transaction in outcomes.history.transactions:
        name = describe_transaction(transaction)
        for statement in transaction.find_statements(*SINGLE_ACCOUNT_OPERATIONS):
            if statement.sqlstate is None and len(statement.rows) != 1:
                yield Violation("P5", "wrong row set", f"{name} got {statement.rows} for one id")
        if totals := get_audit_totals(transaction):
            row_count, total = totals
            if row_count != ACCOUNT_COUNT:
                yield Violation("P5", "wrong row set", f"{name} counted {row_count} accounts")
            elif total != ACCOUNT_COUNT * INITIAL_BALANCE:
                yield Violation("P2", "wrong total", f"{name} counted a total of {total}")


def check_ledger(outcomes: Outcomes) -> Iterator[Violation]:
    history = outcomes.history
    sent_rows = {
        tuple(statement.parameters)
        for transaction in history.transactions
        for statement in transaction.find_statements("insert_transfer")
    }
    expected_balances = dict.fromkeys(range(ACCOUNT_COUNT), INITIAL_BALANCE)
    for row in history.find_final_rows("read_transfers") or []:
        if tuple(row) not in sent_rows:
            yield Violation("P1", "unknown transfer", f"no client sent the ledger row {row}")
            continue
        _, source_id, target_id, amount = row
        expected_balances[source_id] -= amount
        expected_balances[target_id] += amount
    for account_id, balance in history.find_final_rows("read_accounts") or []:
        if balance != expected_balances.get(account_id) or balance < 0:
            yield Violation(
                "P1", "wrong balance",
                f"account {account_id} has {balance}; the ledger implies"
                f" {expected_balances.get(account_id)}",
            )

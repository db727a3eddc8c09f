"""Checks that moves and rolling restarts cause no client error and no long pause."""

from collections.abc import Iterator

from faults.history import NO_REPLY, History, Violation

MAINTENANCE_FAULTS = ["terminate:worker", "move:shards"]
# The limit of P4.
MAX_PAUSE_SECONDS = 2.0


def check_maintenance(history: History) -> Iterator[Violation]:
    for transaction in history.transactions:
        for statement in transaction.statements:
            is_conflict = statement.message.startswith("could not serialize access")
            if statement.sqlstate in ("40001", "08007", NO_REPLY) and not is_conflict:
                yield Violation("P4", "error during maintenance", str(statement))
            duration = statement.end_time - statement.start_time
            if transaction.kind == "probe" and duration > MAX_PAUSE_SECONDS:
                yield Violation("P4", "long pause", f"{statement} took {duration:.1f} s")

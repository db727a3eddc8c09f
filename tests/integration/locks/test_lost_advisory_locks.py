"""What the client of a lost advisory lock knows; see journal/undetectable-faults.md."""

import select

from harness.concurrency import wait_until
from harness.promises import check_promise, known_bug
from harness.statements import run_statement


@known_bug
def test_advisory_lock_has_two_holders_during_pause(start_cluster):
    """LOCK-11: a client is told about the loss of its lock before another one gets it."""
    cluster = start_cluster()
    holder, successor = cluster.open_connection(0), cluster.open_connection(1)
    holder.execute("SELECT pg_advisory_lock(1)")
    with cluster.pause_node("coordinator-1"):
        wait_until(lambda: run_statement(successor, "SELECT pg_try_advisory_lock(1)") == [(True,)])
        readable_sockets, _, _ = select.select([holder.fileno()], [], [], 0)
    check_promise(readable_sockets, "expected an error for the first holder; got no message")

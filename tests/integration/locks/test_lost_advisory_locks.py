"""What the client of a lost advisory lock knows; see journal/undetectable-faults.md."""

import select

import pytest

from harness.concurrency import wait_until
from harness.placements import read_placements
from harness.promises import check_equal, check_promise, known_bug
from harness.statements import run_statement, send_statement, try_statement

TRY_LOCK = "SELECT pg_try_advisory_lock(1)"


def acquire_lost_lock(successor):
    wait_until(lambda: run_statement(successor, TRY_LOCK) == [(True,)])


def check_has_message(holder):
    readable_sockets, _, _ = select.select([holder.fileno()], [], [], 0)
    check_promise(readable_sockets, "expected an error for the first holder; got no message")


@known_bug
def test_advisory_lock_has_two_holders_during_pause(start_cluster):
    """LOCK-11: a client is told about the loss of its lock before another one gets it."""
    cluster = start_cluster()
    holder, successor = cluster.open_connection(0), cluster.open_connection(1)
    holder.execute("SELECT pg_advisory_lock(1)")
    with cluster.pause_node("coordinator-1"):
        acquire_lost_lock(successor)
        check_has_message(holder)


@pytest.mark.parametrize("is_running", [False, True], ids=["idle", "running"])
def test_advisory_lock_has_two_holders_after_failover(start_cluster, is_running):
    """LOCK-11: the session of a lost lock ends before another one gets the lock."""
    cluster = start_cluster(shards=1, workers=3)
    holder, successor = cluster.open_connection(0), cluster.open_connection(1)
    holder.execute("SELECT pg_advisory_lock(1)")
    if is_running:
        send_statement(holder, "SELECT pg_sleep(600)")
    cluster.kill_nodes(read_placements(successor)[0][0])
    acquire_lost_lock(successor)
    check_has_message(holder)


def test_move_ends_session_with_advisory_lock(start_cluster):
    """E45: a session-level lock moves with its shard."""
    cluster = start_cluster(shards=1, workers=4)
    holder, other = cluster.open_connection(0), cluster.open_connection(1)
    holder.execute("SELECT pg_advisory_lock(1)")
    replicas = read_placements(other)[0][1]
    (target,) = {f"worker-{number}" for number in range(1, 5)} - set(replicas)
    other.execute(f"SELECT tessera_move_shard(0, '{target}')")
    check_equal(run_statement(other, TRY_LOCK), [(False,)])
    check_equal(run_statement(holder, "SELECT pg_advisory_unlock(1)"), [(True,)])
    check_equal(run_statement(other, TRY_LOCK), [(True,)])


@pytest.mark.exclusive
def test_aborting_move_ends_session_with_advisory_lock(start_cluster):
    """E45: a move that aborts a large transaction after 30 s keeps a session-level lock."""
    cluster = start_cluster(shards=1, workers=4)
    holder, writer, other = (cluster.open_connection() for _ in range(3))
    holder.execute("SELECT pg_advisory_lock(1)")
    writer.execute("CREATE TABLE events (id int PRIMARY KEY)")
    writer.execute("BEGIN; INSERT INTO events SELECT generate_series(1, 50000)")
    replicas = read_placements(other)[0][1]
    (target,) = {f"worker-{number}" for number in range(1, 5)} - set(replicas)
    other.execute(f"SELECT tessera_move_shard(0, '{target}')")
    check_equal(try_statement(writer, "COMMIT"), "40001")
    check_equal(run_statement(other, TRY_LOCK), [(False,)])
    check_equal(run_statement(holder, "SELECT pg_advisory_unlock(1)"), [(True,)])

"""Deadlocks, cancellation on workers and the cluster views, where PostgreSQL is no oracle."""

from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, wait
from contextlib import ExitStack

import pytest

from client_session import (
    CREATE_ITEMS, DISTRIBUTE_ITEMS, LOAD_ITEMS, RESULT_TIMEOUT_SECONDS, Result, Session,
)
from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster

SessionFactory = Callable[[], Session]
# Several milliseconds of work for each row.
SLOW_CONDITION = "md5(repeat(value::text, 1000000)) = ''"


@pytest.fixture
def open_session(shared_cluster: LocalCluster) -> Iterator[SessionFactory]:
    """Creates the table `items`. Successive sessions use different coordinators."""
    with shared_cluster.open_connection() as connection:
        for statement in (CREATE_ITEMS, DISTRIBUTE_ITEMS, LOAD_ITEMS):
            connection.execute(statement)
    sessions: list[Session] = []
    with ExitStack() as cleanup:

        def create_session() -> Session:
            sessions.append(Session(shared_cluster.open_connection(len(sessions) % 2)))
            cleanup.callback(sessions[-1].close_session)
            return sessions[-1]

        yield create_session


def make_increment(owner: int) -> str:
    return f"UPDATE items SET value = value + 1 WHERE owner = {owner} AND id = 1"


def wait_for_waiters(monitor: Session, waiter_count: int) -> None:
    query = "SELECT count(DISTINCT xact_id) FROM tessera_lock_waits"
    wait_until(lambda: monitor.run_statement(query).rows == [(waiter_count,)])


def find_owners_on_distinct_shards(session: Session, owner_count: int) -> list[int]:
    rows = session.run_statement(
        "SELECT get_shard_id_for_distribution_column('items', n), n FROM generate_series(1, 8) AS n"
    ).rows
    owners = list(dict(rows).values())[:owner_count]
    assert len(owners) == owner_count
    return owners


@pytest.mark.parametrize("is_simultaneous", [False, True], ids=["sequential", "simultaneous"])
@pytest.mark.parametrize("cycle_length", [2, 3, 4, 5])
def test_cycle_aborts_exactly_one_member(
    open_session: SessionFactory, cycle_length: int, is_simultaneous: bool
) -> None:
    monitor = open_session()
    owners = find_owners_on_distinct_shards(monitor, cycle_length)
    sessions = [open_session() for _ in owners]
    old_total = monitor.run_statement("SELECT sum(value) FROM items").rows[0][0]
    for session, owner in zip(sessions, owners):
        session.run_statement(f"BEGIN; {make_increment(owner)}")
    futures = []
    for index, session in enumerate(sessions):
        if not is_simultaneous:
            wait_for_waiters(monitor, index)
        futures.append(session.start_statement(f"{make_increment(owners[index - 1])}; COMMIT"))
    statuses = sorted(str(future.result(RESULT_TIMEOUT_SECONDS).status) for future in futures)
    assert statuses == ["40P01"] + ["UPDATE 1"] * (cycle_length - 1)
    new_total = monitor.run_statement("SELECT sum(value) FROM items").rows[0][0]
    assert new_total == old_total + 2 * (cycle_length - 1)


def test_long_chain_of_waits_aborts_nobody(open_session: SessionFactory) -> None:
    monitor = open_session()
    owners = find_owners_on_distinct_shards(monitor, 4)
    sessions = [open_session() for _ in owners]
    for session, owner in zip(sessions, owners):
        session.run_statement(f"BEGIN; {make_increment(owner)}")
    futures = [
        session.start_statement(f"{make_increment(owner)}; COMMIT")
        for session, owner in zip(sessions[1:], owners)
    ]
    wait_for_waiters(monitor, len(futures))
    assert not wait(futures, timeout=3, return_when=FIRST_COMPLETED).done
    assert sessions[0].run_statement("COMMIT").status == "COMMIT"
    for future in futures:
        assert future.result(RESULT_TIMEOUT_SECONDS).status == "UPDATE 1"


def test_lock_waits_view_names_both_transactions(open_session: SessionFactory) -> None:
    monitor, holder, waiter = open_session(), open_session(), open_session()
    ids = []
    for session in (waiter, holder):
        session.run_statement("BEGIN")
        ids.append(session.run_statement("SELECT txid_current()").rows[0][0])
    holder.run_statement(make_increment(3))
    future = waiter.start_statement(make_increment(3))
    wait_for_waiters(monitor, 1)
    assert monitor.run_statement(
        "SELECT xact_id, blocking_xact_id, age >= interval '0',"
        " shard_id = get_shard_id_for_distribution_column('items', 3) FROM tessera_lock_waits"
    ).rows == [(*ids, True, True)]
    holder.run_statement("COMMIT")
    assert future.result(RESULT_TIMEOUT_SECONDS).status == "UPDATE 1"
    wait_for_waiters(monitor, 0)


def test_nodes_view_lists_the_running_nodes(
    shared_cluster: LocalCluster, open_session: SessionFactory
) -> None:
    rows = open_session().run_statement(
        "SELECT name, role FROM tessera_nodes WHERE is_alive AND role <> 'controller'"
    ).rows
    nodes = shared_cluster.get_nodes("worker") + shared_cluster.get_nodes("coordinator")
    assert sorted(rows) == sorted((node["name"], node["role"]) for node in nodes)


def test_plans_follow_distribution_on_the_other_coordinator(open_session: SessionFactory) -> None:
    first, second = open_session(), open_session()
    first.run_statement(f"{CREATE_ITEMS}; {LOAD_ITEMS}")
    second.run_statement(
        "PREPARE increment(int) AS UPDATE items SET value = value + 1 WHERE owner = $1"
    )
    assert second.run_statement("EXECUTE increment(1)").status == "UPDATE 2"
    second.run_statement("BEGIN; EXECUTE increment(2)")
    future = first.start_statement(DISTRIBUTE_ITEMS)
    wait_for_waiters(open_session(), 1)
    second.run_statement("COMMIT")
    assert future.result(RESULT_TIMEOUT_SECONDS).status == "SELECT 1"
    for owner in range(3, 9):
        assert second.run_statement(f"EXECUTE increment({owner})").status == "UPDATE 2"
    assert first.run_statement("SELECT count(*), sum(value % 10) FROM items").rows == [(16, 16)]


def test_forgotten_key_change_repeats_the_statement(open_session: SessionFactory) -> None:
    monitor, holder, waiter = open_session(), open_session(), open_session()
    holder.run_statement("INSERT INTO items SELECT 1, n, 0 FROM generate_series(3, 5000) AS n")
    holder.run_statement("BEGIN; UPDATE items SET id = -id WHERE owner = 1")
    future = waiter.start_statement("DELETE FROM items WHERE owner = 1")
    wait_for_waiters(monitor, 1)
    holder.run_statement("COMMIT")
    assert future.result(RESULT_TIMEOUT_SECONDS).status == "DELETE 5000"
    assert waiter.run_statement("DELETE FROM items WHERE owner = 1").status == "DELETE 0"


@pytest.mark.parametrize("uses_timeout", [False, True], ids=["cancel", "statement_timeout"])
@pytest.mark.parametrize(
    "statement",
    [
        f"SELECT count(*) FROM items WHERE {SLOW_CONDITION}",
        f"UPDATE items SET value = 0 WHERE {SLOW_CONDITION} OR id = 1",
        f"SELECT count(*) FROM generate_series(1, 1000000) AS value WHERE {SLOW_CONDITION}",
    ],
    ids=["scan", "update", "series"],
)
def test_long_statement_is_interrupted(
    open_session: SessionFactory, statement: str, uses_timeout: bool
) -> None:
    session = open_session()
    session.run_statement("INSERT INTO items SELECT n, 3, n FROM generate_series(1, 50000) AS n")
    session.run_statement(f"SET statement_timeout = {200 if uses_timeout else 0}")
    future = session.start_statement(statement)
    # A request that arrives before the statement has no effect.
    while not uses_timeout and not wait([future], timeout=0.2).done:
        session.connection.cancel()
    assert future.result(RESULT_TIMEOUT_SECONDS) == Result("57014")
    other = open_session()
    assert other.run_statement("UPDATE items SET value = 1 WHERE value = 0").status == "UPDATE 0"
    assert other.run_statement("UPDATE items SET value = 1 WHERE id = 1").status == "UPDATE 8"


def test_idle_transaction_is_terminated(open_session: SessionFactory) -> None:
    idle, other = open_session(), open_session()
    idle.run_statement(f"SET idle_in_transaction_session_timeout = 50; BEGIN; {make_increment(1)}")
    assert other.run_statement(f"{make_increment(1)} RETURNING value").rows == [(11,)]
    assert idle.run_statement("COMMIT").status in ("25P03", None)
    assert idle.connection.closed


def test_concurrent_key_changes_hide_no_row(open_session: SessionFactory) -> None:
    """Rows keep changing their keys, and each update of an owner must still find both rows."""
    round_count = 200
    statements = [
        "UPDATE items SET id = id + 2 WHERE owner = 1",
        "UPDATE items SET id = -id - 1000000 WHERE owner = 1",
        "UPDATE items SET value = value + 1 WHERE owner = 1",
        "UPDATE items SET value = value + 1 WHERE owner = 1",
    ]
    sessions = [open_session() for _ in statements]
    futures = [
        (statement, session.start_statement(statement))
        for _ in range(round_count)
        for session, statement in zip(sessions, statements)
    ]
    results = [(text, future.result(RESULT_TIMEOUT_SECONDS).status) for text, future in futures]
    assert {status for _, status in results} <= {"UPDATE 2", "40P01", "40001"}
    increment_count = results.count((statements[-1], "UPDATE 2"))
    assert increment_count > 0
    assert sessions[0].run_statement("SELECT value FROM items WHERE owner = 1 ORDER BY 1").rows == [
        (10 + increment_count,), (20 + increment_count,),
    ]

"""Autocommit writes beside a transaction that swaps the names of two tables."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import run_statement

SWAP = "ALTER TABLE t RENAME TO z; ALTER TABLE b RENAME TO t; ALTER TABLE z RENAME TO b"


def count_update_errors(connection, deadline):
    sqlstates = Counter()
    while time.monotonic() < deadline:
        result = run_statement(connection, "UPDATE t SET n = n + 1, note = note RETURNING *")
        if isinstance(result, str):
            sqlstates[result] += 1
    return sqlstates


def count_errors_beside_swaps(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2, threads=1, shards=8)
    admin = cluster.open_connection(1)
    for name in "tb":
        admin.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, n int, note text)")
        admin.execute(f"INSERT INTO {name} VALUES (1, 0)")
    deadline = time.monotonic() + 10
    with ThreadPoolExecutor() as executor:
        writers = [
            executor.submit(count_update_errors, cluster.open_connection(), deadline)
            for _ in range(3)
        ]
        while time.monotonic() < deadline:
            run_statement(admin, SWAP)
    assert run_statement(admin, "SELECT t.n > 0 AND b.n > 0 FROM t, b") == [(True,)]
    return sum((writer.result() for writer in writers), Counter())


def test_update_beside_table_swap_loses_result(start_cluster):
    """An UPDATE that has committed without any fault returns its rows."""
    check_equal(count_errors_beside_swaps(start_cluster)["08007"], 0)


@pytest.mark.exclusive
def test_update_beside_table_swap_deadlocks(start_cluster):
    """An UPDATE of one row waits for the swap and is planned again."""
    check_equal(count_errors_beside_swaps(start_cluster)["40P01"], 0)


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("statement", ["UPDATE t SET n = n RETURNING n", "SELECT n FROM t"])
def test_waiter_releases_renamed_table(database, statement, is_cached):
    """A statement does not keep its lock on a table that has lost its name during the wait."""
    renamer, locker, waiter = (database.open_connection() for _ in range(3))
    renamer.execute(
        """CREATE SCHEMA fallback; CREATE TABLE t (n int); CREATE TABLE fallback.t (n int);
        INSERT INTO fallback.t VALUES (7)"""
    )
    waiter.execute("SET search_path = public, fallback")
    if is_cached:
        waiter.execute(statement)

    def wait_for_blocker(blocker):
        query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
        wait_until(
            lambda: blocker.info.backend_pid in renamer.execute(query).fetchone()[0],
            timeout_seconds=30,
        )

    renamer.execute("BEGIN; ALTER TABLE t RENAME TO z")
    locker.execute("BEGIN; LOCK fallback.t")
    with ThreadPoolExecutor() as executor, renamer, locker:
        future = executor.submit(run_statement, waiter, statement)
        wait_for_blocker(renamer)
        renamer.execute("COMMIT")
        wait_for_blocker(locker)
        check_equal(run_statement(locker, "LOCK z"), "ok")
    check_equal(future.result(), [(7,)])

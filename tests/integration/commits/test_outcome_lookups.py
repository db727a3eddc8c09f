"""A client learns the true outcome of its write from the transaction id."""

import re
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.programs import REPOSITORY_ROOT
from harness.promises import check_equal
from harness.statements import get_sqlstate


class LostCommitConnection:
    """Loses the reply to COMMIT, and runs one of `failing_statements` instead of each lookup."""

    def __init__(self, connection, failing_statements):
        connection.autocommit = False
        self.connection, self.failing_statements = connection, failing_statements
        self.close, self.rollback = connection.close, connection.rollback

    def execute(self, query, *arguments):
        if "tessera_resolve_xact" in query and self.failing_statements:
            return self.connection.execute(self.failing_statements.pop())
        return self.connection.execute(query, *arguments)

    def commit(self):
        self.connection.commit()
        raise psycopg.OperationalError("the connection was lost")


def run_recipe(database, failing_statement):
    """Inserts a payment with the documented recipe, whose first lookup fails."""
    recipe, failing_statements = {}, [failing_statement]
    text = (REPOSITORY_ROOT / "docs/guide/retries.md").read_text()
    exec(re.search(r"```python\n(.*?)```", text, re.S)[1], recipe)
    recipe["open_connection"] = lambda *_: closing(
        LostCommitConnection(database.open_connection(), failing_statements))
    database.open_connection().execute("CREATE TABLE payments (id int)")
    recipe["run_exactly_once"](
        [""], lambda connection: connection.execute("INSERT INTO payments VALUES (1)"))


def test_recipe_raises_timeout_after_commit(database):
    """TX-7: the timeout of a lookup is not reported as the transaction's error."""
    run_recipe(database, "SET statement_timeout = 100; SELECT pg_sleep(60)")
    check_equal(database.open_connection().execute("TABLE payments").fetchall(), [(1,)])


def test_recipe_reports_id_of_refused_lookup(database):
    with pytest.raises(RuntimeError, match=r"the outcome of \d+ is unknown"):
        run_recipe(database, "CREATE ROLE guest; SET ROLE guest; SELECT tessera_resolve_xact('1')")


def test_explain_takes_reserved_id(database):
    """TX-5: an EXPLAIN that waits for a table lock leaves the reserved id to the next write."""
    connection, locker = database.open_connection(), database.open_connection()
    locker.execute("CREATE TABLE payments (id int)")
    insertion = "INSERT INTO payments VALUES (1) RETURNING txid_current()"
    reserved_id = connection.execute("SELECT tessera_next_xact_id()").fetchone()
    query = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
    with ThreadPoolExecutor() as executor, locker.transaction():
        locker.execute("LOCK payments IN SHARE MODE")
        future = executor.submit(connection.execute, f"EXPLAIN {insertion}")
        wait_until(lambda: locker.execute(query).fetchone()[0], timeout_seconds=30)
    future.result()
    check_equal(connection.execute(insertion).fetchone(), reserved_id)


def test_lookup_ignores_statement_timeout(start_cluster):
    """PRO-3: statement_timeout ends a lookup whose home shard is unavailable."""
    cluster = start_cluster()
    connection = cluster.open_connection()
    (transaction_id,) = connection.execute("SELECT txid_current()").fetchone()
    connection.execute("SET statement_timeout = 300")
    cluster.signal_nodes(signal.SIGSTOP, *(node["name"] for node in cluster.get_nodes("worker")))
    check_equal(get_sqlstate(connection, f"SELECT txid_status({transaction_id})"), "57014")


def test_interrupted_resolution_is_retryable(start_cluster):
    """TX-7: the recipe of 0.2 repeats a lookup after 40001, but reports 57014 as an abort."""
    cluster = start_cluster()
    connection = cluster.open_connection()
    (transaction_id,) = connection.execute("SELECT txid_current()").fetchone()
    query = f"SELECT tessera_resolve_xact({transaction_id})"
    # Caches the role's rights, which need a worker.
    connection.execute(query)
    connection.execute("SET statement_timeout = 1000")
    workers = cluster.list_nodes("worker")
    cluster.pause_nodes(*workers)
    check_equal(get_sqlstate(connection, query), "40001")
    cluster.signal_nodes(signal.SIGCONT, *workers)

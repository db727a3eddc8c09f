"""Restarting the workers one at a time causes no client error."""

import collections
import random
import signal
import threading
import time
from collections import Counter

import psycopg
import pytest

from harness.concurrency import start_thread, wait_until
from harness.promises import check_promise

BATCH_SIZE = 12


def insert_batches(connection, client_number, stop_event, results):
    first_id = client_number * 1000000
    while not stop_event.is_set():
        first_id += BATCH_SIZE
        values = ", ".join(
            f"({key})" for key in [*range(first_id, first_id + BATCH_SIZE), client_number]
        )
        statement = "INSERT"
        try:
            connection.execute("BEGIN; SAVEPOINT batch")
            try:
                connection.execute(f"INSERT INTO tickets VALUES {values}")
            except psycopg.errors.UniqueViolation:
                pass
            for statement in ("ROLLBACK TO batch", "COMMIT"):
                connection.execute(statement)
            results.append("committed")
        except psycopg.Error as error:
            results.append(f"{error.sqlstate} from {statement}")
            connection.execute("ROLLBACK")
        time.sleep(0.002)


@pytest.mark.exclusive
def test_rollback_to_fails_in_rolling_restart(start_cluster):
    """REP-12, REP-5: ROLLBACK TO after a failed multi-shard INSERT succeeds during the restarts."""
    cluster = start_cluster(shards=64)
    connections = [cluster.open_connection(index % 2, prepare_threshold=5) for index in range(4)]
    connections[0].execute(
        "CREATE TABLE tickets (id int PRIMARY KEY); SELECT create_distributed_table('tickets',"
        " 'id');INSERT INTO tickets SELECT generate_series(1, 4)"
    )
    stop_event, results = threading.Event(), []
    threads = [
        threading.Thread(target=insert_batches, args=[connection, index + 1, stop_event, results])
        for index, connection in enumerate(connections)
    ]
    for thread in threads:
        thread.start()
    try:
        for name in cluster.list_nodes("worker"):
            cluster.kill_nodes(name, signal_number=signal.SIGTERM)
            cluster.start_nodes()
            cluster.run_admin("wait", "--timeout=60")
            time.sleep(4)  # The primaries return after 3 s.
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()
    errors = collections.Counter(result for result in results if result != "committed")
    check_promise(
        not errors,
        f"expected no error other than 23505 in {len(results)} transactions, got {dict(errors)}",
    )


CLIENT_COUNT = 16
CLIENT_TIME_SECONDS = 0.5


def run_client(connection, account_id, is_stopping, outcomes):
    time.sleep(CLIENT_TIME_SECONDS * account_id / CLIENT_COUNT)
    while not is_stopping.wait(0.02):
        try:
            with connection.transaction():
                connection.execute(f"UPDATE accounts SET balance = 1 WHERE id = {account_id}")
                time.sleep(random.uniform(CLIENT_TIME_SECONDS, 2 * CLIENT_TIME_SECONDS))
            outcomes.append("commit")
        except psycopg.Error as error:
            outcomes.append(error.sqlstate)


@pytest.mark.exclusive
def test_rolling_restart_aborts_short_transactions(start_cluster):
    """REP-12, REP-9: overlapping transactions of 0.5 to 1 s commit during the restarts."""
    cluster = start_cluster(workers=3, shards=3, memory_mib=256)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    connection.execute(f"INSERT INTO accounts SELECT generate_series(0, {CLIENT_COUNT}), 0")
    is_stopping, outcomes = threading.Event(), []
    threads = [
        threading.Thread(
            target=run_client,
            daemon=True,
            args=[cluster.open_connection(), account_id, is_stopping, outcomes],
        )
        for account_id in range(CLIENT_COUNT)
    ]
    for thread in threads:
        thread.start()
    time.sleep(2)
    for name in cluster.list_nodes("worker"):
        cluster.kill_nodes(name, signal_number=signal.SIGTERM)
        cluster.start_node(name)
        time.sleep(1)
        assert cluster.wait_for_catch_up(), f"{name} has not caught up"
    is_stopping.set()
    for thread in threads:
        thread.join(10)
    counts = Counter(outcomes)
    check_promise(set(counts) == {"commit"}, f"expected only commits; got {dict(counts)}")


def test_admin_wait_trusts_last_heartbeat(start_cluster):
    """`admin wait` does not succeed just after a worker has been paused."""
    cluster = start_cluster(workers=3, shards=4, coordinators=1)
    assert cluster.wait_for_catch_up()
    cluster.pause_nodes("worker-1")
    has_succeeded = cluster.wait_for_catch_up(timeout_seconds=1)
    cluster.kill_nodes("worker-1")
    check_promise(not has_succeeded, "`admin wait` exited with 0 while worker-1 was paused")


def test_stopping_coordinator_hides_its_error_behind_a_result(start_cluster):
    """A client that sends one statement after another gets 57P01, not only a lost connection."""
    cluster = start_cluster(workers=3, shards=4, coordinators=1)
    connection = cluster.open_connection()
    query = "SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(2)'"
    sleep = start_thread(connection.execute, "SELECT pg_sleep(2)")
    wait_until(lambda: cluster.run_script(query) == "1")
    cluster.signal_nodes(signal.SIGTERM, "coordinator-1")
    sleep.result()
    with pytest.raises(psycopg.OperationalError) as error:
        connection.execute("SELECT 1")
    # psycopg 3.1 drops the SQLSTATE of a FATAL error, and keeps its text.
    check_promise("due to administrator command" in str(error.value), repr(error.value))

"""A worker with a hung disk is no source or target of a copy."""

import signal
import threading
import time

import pytest

from harness.concurrency import poll_until
from harness.placements import read_placements
from harness.promises import check_promise
from harness.statements import load_random_rows, try_statement

RECOVERY_TIMEOUT_SECONDS = 45
SOURCE = "worker-1"


def repeat_until_success(connection, statement, outcomes):
    while not connection.closed and "success" not in outcomes:
        outcomes.append(try_statement(connection, statement) or "success")
        time.sleep(0.2)


@pytest.mark.exclusive
def test_copy_waits_for_hung_source(start_cluster, disk_faults):
    """REP-4, MOVE-10, P5: a follower whose source hangs copies from the new primary, and writes
    continue.
    """
    cluster = start_cluster(workers=3, shards=1, memory_mib=256)
    workers = cluster.list_nodes("worker")
    cluster.kill_nodes(*workers)
    for name in workers:
        cluster.start_node(name, copy_mib_per_second=8)
    time.sleep(1)
    connection, observer = cluster.open_connection(), cluster.open_connection()
    assert cluster.wait_for_catch_up() and poll_until(
        lambda: read_placements(observer)[0][0] == SOURCE, 30
    ), f"{SOURCE} is not the primary"
    replicas = read_placements(observer)[0][1]
    receiver = replicas[-1]
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, payload bytea)")
    cluster.signal_nodes(signal.SIGSTOP, receiver)
    load_random_rows(connection, "documents", 6000)
    cluster.signal_nodes(signal.SIGCONT, receiver)
    assert poll_until(
        lambda: read_placements(observer)[0][0] == SOURCE, 30
    ), f"{SOURCE} has lost the shard during the load"

    outcomes = []
    statement = "UPDATE documents SET payload = '' WHERE id = 1"
    client = threading.Thread(
        target=repeat_until_success, args=[connection, statement, outcomes], daemon=True
    )
    assert poll_until(
        lambda: cluster.read_metric(receiver, "shard_copies_total") > 0, 20
    ), f"{receiver} has started no copy"
    time.sleep(2)
    cluster.hang_disk(SOURCE)
    client.start()
    client.join(RECOVERY_TIMEOUT_SECONDS)
    check_promise(
        "success" in outcomes,
        f'expected success of "{statement}" within {RECOVERY_TIMEOUT_SECONDS} s of the fault;'
        f" got the answers {sorted(set(outcomes))}",
    )


DRAIN_TIMEOUT_SECONDS = 40


def run_updates(connection, is_stopping):
    while not is_stopping.wait(0.1):
        try_statement(connection, "UPDATE accounts SET balance = balance + 1")


@pytest.mark.exclusive
def test_drain_waits_for_hung_target(start_cluster, disk_faults):
    """MOVE-4, MOVE-8: a drain ends although a possible target has a hung disk."""
    cluster = start_cluster(workers=5, shards=10, memory_mib=256)
    cluster.kill_nodes("worker-5")
    cluster.start_node("worker-5")
    time.sleep(1)
    assert cluster.wait_for_catch_up(), "worker-5 has not caught up"
    connection, is_stopping = cluster.open_connection(), threading.Event()
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    connection.execute("SELECT create_distributed_table('accounts', 'id')")
    connection.execute("INSERT INTO accounts SELECT generate_series(1, 100), 0")
    threading.Thread(
        target=run_updates, args=[cluster.open_connection(), is_stopping], daemon=True
    ).start()
    cluster.hang_disk("worker-5")
    query = "SELECT count(*) FROM tessera_nodes WHERE is_suspected OR NOT is_alive"
    assert poll_until(
        lambda: connection.execute(query).fetchone()[0] > 0, 20
    ), "the controller has not noticed the fault"
    time.sleep(3)
    connection.execute(f"SET statement_timeout = '{DRAIN_TIMEOUT_SECONDS}s'")
    sqlstate = try_statement(connection, "SELECT tessera_drain_worker('worker-1')")
    is_stopping.set()
    moves = connection.execute(
        "SELECT phase, target_workers::text FROM tessera_moves WHERE finished_at IS NULL"
    ).fetchall()
    check_promise(
        sqlstate is None,
        f"expected the drain to end within {DRAIN_TIMEOUT_SECONDS} s; got "
        f"{sqlstate or 'success'} and the unfinished moves {moves}",
    )

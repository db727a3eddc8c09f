"""Shards with a replica that is being copied."""

import threading
import time

import pytest

from harness.concurrency import poll_until
from harness.placements import read_placements
from harness.promises import check_promise
from harness.statements import load_random_rows, try_statement

ANSWER_TIMEOUT_SECONDS = 10


@pytest.mark.exclusive
def test_commit_hangs_while_follower_copies(start_cluster):
    """P5, REP-2: statements get an answer while the only reachable follower is copying."""
    cluster = start_cluster(workers=3, shards=1, memory_mib=512)
    writer, reader = cluster.open_connection(), cluster.open_connection()
    writer.execute("CREATE TABLE documents (id int PRIMARY KEY, payload bytea)")
    load_random_rows(writer, "documents", 6000)
    statements = {
        "UPDATE": (writer, "UPDATE documents SET payload = '' WHERE id = 1"),
        "SELECT": (reader, "SELECT id FROM documents WHERE id = 1"),
    }
    for connection, statement in statements.values():
        connection.execute(statement)
    writer.execute("SET statement_timeout = '2s'")
    assert cluster.wait_for_catch_up(), "the replicas have not caught up"
    primary, replicas = read_placements(writer)[0]
    copying_follower, killed_follower = (name for name in replicas if name != primary)

    cluster.kill_nodes(copying_follower)
    cluster.wipe_node(copying_follower)
    cluster.start_node(copying_follower, copy_mib_per_second=1)
    time.sleep(4)
    cluster.kill_nodes(killed_follower)
    time.sleep(5)

    outcomes = dict.fromkeys(statements, "no answer")

    def run_statement(label):
        outcomes[label] = try_statement(*statements[label]) or "success"

    threads = [
        threading.Thread(target=run_statement, args=[label], daemon=True) for label in statements
    ]
    for thread in threads:
        thread.start()
        time.sleep(0.5)
    deadline = time.monotonic() + ANSWER_TIMEOUT_SECONDS
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    check_promise(
        "no answer" not in outcomes.values(),
        f"expected an answer to each statement within {ANSWER_TIMEOUT_SECONDS} s; got {outcomes}",
    )


VERDICT_TIMEOUT_SECONDS = 30
SHARD_COUNT = 3


@pytest.mark.exclusive
def test_empty_worker_appointed_primary(start_cluster):
    """P3, REP-19: after a restart of all workers, shards serve before an empty worker has copied
    them.
    """
    cluster = start_cluster(workers=3, shards=SHARD_COUNT, memory_mib=512)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, payload bytea)")
    connection.execute("SELECT create_distributed_table('documents', 'id')")
    load_random_rows(connection, "documents", 15000)
    row_ids = {}
    for row_id in range(50):
        query = f"SELECT get_shard_id_for_distribution_column('documents', {row_id})"
        row_ids[connection.execute(query).fetchone()[0]] = row_id
    statements = {}
    for shard_id, row_id in row_ids.items():
        with connection.transaction():
            connection.execute(f"UPDATE documents SET payload = '' WHERE id = {row_id}")
            transaction_id = connection.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
        statements[f"read of shard {shard_id}"] = f"SELECT id FROM documents WHERE id = {row_id}"
        statements[f"verdict on shard {shard_id}"] = f"SELECT pg_xact_status('{transaction_id}')"
    assert (
        len(row_ids) == SHARD_COUNT and cluster.wait_for_catch_up()
    ), "the cluster is not ready for the fault"

    workers = cluster.list_nodes("worker")
    cluster.kill_nodes(*workers)
    time.sleep(2)
    cluster.wipe_node("worker-1")
    for name in workers:
        cluster.start_node(name, copy_mib_per_second=1)
    time.sleep(3)
    connection.execute("SET statement_timeout = '4s'")

    def run_pending_statements():
        for label, statement in list(statements.items()):
            if try_statement(connection, statement) is None:
                del statements[label]
        return not statements

    poll_until(run_pending_statements, VERDICT_TIMEOUT_SECONDS)
    assert all(map(cluster.is_node_running, workers)), "a worker has exited"
    check_promise(
        not statements,
        f"expected every read and verdict within {VERDICT_TIMEOUT_SECONDS} s of the restart of"
        f" all workers; still failing: {sorted(statements)}",
    )

"""Commits whose id is as old as --decision-retention, beside a crash of their coordinator."""

import collections
import itertools
import os
import select
import signal
import time

from harness.placements import find_key
from harness.promises import check_promise
from harness.statements import fetch_value, receive_sqlstate, send_statement
from integration.commits.expiry_workload import (
    DECISION_BATCH_SIZE, RETENTION_SECONDS, TIME_LIMIT_SECONDS, TRANSFER_COUNT, TRANSFER_SCHEMA,
)

SYNC_DELAY_MS = 20
SHARD_COUNT = 8
COMMIT_INTERVAL_SECONDS = 0.004


def open_transfers(cluster, account_ids, transfer_ids):
    """Returns one connection per transfer, with a debit on the home shard and a credit on each
    other shard.
    """
    writers = [cluster.open_connection() for _ in transfer_ids]
    for writer, transfer_id in zip(writers, transfer_ids):
        credits = ", ".join(f"({account_id}, {transfer_id}, 100)" for account_id in account_ids[1:])
        writer.execute(
            f"BEGIN; INSERT INTO entries VALUES ({account_ids[0]}, {transfer_id},"
            f" {100 - 100 * SHARD_COUNT}); INSERT INTO entries VALUES {credits}"
        )
    return writers


def store_decision_batch(cluster, account_id):
    """Commits DECISION_BATCH_SIZE younger transactions on the shard of `account_id`."""
    connections = [cluster.open_connection() for _ in range(DECISION_BATCH_SIZE)]
    for connection in connections:
        send_statement(connection, f"INSERT INTO events VALUES ({account_id})")
    assert all(receive_sqlstate(connection, 10) == "00000" for connection in connections)
    return connections


def commit_until_refusal(writers):
    """Sends one COMMIT per interval, and returns at the first 40001, or when the last one has been
    sent.
    """
    unsent_writers = collections.deque(writers)
    writers_by_socket = {}
    send_time = time.monotonic()
    while unsent_writers:
        if time.monotonic() >= send_time:
            writer = unsent_writers.popleft()
            send_statement(writer, "COMMIT")
            writers_by_socket[writer.pgconn.socket] = writer
            send_time += COMMIT_INTERVAL_SECONDS
        for socket in select.select(
            writers_by_socket, [], [], max(0, send_time - time.monotonic())
        )[0]:
            if receive_sqlstate(writers_by_socket.pop(socket), 1) == "40001":
                return


def test_coordinator_crash_at_expiry_commits_part(start_cluster, disk_faults):
    """P1, TX-14: recovery commits all or none of a transaction's shards while younger decisions
    expire.
    """
    cluster = start_cluster(shards=SHARD_COUNT, threads=1, decision_retention=RETENTION_SECONDS)
    for name in cluster.list_nodes("worker"):
        cluster.set_sync_delay(name, SYNC_DELAY_MS)
    auditor = cluster.open_connection(1)
    auditor.execute(TRANSFER_SCHEMA)
    account_ids = [
        find_key(auditor, "entries", shard_id) for shard_id in reversed(range(SHARD_COUNT))
    ]
    deadline = time.monotonic() + TIME_LIMIT_SECONDS
    for first_id in itertools.count(step=TRANSFER_COUNT):
        coordinator_pid = cluster.get_pids()["coordinator-1"]
        writers = open_transfers(cluster, account_ids, range(first_id, first_id + TRANSFER_COUNT))
        other_connections = store_decision_batch(cluster, account_ids[0])
        time.sleep(RETENTION_SECONDS - 0.17)
        commit_until_refusal(writers)
        os.kill(coordinator_pid, signal.SIGKILL)
        for connection in writers + other_connections:
            connection.close()
        time.sleep(1)
        cluster.start_nodes()

        row_counts = dict(
            auditor.execute(
                "SELECT transfer_id, count(*) FROM entries GROUP BY 1 ORDER BY 1"
            ).fetchall()
        )
        partial_counts = {key: count for key, count in row_counts.items() if count != SHARD_COUNT}
        print(f"after {first_id + TRANSFER_COUNT} transfers, {len(row_counts)} have rows")
        if partial_counts or time.monotonic() > deadline:
            check_promise(
                not partial_counts,
                f"expected 0 or {SHARD_COUNT} rows of each transfer; got other row counts for"
                f" {partial_counts or 'none'}, and the sum of all amounts is"
                f" {fetch_value(auditor, 'SELECT sum(amount) FROM entries')}",
            )
            return

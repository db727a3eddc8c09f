"""Commits whose id is as old as --decision-retention, beside lookups of their status."""

import collections
import itertools
import time

from harness.promises import check_promise
from harness.statements import fetch_value, receive_sqlstate, send_statement
from integration.commits.expiry_workload import (
    DECISION_BATCH_SIZE, RETENTION_SECONDS, TIME_LIMIT_SECONDS, TRANSFER_COUNT, TRANSFER_SCHEMA,
)

LOOKUP_COUNT = 40


def find_account_ids(connection):
    """Returns two values of account_id whose shards have different primaries."""
    rows = connection.execute(
        "SELECT min(account_id) FROM generate_series(1, 100) AS account_id, tessera_shards"
        " WHERE shard_id = get_shard_id_for_distribution_column('entries', account_id)"
        " GROUP BY primary_worker ORDER BY 1"
    ).fetchall()
    return rows[0][0], rows[1][0]


def run_round(writers, monitors, account_ids, transfer_ids):
    """Commits one transfer per writer at about the age RETENTION_SECONDS. Returns the SQLSTATEs."""
    debit_account_id, credit_account_id = account_ids
    transaction_ids = []
    for writer, transfer_id in zip(writers, transfer_ids):
        writer.execute(
            f"BEGIN; INSERT INTO entries VALUES ({debit_account_id}, {transfer_id}, -100);"
            f" INSERT INTO entries VALUES ({credit_account_id}, {transfer_id}, 100)"
        )
        transaction_ids.append(fetch_value(writer, "SELECT txid_current()"))

    # Younger transactions complete a batch of decisions on the transfers' home shard.
    for _ in range(DECISION_BATCH_SIZE // len(monitors)):
        for monitor in monitors:
            send_statement(monitor, f"INSERT INTO events VALUES ({debit_account_id})")
        for monitor in monitors:
            assert receive_sqlstate(monitor) == "00000"

    time.sleep(RETENTION_SECONDS - 0.02)
    for writer, monitor, transaction_id in zip(writers, monitors, transaction_ids):
        send_statement(writer, "COMMIT")
        send_statement(
            monitor, f"SELECT txid_status({transaction_id}) FROM generate_series(1, {LOOKUP_COUNT})"
        )
        time.sleep(0.001)
    for monitor in monitors:
        receive_sqlstate(monitor)
    return [receive_sqlstate(writer) for writer in writers]


def test_decision_expiry_commits_part_of_transaction(start_cluster):
    """P1: a two-shard commit is atomic while txid_status polls it and younger decisions expire."""
    cluster = start_cluster(
        shards=4, threads=1, coordinators=1, decision_retention=RETENTION_SECONDS
    )
    auditor = cluster.open_connection()
    auditor.execute(TRANSFER_SCHEMA)
    account_ids = find_account_ids(auditor)
    writers = [cluster.open_connection() for _ in range(TRANSFER_COUNT)]
    monitors = [cluster.open_connection() for _ in range(TRANSFER_COUNT)]
    deadline = time.monotonic() + TIME_LIMIT_SECONDS
    for first_id in itertools.count(step=TRANSFER_COUNT):
        transfer_ids = range(first_id, first_id + TRANSFER_COUNT)
        sqlstates = run_round(writers, monitors, account_ids, transfer_ids)
        query = f"SELECT transfer_id FROM entries WHERE transfer_id >= {first_id}"
        row_counts = collections.Counter(row[0] for row in auditor.execute(query))
        print(f"transfers from {first_id}: {dict(collections.Counter(sqlstates))}")
        for transfer_id, sqlstate in zip(transfer_ids, sqlstates):
            allowed_counts = {"00000": [2], "08007": [0, 2]}.get(sqlstate, [0])
            check_promise(
                row_counts[transfer_id] in allowed_counts,
                f"expected {' or '.join(map(str, allowed_counts))} rows of transfer"
                f" {transfer_id} after COMMIT gave {sqlstate}; got {row_counts[transfer_id]}",
            )
        if time.monotonic() > deadline:
            return

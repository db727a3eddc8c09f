"""Moves beside open transactions that do not fit in a log entry."""

import pytest

from harness.concurrency import poll_until, start_thread
from harness.placements import read_replica_roles
from harness.promises import check_promise, known_bug

BATCH = "INSERT INTO events SELECT id, repeat('x', 100) FROM generate_series({}, {}) id"


def start_move_beside_large_transaction(start_cluster):
    cluster = start_cluster(shards=1, workers=4, coordinators=1, threads=1)
    writer, admin = cluster.open_connection(), cluster.open_connection()
    writer.execute("CREATE TABLE events (id int PRIMARY KEY, payload text)")
    writer.execute("BEGIN;" + BATCH.format(1, 50000))
    primary, followers = read_replica_roles(admin, 0)
    [target] = set(cluster.list_nodes("worker")) - {primary, *followers}
    return writer, start_thread(admin.execute, "SELECT tessera_move_shard(0, %s)", [target])


def test_move_ends_during_a_batch_and_keeps_its_rows(start_cluster):
    writer, move = start_move_beside_large_transaction(start_cluster)
    row_count = 50000
    while not poll_until(move.done, 0.1):
        assert row_count < 110000, "the move has not ended within 600 statements"
        writer.execute(BATCH.format(row_count + 1, row_count + 100))
        row_count += 100
    move.result()
    writer.execute("UPDATE events SET payload = '' WHERE id = 7; COMMIT")
    assert writer.execute("SELECT count(*), sum(length(payload)) FROM events").fetchone() == (
        row_count, 100 * (row_count - 1))


@known_bug
@pytest.mark.exclusive
def test_idle_large_transaction_blocks_move(start_cluster):
    writer, move = start_move_beside_large_transaction(start_cluster)
    has_moved = poll_until(move.done, 10)
    writer.execute("COMMIT")
    move.result()
    check_promise(has_moved, "expected the move to end within 10 s")

"""Status lookups do not grow the state of a shard permanently."""

import signal
import time

import pytest

from harness.concurrency import poll_until
from harness.promises import check_promise, known_bug
from harness.statements import fetch_value

SHARD_ID_BIT_COUNT = 13


@pytest.mark.exclusive
def test_fences_of_invented_ids_never_expire(start_cluster):
    """MEM-1: the fence of an id that no transaction had expires, so its status becomes NULL."""
    cluster = start_cluster(shards=1, coordinators=1, decision_retention=1)
    with cluster.open_connection() as connection:
        unused_id = fetch_value(connection, "SELECT txid_current()") + (1000 << SHARD_ID_BIT_COUNT)
    # The next process of the coordinator takes a new id block.
    cluster.kill_nodes("coordinator-1")
    cluster.start_nodes()
    query = f"SELECT txid_status({unused_id})"
    with cluster.open_connection() as connection:
        assert fetch_value(connection, query) in ("aborted", None)
        check_promise(
            poll_until(lambda: fetch_value(connection, query) is None, timeout_seconds=4),
            "expected NULL after four retention periods; the fence remains",
        )


@pytest.mark.parametrize("owner_index", [
    0, pytest.param(1, marks=[known_bug, pytest.mark.exclusive])], ids=["live_owner", "dead_owner"])
def test_dead_coordinator_keeps_fences(start_cluster, owner_index):
    """MEM-1: the fence of a transaction that has rolled back expires beside a dead coordinator."""
    cluster = start_cluster(shards=1, coordinators=2, decision_retention=1)
    with cluster.open_connection(owner_index) as connection:
        connection.execute("BEGIN")
        query = f"SELECT txid_status({fetch_value(connection, 'SELECT txid_current()')})"
        connection.execute("ROLLBACK")
    cluster.kill_nodes("coordinator-2")
    with cluster.open_connection() as connection:
        assert fetch_value(connection, query) in ("aborted", None)
        check_promise(
            poll_until(lambda: fetch_value(connection, query) is None, timeout_seconds=30),
            "expected NULL after 30 retention periods; the fence remains",
        )


def test_fence_of_future_id_expires_no_live_ids(start_cluster):
    """TX-3: a lookup that a paused coordinator could not refuse does not expire its later ids."""
    cluster = start_cluster(shards=1, coordinators=2, decision_retention=1)
    writer, observer = cluster.open_session(1), cluster.open_session(0)
    future_id = writer.fetch_value("SELECT txid_current()") + (1000 << SHARD_ID_BIT_COUNT)
    cluster.pause_nodes("coordinator-2")
    assert observer.fetch_value(f"SELECT txid_status({future_id})") == "aborted"
    time.sleep(3)
    cluster.signal_nodes(signal.SIGCONT, "coordinator-2")
    time.sleep(3)
    writer.run_query("CREATE TABLE items AS SELECT 1 AS id")

"""Status lookups do not grow the state of a shard permanently."""

from reproductions.harness.promises import check_promise, known_bug
from reproductions.harness.statements import fetch_value
from regression.sql_client import wait_until

SHARD_ID_BIT_COUNT = 13


@known_bug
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
            wait_until(lambda: fetch_value(connection, query) is None, timeout_seconds=4),
            "expected NULL after four retention periods; the fence remains",
        )

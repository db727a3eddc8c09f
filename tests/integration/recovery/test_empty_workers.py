"""A majority of a shard's workers return without their data."""

from collections import Counter

import pytest

from harness.placements import find_keys
from harness.promises import check_promise
from harness.session import retry_query

TRANSACTION_COUNT = 20


@pytest.mark.namespaces
def test_two_empty_workers_lose_commits(start_partitioned_cluster):
    """P1, P3, TX-3: shards that have lost two disks refuse or have all rows, and report no commit
    as `aborted`.
    """
    cluster = start_partitioned_cluster(workers=3, shards=4)
    session = cluster.open_session()
    session.run_query(
        "CREATE TABLE orders (id bigint PRIMARY KEY, amount int);"
        "SELECT create_distributed_table('orders', 'id')"
    )
    key_pairs = list(
        zip(
            *(
                find_keys(session.connection, "orders", shard_id, TRANSACTION_COUNT)
                for shard_id in (0, 1)
            )
        )
    )
    assert cluster.wait_for_catch_up(20), "the replicas did not catch up"
    cluster.kill_nodes("worker-3")
    assert retry_query(session, "SELECT count(*) FROM orders", 20).rows, "no failover"
    transaction_ids = []
    for first_key, second_key in key_pairs:
        session.run_query(f"BEGIN; INSERT INTO orders VALUES ({first_key}, 1), ({second_key}, -1)")
        transaction_ids.append(session.fetch_value("SELECT txid_current()"))
        session.run_query("COMMIT")
    print(f"{len(transaction_ids)} commits acknowledged without worker-3")

    # A login can fail while the shards refuse.
    session = cluster.open_session(1)
    cluster.kill_nodes("worker-1", "worker-2")
    empty_names = ["worker-1", "worker-2"]
    for name in empty_names:
        (cluster.directory / name).rename(cluster.directory / f"{name}.original")
    cluster.restart_nodes(*cluster.list_nodes("worker"))
    print(f"`admin wait` succeeded: {cluster.wait_for_catch_up(20)}")
    count = retry_query(session, "SELECT count(*) FROM orders", 10)
    statuses = Counter()
    for transaction_id in transaction_ids[: TRANSACTION_COUNT if count.rows else 1]:
        result = session.try_query(f"SELECT pg_xact_status('{transaction_id}')")
        statuses[result.sqlstate or result.rows[0][0]] += 1
    is_complete = count.rows == [(2 * TRANSACTION_COUNT,)]
    is_refused = count.sqlstate == "40001"
    check_promise(
        (is_complete or is_refused) and "aborted" not in statuses,
        f"expected {2 * TRANSACTION_COUNT} rows or 40001, and no status `aborted`; "
        f"got {count}, and the statuses {dict(statuses)}",
    )

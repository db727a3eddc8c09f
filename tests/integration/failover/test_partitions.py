"""A shard with a healthy majority serves during a partition."""

import time

import pytest

from harness.concurrency import start_thread
from harness.placements import find_keys, read_replica_roles
from harness.promises import check_promise
from harness.session import retry_query


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_lost_controllers_stall_cutover(start_partitioned_cluster):
    """REP-6, P4: a shard accepts writes if the controllers are cut off during its cutover."""
    timeout_seconds = 15
    cluster = start_partitioned_cluster(workers=3, shards=4)
    session, mover = cluster.open_session(), cluster.open_session()
    session.run_query(
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance int);"
        "SELECT create_distributed_table('accounts', 'id')"
    )
    [key] = find_keys(session.connection, "accounts", 1, 1)
    session.run_query(f"INSERT INTO accounts VALUES ({key}, 0)")
    target = read_replica_roles(session.connection, 1)[1][0]
    assert cluster.wait_for_catch_up(20), "the replicas did not catch up"
    time.sleep(4)

    cluster.block_links(cluster.list_nodes("controller"), [target])
    start_thread(mover.try_query, f"SELECT tessera_move_shard(1, '{target}')")
    time.sleep(0.4)
    cluster.block_links(
        cluster.list_nodes("controller"),
        cluster.list_nodes("worker") + cluster.list_nodes("coordinator"),
    )
    update = f"UPDATE accounts SET balance = 1 WHERE id = {key}"
    result = retry_query(session, update, timeout_seconds)
    cluster.heal_network()
    print(f"after the partition has healed: {retry_query(session, update, 30)}")
    check_promise(
        result.sqlstate is None,
        f"expected a successful UPDATE within {timeout_seconds} s; got {result}",
    )


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_one_coordinator_loses_worker(start_partitioned_cluster):
    """REP-4: a coordinator that alone cannot reach a primary writes to its shard within 20 s."""
    timeout_seconds = 20
    cluster = start_partitioned_cluster(workers=4, shards=8)
    session = cluster.open_session()
    session.run_query(
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance int);"
        "SELECT create_distributed_table('accounts', 'id')"
    )
    [key] = find_keys(session.connection, "accounts", 1, 1)
    session.run_query(f"INSERT INTO accounts VALUES ({key}, 0)")
    cluster.open_session(1).run_query("SELECT count(*) FROM accounts")
    primary, _ = read_replica_roles(session.connection, 1)
    cluster.block_links(["coordinator-1"], [primary])
    result = retry_query(
        session, f"UPDATE accounts SET balance = 1 WHERE id = {key}", timeout_seconds
    )
    check_promise(
        result.sqlstate is None,
        f"expected a successful UPDATE within {timeout_seconds} s; got {result}",
    )


@pytest.mark.namespaces
def test_admin_wait_fails_beside_broken_link(start_partitioned_cluster):
    """CLI-10: `admin wait` succeeds although one of two coordinators cannot reach a worker."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    primary, _ = read_replica_roles(session.connection, 0)
    cluster.block_links(["coordinator-1"], [primary])
    assert retry_query(session, "TABLE items", 60).sqlstate is None, "no failover"
    waiter = start_thread(cluster.wait_for_catch_up, 20)
    # An idle coordinator stops reporting the worker.
    while not waiter.done():
        session.try_query("TABLE items; SELECT pg_sleep(0.05)")
    check_promise(waiter.result(), "`admin wait` failed")

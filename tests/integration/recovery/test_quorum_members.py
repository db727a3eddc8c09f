"""The controller replaces the members of the timestamp quorum, and statements need a majority."""

import signal

import pytest

from harness.concurrency import wait_until
from harness.session import retry_query
from integration.recovery.test_lost_majorities import abandon_worker

WORKERS = [f"worker-{number}" for number in range(1, 6)]
DEPOSIT = "UPDATE accounts SET balance = balance + 1 RETURNING balance"
BALANCE_QUERY = "SELECT balance FROM accounts"


def list_members(cluster):
    query = "SELECT name FROM tessera_nodes WHERE is_quorum_member ORDER BY name"
    return cluster.run_script(query).split()


def read_controller_metric(cluster, metric_name):
    return max(cluster.read_metric(name, metric_name) for name in cluster.list_nodes("controller"))


def test_members_are_replaced_without_an_operator(start_cluster):
    """A coordinator replaces a failed worker until it returns, and a full restart is recovered."""
    cluster = start_cluster(workers=5, threads=1, shards=4)
    wait_until(lambda: list_members(cluster) == WORKERS)
    cluster.kill_nodes("worker-1")
    wait_until(lambda: list_members(cluster)[1:] == WORKERS[1:]
               and list_members(cluster)[0].startswith("coordinator"))
    cluster.restart_nodes("worker-1")
    wait_until(lambda: list_members(cluster) == WORKERS)
    wait_until(lambda: read_controller_metric(cluster, "tessera_quorum_generation") >= 3)

    generation = read_controller_metric(cluster, "tessera_quorum_generation")
    cluster.kill_nodes()
    cluster.run_command("start")
    wait_until(lambda: read_controller_metric(cluster, "tessera_quorum_generation") > generation)
    wait_until(lambda: read_controller_metric(cluster, "tessera_live_quorum_members") == 5)


def describe_wait(cluster):
    return cluster.run_admin("wait", "--timeout", 1, check=False).stderr


def start_cluster_with_account(start_partitioned_cluster):
    """Returns a cluster with one shard, a session, and three members that the shard can lose."""
    cluster = start_partitioned_cluster(workers=5, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (0)")
    members_query = "SELECT name FROM tessera_nodes WHERE is_quorum_member ORDER BY name"
    wait_until(lambda: [name for (name,) in session.run_query(members_query)] == WORKERS)
    assert cluster.wait_for_catch_up()
    [(primary, replicas)] = session.run_query(
        "SELECT primary_worker, replica_workers::text[] FROM tessera_shards")
    follower = next(name for name in replicas if name != primary)
    assert session.fetch_value(DEPOSIT) == 1
    return cluster, session, [follower, *(name for name in WORKERS if name not in replicas)]


@pytest.mark.namespaces
def test_two_members_stop_nothing_without_controllers(start_partitioned_cluster):
    cluster, session, members = start_cluster_with_account(start_partitioned_cluster)
    cluster.kill_nodes(*cluster.list_nodes("controller"))
    cluster.kill_nodes(members[0])
    cluster.block_links([members[1]], ["coordinator-1", "coordinator-2"])
    reader = cluster.open_session(1)
    for balance in range(2, 50):
        assert session.fetch_value(DEPOSIT) == balance
        assert reader.fetch_value(BALANCE_QUERY) == balance


@pytest.mark.namespaces
def test_coordinator_without_a_majority_of_members_refuses(start_partitioned_cluster):
    """P6: a coordinator that reaches the shard, but only two members, reads and commits nothing."""
    cluster, session, members = start_cluster_with_account(start_partitioned_cluster)
    cluster.kill_nodes(*cluster.list_nodes("controller"))
    cluster.block_links(["coordinator-1"], members)
    assert session.try_query(BALANCE_QUERY).sqlstate == "40001"
    assert session.try_query(DEPOSIT).sqlstate == "40001"
    assert cluster.open_session(1).fetch_value(DEPOSIT) == 2
    cluster.heal_network()
    assert retry_query(session, BALANCE_QUERY, 60).rows == [(2,)]


@pytest.mark.namespaces
@pytest.mark.parametrize("remedy", ["restart", "empty_disk", "abandon"])
def test_lost_majority_refuses_until_its_members_have_ended(start_partitioned_cluster, remedy):
    """P6: no timeout replaces three silent members."""
    cluster, session, members = start_cluster_with_account(start_partitioned_cluster)
    # Otherwise a controller could replace the first member before the last one is killed.
    cluster.pause_nodes(*cluster.list_nodes("controller"))
    cluster.kill_nodes(*members)
    cluster.signal_nodes(signal.SIGCONT, *cluster.list_nodes("controller"))
    wait_until(lambda: members[0] in describe_wait(cluster).partition("timestamp quorum")[2])
    assert session.try_query(DEPOSIT).sqlstate == "40001"
    if remedy == "abandon":
        abandon_worker(cluster, members[0])
    else:
        if remedy == "empty_disk":
            cluster.wipe_node(members[0])
        cluster.restart_nodes(members[0])
    assert retry_query(session, BALANCE_QUERY, 60).rows == [(1,)]


@pytest.mark.parametrize("worker_count", [1, 2, 3])
def test_small_cluster_returns_from_a_stop_and_a_crash(start_cluster, worker_count):
    cluster = start_cluster(workers=worker_count, replicas=worker_count, threads=1, shards=4)
    cluster.run_script("CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (0)")
    for balance, signal_number in enumerate([signal.SIGTERM, signal.SIGKILL], 1):
        cluster.kill_nodes(signal_number=signal_number)
        cluster.run_command("start")
        assert cluster.run_script(DEPOSIT).split()[0] == str(balance)

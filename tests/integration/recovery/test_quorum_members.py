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
    """Returns a cluster whose only shard has one replica, a session, and the other four members."""
    cluster = start_partitioned_cluster(workers=5, shards=1, replicas=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (0)")
    members_query = "SELECT name FROM tessera_nodes WHERE is_quorum_member ORDER BY name"
    wait_until(lambda: [name for (name,) in session.run_query(members_query)] == WORKERS)
    primary = session.fetch_value("SELECT primary_worker FROM tessera_shards")
    assert session.fetch_value(DEPOSIT) == 1
    return cluster, session, [name for name in WORKERS if name != primary]


@pytest.mark.namespaces
def test_two_lost_members_stop_nothing_without_controllers(start_partitioned_cluster):
    cluster, session, others = start_cluster_with_account(start_partitioned_cluster)
    cluster.kill_nodes(*cluster.list_nodes("controller"))
    cluster.kill_nodes(others[0])
    cluster.block_links([others[1]], ["coordinator-1", "coordinator-2"])
    reader = cluster.open_session(1)
    for balance in range(2, 50):
        assert session.fetch_value(DEPOSIT) == balance
        assert reader.fetch_value(BALANCE_QUERY) == balance


@pytest.mark.namespaces
def test_coordinator_without_a_majority_of_members_refuses(start_partitioned_cluster):
    """P6: a coordinator that reaches the shard, but only two members, reads and commits nothing."""
    cluster, session, others = start_cluster_with_account(start_partitioned_cluster)
    cluster.block_links(["coordinator-1"], others[:3])
    assert session.try_query(BALANCE_QUERY).sqlstate == "40001"
    assert session.try_query(DEPOSIT).sqlstate == "40001"
    assert cluster.open_session(1).fetch_value(DEPOSIT) == 2
    cluster.heal_network()
    assert retry_query(session, BALANCE_QUERY, 60).rows == [(2,)]


@pytest.mark.namespaces
@pytest.mark.parametrize("remedy", ["restart", "empty_disk", "abandon"])
def test_lost_majority_refuses_until_its_members_have_ended(start_partitioned_cluster, remedy):
    """P6: no timeout replaces three silent members."""
    cluster, session, others = start_cluster_with_account(start_partitioned_cluster)
    lost_members = others[:3]
    # Otherwise a controller could replace the first member before the last one is killed.
    cluster.kill_nodes(*cluster.list_nodes("controller"))
    cluster.kill_nodes(*lost_members)
    cluster.restart_nodes(*cluster.list_nodes("controller"))
    wait_until(lambda: lost_members[0] in describe_wait(cluster).partition("timestamp quorum")[2])
    assert session.try_query(DEPOSIT).sqlstate == "40001"
    if remedy == "abandon":
        abandon_worker(cluster, lost_members[0])
    else:
        if remedy == "empty_disk":
            cluster.wipe_node(lost_members[0])
        cluster.restart_nodes(lost_members[0])
    assert retry_query(session, BALANCE_QUERY, 60).rows == [(1,)]


@pytest.mark.parametrize("worker_count", [1, 2, 3])
def test_small_cluster_returns_from_a_stop_and_a_crash(start_cluster, worker_count):
    cluster = start_cluster(workers=worker_count, replicas=worker_count, threads=1, shards=4)
    cluster.run_script("CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (0)")
    for balance, signal_number in enumerate([signal.SIGTERM, signal.SIGKILL], 1):
        cluster.kill_nodes(signal_number=signal_number)
        cluster.run_command("start")
        assert cluster.run_script(DEPOSIT).split()[0] == str(balance)

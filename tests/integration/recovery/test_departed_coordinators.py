"""A hung coordinator is replaced or removed, and resumes with statements in its sockets."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import poll_until
from harness.session import retry_query
from integration.recovery.test_outdated_node_records import (
    RESTORE_SECONDS, remove_node, run_admin_until_accepted, start_successor,
)

MIGRATION = "LOCK TABLE pending; INSERT INTO settled TABLE pending; DELETE FROM pending"

pytestmark = pytest.mark.namespaces


@pytest.mark.parametrize("departure", ["replacement", "removal"])
def test_resumed_coordinator_runs_no_statement(start_partitioned_cluster, departure):
    """P1, LOCK-12, DDL-10: its sessions have lost their table locks and temporary tables."""
    cluster = start_partitioned_cluster(workers=3, shards=1, coordinators=3)
    remove_node(cluster, "coordinator-3")
    migration, reader, writer = map(cluster.open_session, (0, 1, 1))
    migration.run_query("CREATE TABLE pending AS SELECT 1 AS id; CREATE TABLE settled (id int)")
    writer.run_query("CREATE TABLE staging AS SELECT 1 AS id")
    writer.run_query("CREATE TEMPORARY TABLE staging (id int)")
    reader.run_query("TABLE settled")
    reader.run_query("BEGIN; TABLE pending")
    cluster.block_links(["coordinator-2"], cluster.list_nodes("controller"))
    cluster.pause_nodes("coordinator-2")
    if departure == "replacement":
        start_successor(cluster, "coordinator-3", "coordinator-2")
    else:
        run_admin_until_accepted(cluster, "remove", "coordinator-2")
    migration.run_query(
        "BEGIN; LOCK TABLE pending; INSERT INTO settled TABLE pending; DELETE FROM pending; COMMIT"
    )
    count_query = "SELECT count(*) FROM pg_class WHERE relname = 'staging'"
    assert poll_until(lambda: migration.try_query(count_query).rows == [(1,)], 30)
    # Only the primary can tell the process of its departure, which delays its exit.
    ((primary,),) = migration.try_query("SELECT primary_worker FROM tessera_shards").rows
    followers = [name for name in cluster.list_nodes("worker") if name != primary]
    cluster.block_links(["coordinator-2"], followers)
    with ThreadPoolExecutor() as pool:
        read = pool.submit(reader.try_query, "TABLE settled")
        deletion = pool.submit(writer.try_query, "DELETE FROM staging")
        time.sleep(0.5)
        cluster.signal_nodes(signal.SIGCONT, "coordinator-2")
    assert not read.result().rows
    assert deletion.result().sqlstate is not None
    assert migration.try_query("TABLE staging").rows == [(1,)]


def test_replaced_coordinator_exits_after_successor_fails(start_partitioned_cluster):
    """LOCK-12: a replaced process does not register again with its open transactions."""
    cluster = start_partitioned_cluster(workers=3, shards=1, coordinators=3)
    remove_node(cluster, "coordinator-3")
    migration, reader = map(cluster.open_session, (0, 1))
    migration.run_query("CREATE TABLE pending AS SELECT 1 AS id; CREATE TABLE settled (id int)")
    reader.run_query("BEGIN; TABLE pending")
    cluster.block_links(["coordinator-2"], cluster.list_nodes("controller"))
    cluster.pause_nodes("coordinator-2")
    start_successor(cluster, "coordinator-3", "coordinator-2")
    assert retry_query(migration, MIGRATION, 30).sqlstate is None
    # This discards the exit request that the old process has not received.
    cluster.kill_nodes("coordinator-3", *cluster.list_nodes("controller"))
    cluster.restart_nodes(*cluster.list_nodes("controller"))
    assert cluster.wait_for_catch_up()
    cluster.heal_network()
    cluster.signal_nodes(signal.SIGCONT, "coordinator-2")
    assert not reader.try_query("TABLE settled").rows
    assert poll_until(lambda: "coordinator-2" in cluster.list_exited_nodes(), 30)


def pause_reader(cluster):
    """Returns a session on coordinator-1, and one with a table lock on the paused coordinator-2."""
    migration, reader = map(cluster.open_session, (0, 1))
    migration.run_query("CREATE TABLE pending AS SELECT 1 AS id; CREATE TABLE settled (id int)")
    reader.run_query("TABLE settled")
    reader.run_query("BEGIN; TABLE pending")
    cluster.block_links(["coordinator-2"], cluster.list_nodes("controller"))
    cluster.pause_nodes("coordinator-2")
    return migration, reader


def check_resumed_reader(cluster, reader):
    with ThreadPoolExecutor() as pool:
        read = pool.submit(reader.try_query, "TABLE settled")
        time.sleep(0.05)
        cluster.signal_nodes(signal.SIGCONT, "coordinator-2")
    assert not read.result().rows, "the reader saw the row twice"


def test_successor_with_same_address_ignores_lease(start_partitioned_cluster):
    """LOCK-12, CLI-6: an address on another machine does not prove that its process has exited."""
    cluster = start_partitioned_cluster(workers=3, shards=1, coordinators=3)
    remove_node(cluster, "coordinator-3")
    migration, reader = pause_reader(cluster)
    address = cluster.addresses["coordinator-2"]
    cluster.namespaces["coordinator-3"].run_ip_commands([f"address add {address}/32 dev lo"])
    cluster.router.run_ip_commands([
        f"route add {address} via {cluster.addresses['coordinator-3']} table 7",
        f"rule add from {cluster.addresses['coordinator-1']} table 7",
    ])
    command = [
        word for word in cluster.build_node_command("coordinator-2") if "--data-dir" not in word
    ]
    cluster.build_node_command = lambda name: command
    # The workers keep confirming the old process.
    cluster.block_links(cluster.list_nodes("worker"), cluster.list_nodes("controller"))
    start_successor(cluster, "coordinator-3", "coordinator-2")
    retry_query(migration, MIGRATION, 8)
    check_resumed_reader(cluster, reader)


def test_former_replicas_renew_lease(start_partitioned_cluster):
    """LOCK-12: workers that are unaware of having lost a shard confirm no removed coordinator."""
    cluster = start_partitioned_cluster(workers=5, shards=1)
    migration, reader = pause_reader(cluster)
    for name in ("worker-2", "worker-3"):
        cluster.block_links(
            [name], [peer for peer in cluster.list_nodes() if peer not in (name, "coordinator-2")]
        )
        query = f"SELECT is_alive FROM tessera_nodes WHERE name = '{name}'"
        assert poll_until(lambda: migration.try_query(query).rows == [(False,)], 30)
        run_admin_until_accepted(cluster, "remove", name)
    run_admin_until_accepted(cluster, "remove", "coordinator-2")
    assert retry_query(migration, MIGRATION, 30).sqlstate is None
    check_resumed_reader(cluster, reader)


@pytest.mark.parametrize("has_backup", [True, False])
def test_restored_etcd_readmits_removed_coordinator(start_partitioned_cluster, has_backup):
    """LOCK-12, REP-7: the removal of a coordinator outlasts a restore or a loss of etcd."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    cluster.save_etcd_snapshot()
    migration, reader = pause_reader(cluster)
    run_admin_until_accepted(cluster, "remove", "coordinator-2")
    assert retry_query(migration, MIGRATION, 30).sqlstate is None
    restarted_nodes = ["etcd-1", *cluster.list_nodes("controller")]
    cluster.kill_nodes(*restarted_nodes)
    time.sleep(RESTORE_SECONDS)
    if has_backup:
        cluster.restore_etcd_snapshot()
    else:
        cluster.wipe_node("etcd-1")
    cluster.restart_nodes(*restarted_nodes)
    assert cluster.wait_for_catch_up()
    cluster.heal_network()
    # A worker's map that lacks the process would end it before the controller responds.
    cluster.block_links(["coordinator-2"], cluster.list_nodes("worker"))
    cluster.signal_nodes(signal.SIGCONT, "coordinator-2")
    has_exited = poll_until(lambda: "coordinator-2" in cluster.list_exited_nodes(), 10)
    cluster.heal_network()
    assert not reader.try_query("TABLE settled").rows, "the reader saw the row twice"
    assert has_exited

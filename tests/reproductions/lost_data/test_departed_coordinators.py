"""A hung coordinator is replaced or removed, and resumes with statements in its sockets."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from reproductions.lost_data.test_outdated_node_records import (
    remove_node, run_admin_until_accepted, start_successor,
)
from sql_client import retry_query, wait_until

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
    assert wait_until(lambda: migration.try_query(count_query).rows == [(1,)], 30)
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
    move = "LOCK TABLE pending; INSERT INTO settled TABLE pending; DELETE FROM pending"
    assert retry_query(migration, move, 30).sqlstate is None
    # This discards the exit request that the old process has not received.
    cluster.kill_nodes("coordinator-3", *cluster.list_nodes("controller"))
    cluster.restart_nodes(*cluster.list_nodes("controller"))
    assert cluster.wait_for_catch_up()
    cluster.heal_network()
    cluster.signal_nodes(signal.SIGCONT, "coordinator-2")
    assert not reader.try_query("TABLE settled").rows
    assert wait_until(lambda: "coordinator-2" in cluster.list_exited_nodes(), 30)

"""The metadata store has an outdated record of a node, or none of a running coordinator."""

import signal
import time

import pytest

from harness.concurrency import poll_until
from harness.promises import check_equal, check_promise
from harness.session import retry_query

ROW_COUNT = 20
INSERTION = f"INSERT INTO items SELECT generate_series(1, {ROW_COUNT})"
# A restore must outlast the leading controller's lease of 2 s.
RESTORE_SECONDS = 2.5

pytestmark = pytest.mark.namespaces


def run_admin_until_accepted(cluster, *arguments):
    assert poll_until(lambda: cluster.run_admin(*arguments, check=False).returncode == 0, 30)


def remove_node(cluster, name):
    cluster.kill_nodes(name)
    run_admin_until_accepted(cluster, "remove", name)
    cluster.wipe_node(name)


def start_successor(cluster, removed_name, replaced_name):
    """Starts a process named `replaced_name` with the address and directory of `removed_name`."""
    build_command = cluster.build_node_command
    cluster.build_node_command = lambda name: [
        f"--name={replaced_name}" if word == f"--name={removed_name}" else word
        for word in build_command(name)
    ]
    cluster.start_node(removed_name)
    log_path = cluster.directory / "logs" / f"{removed_name}.log"
    assert poll_until(lambda: f"registered {replaced_name}" in log_path.read_text(), 30)


def wait_for_takeover(cluster):
    """Waits until a controller has noticed the restore, and for the time that a takeover takes."""
    paths = list((cluster.directory / "logs").glob("controller-*.log"))
    assert poll_until(lambda: any("metadata is outdated" in path.read_text() for path in paths), 60)
    time.sleep(6)


def count_rows(cluster):
    result = retry_query(cluster.open_session(), "SELECT count(*) FROM items", 30)
    assert result.sqlstate is None, result
    return result.rows[0][0]


def test_restored_etcd_repeats_abandonment(start_partitioned_cluster):
    """P1, REP-7: a backup of etcd from during an abandonment does not abandon rebuilt workers."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    lost_workers = ["worker-1", "worker-2"]
    cluster.kill_nodes(*lost_workers)
    for name in lost_workers:
        cluster.wipe_node(name)
        run_admin_until_accepted(cluster, "abandon", name, "--accept-data-loss")
    cluster.save_etcd_snapshot()
    cluster.restart_nodes(*lost_workers)
    assert cluster.wait_for_catch_up()
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    session.run_query("SELECT tessera_move_shard(0, 'worker-1')")

    cluster.kill_nodes("etcd-1")
    cluster.block_links(["worker-3"], lost_workers)
    session.run_query(INSERTION)
    time.sleep(RESTORE_SECONDS)
    cluster.restore_etcd_snapshot()
    cluster.restart_nodes("etcd-1")
    wait_for_takeover(cluster)
    cluster.heal_network()
    assert cluster.wait_for_catch_up()
    check_equal(count_rows(cluster), ROW_COUNT)


def test_replaced_worker_votes_after_etcd_restore(start_partitioned_cluster):
    """P1, REP-7, CLI-6: a replaced process and a lagging replica are no majority."""
    cluster = start_partitioned_cluster(workers=4, shards=1)
    remove_node(cluster, "worker-4")
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    session.run_query("SELECT tessera_move_shard(0, 'worker-2')")
    assert cluster.wait_for_catch_up()
    cluster.save_etcd_snapshot()
    cluster.pause_nodes("worker-3")
    start_successor(cluster, "worker-4", "worker-3")
    assert cluster.wait_for_catch_up()
    cluster.pause_nodes("worker-1")
    # After 3 s its connections are closed, so the INSERT does not reach its socket buffers.
    time.sleep(5)
    session.run_query(INSERTION)

    cluster.kill_nodes("etcd-1", "worker-2", "worker-4")
    time.sleep(RESTORE_SECONDS)
    cluster.restore_etcd_snapshot()
    cluster.restart_nodes("etcd-1")
    cluster.signal_nodes(signal.SIGCONT, "worker-1", "worker-3")
    wait_for_takeover(cluster)
    cluster.restart_nodes("worker-2", "worker-4")
    assert cluster.wait_for_catch_up()
    check_equal(count_rows(cluster), ROW_COUNT)


@pytest.mark.parametrize(
    ("fault", "requires_availability"),
    [
        # The resumed workers find seals in their socket buffers, for a generation of the timestamp
        # quorum whose workers are down.
        pytest.param("pause", False, id="pause_durability_only"),
        pytest.param("partition", True, id="partition"),
    ],
)
def test_replaced_worker_and_uninformed_replica_lose_commits(
    start_partitioned_cluster, fault, requires_availability
):
    """P1, REP-7: a restore loses no commit, although no running node knows of a successor."""
    cluster = start_partitioned_cluster(workers=4, shards=1)
    remove_node(cluster, "worker-4")
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    session.run_query("SELECT tessera_move_shard(0, 'worker-2')")
    assert cluster.wait_for_catch_up()
    cluster.save_etcd_snapshot()
    lost_workers = ["worker-1", "worker-3"]
    if fault == "pause":
        cluster.pause_nodes(*lost_workers)
    else:
        cluster.block_links(lost_workers, sorted(set(cluster.list_nodes()) - set(lost_workers)))
    controllers = cluster.list_nodes("controller")
    # After 3 s, no map or entry is sent to the socket buffers of the paused workers.
    time.sleep(4)
    start_successor(cluster, "worker-4", "worker-3")
    is_acknowledged = retry_query(session, INSERTION, 3).sqlstate is None

    restarted_nodes = ["etcd-1", *controllers, *cluster.list_nodes("coordinator")]
    cluster.kill_nodes("worker-2", "worker-4", *restarted_nodes)
    cluster.restore_etcd_snapshot()
    cluster.signal_nodes(signal.SIGCONT, *lost_workers)
    cluster.heal_network()
    cluster.restart_nodes(*restarted_nodes)
    expected_count = ROW_COUNT if is_acknowledged else 0
    if requires_availability:
        result = retry_query(cluster.open_session(), "SELECT count(*) FROM items", 30)
        check_equal((result.sqlstate, result.rows), (None, [(expected_count,)]))
    # The resumed workers cannot tell this from their abandonment, and can refuse.
    result = retry_query(cluster.open_session(), "SELECT count(*) FROM items", 3)
    check_promise(result.rows == [(expected_count,)] or result.sqlstate == "40001", str(result))
    cluster.restart_nodes("worker-2", "worker-4")
    # The outcome of an unacknowledged INSERT is unknown.
    check_promise(count_rows(cluster) in (expected_count, ROW_COUNT), "rows are missing")


def test_etcd_loss_drops_live_temporary_tables(start_partitioned_cluster):
    """P1, REP-7, DDL-10: a session keeps its temporary table, or fails."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    session = cluster.open_session(1)
    session.run_query(f"CREATE TABLE items (id int); {INSERTION}")
    session.run_query("CREATE TEMPORARY TABLE items (id int)")
    cluster.block_links(["coordinator-2"], cluster.list_nodes("controller"))
    cluster.kill_nodes("etcd-1")
    time.sleep(RESTORE_SECONDS)
    cluster.wipe_node("etcd-1")
    cluster.restart_nodes("etcd-1")
    assert cluster.wait_for_catch_up()
    time.sleep(3)
    cluster.heal_network()
    session.try_query("DELETE FROM items")
    check_equal(count_rows(cluster), ROW_COUNT)


def test_replaced_coordinator_ignores_table_locks(start_partitioned_cluster):
    """LOCK-8, LOCK-12, CLI-6: a reader on a replaced coordinator keeps its lock, or fails."""
    cluster = start_partitioned_cluster(workers=3, shards=1, coordinators=3)
    remove_node(cluster, "coordinator-3")
    migration, reader = cluster.open_session(0), cluster.open_session(1)
    migration.run_query("CREATE TABLE pending AS SELECT 1 AS id; CREATE TABLE settled (id int)")
    cluster.block_links(["coordinator-2"], cluster.list_nodes("controller"))
    reader.run_query("BEGIN")
    assert reader.try_query("TABLE pending").rows == [(1,)]
    start_successor(cluster, "coordinator-3", "coordinator-2")
    assert cluster.wait_for_catch_up()
    migration.try_query(
        "SET lock_timeout = '3s'; BEGIN; LOCK TABLE pending, settled;"
        " INSERT INTO settled TABLE pending; TRUNCATE pending; COMMIT"
    )
    check_promise(not reader.try_query("TABLE settled").rows, "the reader saw the row twice")


def test_default_listen_address_disables_table_locks(start_partitioned_cluster):
    """LOCK-12: coordinators with equal loopback addresses exit, or see each other's readers."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    cluster.open_session().run_query("CREATE TABLE items (id int)")
    coordinators = cluster.list_nodes("coordinator")
    cluster.kill_nodes(*coordinators)
    build_command = cluster.build_node_command
    cluster.build_node_command = lambda name: [
        word for word in build_command(name) if not word.startswith("--listen=")
    ]
    cluster.restart_nodes(*coordinators)
    if poll_until(cluster.list_exited_nodes, 5):
        return
    reader = cluster.open_session(1)
    assert retry_query(reader, "INSERT INTO items VALUES (1)", 10).sqlstate is None
    reader.run_query("BEGIN; TABLE items")
    result = cluster.open_session(0).try_query("SET lock_timeout = '3s'; BEGIN; LOCK TABLE items")
    check_promise(result.sqlstate is not None, "LOCK TABLE did not wait for the reader")


def test_abandonment_waits_for_removed_worker(start_partitioned_cluster):
    """REP-13: a shard continues from a replica whose log still has a removed worker as a member."""
    cluster = start_partitioned_cluster(workers=5, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes("worker-3")
    session.run_query("SELECT tessera_move_shard(0, 'worker-4')")
    remove_node(cluster, "worker-1")
    cluster.kill_nodes("worker-2", "worker-4")
    cluster.restart_nodes("worker-3")
    for name in ("worker-2", "worker-4"):
        run_admin_until_accepted(cluster, "abandon", name, "--accept-data-loss")
    result = retry_query(session, "TABLE items", 15)
    check_promise(result.sqlstate != "40001", f"the shard is still unavailable: {result}")


@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_replaced_majority_loses_commits(start_partitioned_cluster, fault):
    """P1, REP-7: a restore of etcd loses no commit if two abandoned processes return."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    assert cluster.wait_for_catch_up()
    cluster.save_etcd_snapshot()
    lost_workers = ["worker-1", "worker-2"]
    restarted_nodes = [name for name in cluster.list_nodes() if not name.startswith("worker")]
    if fault == "pause":
        cluster.pause_nodes(*lost_workers)
    else:
        cluster.block_links(lost_workers, ["worker-3", *restarted_nodes])
    time.sleep(4)
    for name in lost_workers:
        run_admin_until_accepted(cluster, "abandon", name, "--accept-data-loss")
    (transaction_id,) = retry_query(session, f"{INSERTION} RETURNING txid_current()", 30).rows[0]

    cluster.kill_nodes("worker-3", *restarted_nodes)
    cluster.restore_etcd_snapshot()
    cluster.signal_nodes(signal.SIGCONT, *lost_workers)
    cluster.heal_network()
    cluster.restart_nodes(*restarted_nodes)
    session = cluster.open_session()
    for query in ("TABLE items", f"SELECT txid_status({transaction_id})"):
        check_equal(retry_query(session, query, 8).sqlstate, "40001")

    cluster.restart_nodes("worker-3")
    assert poll_until(lambda: set(lost_workers) <= set(cluster.list_exited_nodes()), 30)
    run_admin_until_accepted(cluster, "abandon", "worker-1", "--accept-data-loss")
    check_equal(count_rows(cluster), ROW_COUNT)


@pytest.mark.exclusive
@pytest.mark.parametrize("controllers_restart", [False, True])
def test_resumed_majority_serves(start_partitioned_cluster, controllers_restart):
    """REP-1: two of three replicas serve after a pause of all nodes."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    cluster.open_session().run_query(f"CREATE TABLE items (id int); {INSERTION}")
    cluster.kill_nodes("worker-3", "coordinator-1")
    paused_nodes = [name for name in cluster.list_nodes() if name in cluster.get_pids()]
    cluster.pause_nodes(*paused_nodes)
    time.sleep(4)
    if controllers_restart:
        cluster.kill_nodes(*cluster.list_nodes("controller"))
        cluster.restart_nodes(*cluster.list_nodes("controller"))
    cluster.signal_nodes(signal.SIGCONT, *paused_nodes)
    cluster.restart_nodes("coordinator-1")
    check_equal(count_rows(cluster), ROW_COUNT)

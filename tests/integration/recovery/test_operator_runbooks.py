"""An abandonment or a removal overlaps with a copy, a move or a partition."""

import time

import pytest

from harness.concurrency import poll_until
from harness.placements import read_replica_roles
from harness.promises import check_promise
from harness.statements import load_random_rows, run_statement, send_statement

ROW_COUNT = 1000


def create_orders(connection, row_count=ROW_COUNT):
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, payload bytea)")
    load_random_rows(connection, "orders", row_count)


def wait_for_rows(connection, row_count=ROW_COUNT):
    query = "SELECT count(*) FROM orders"
    return poll_until(lambda: run_statement(connection, query) == [(row_count,)], 20)


def try_abandonment(cluster, name, timeout_seconds=30):
    arguments = ("abandon", name, "--accept-data-loss")
    return poll_until(
        lambda: cluster.run_admin(*arguments, check=False).returncode == 0, timeout_seconds
    )


def abandon_workers(cluster, names):
    cluster.kill_nodes(*names)
    assert all(try_abandonment(cluster, name) for name in names)


def wait_for_copy(connection, target_name):
    query = "SELECT 1 FROM tessera_moves WHERE phase = 'copying' AND target_workers::text ~ %s"
    assert poll_until(lambda: run_statement(connection, query, [target_name]) == [(1,)], 30)


def test_abandon_accepts_last_replica(start_cluster):
    """REP-13: workers that are still copying a shard do not count as its other replicas."""
    row_count = 4 * ROW_COUNT
    cluster = start_cluster(workers=3, coordinators=1, shards=1, threads=1)
    connection = cluster.open_connection()
    create_orders(connection, row_count)
    assert cluster.wait_for_catch_up()
    lost_names = ["worker-1", "worker-2"]
    abandon_workers(cluster, lost_names)
    assert wait_for_rows(connection, row_count)
    for name in lost_names:
        cluster.wipe_node(name)
        cluster.start_node(name, copy_mib_per_second=1)
    assert not cluster.wait_for_catch_up(4), "the copies have ended before the crash"

    cluster.kill_nodes("worker-3")
    is_abandoned = try_abandonment(cluster, "worker-3", 8)
    cluster.start_node("worker-3")
    check_promise(
        wait_for_rows(connection, row_count), f"orders is unavailable; is_abandoned={is_abandoned}"
    )


@pytest.mark.parametrize("reason", ["request", "replacement"])
def test_move_blocks_replacement_after_abandon(start_cluster, reason):
    """MOVE-2, REP-14: a move ends or rolls back although most old replicas are abandoned."""
    cluster = start_cluster(workers=5, coordinators=1, shards=1, threads=1)
    connection = cluster.open_connection()
    create_orders(connection)
    primary_name, follower_names = read_replica_roles(connection, 0)
    target_name = min(set(cluster.list_nodes("worker")) - {primary_name, *follower_names})
    cluster.kill_nodes(target_name)
    cluster.start_node(target_name, copy_mib_per_second=2)
    log_path = cluster.directory / "logs" / f"{target_name}.log"
    assert poll_until(lambda: log_path.read_text().count(f"registered {target_name}") > 1, 30)
    if reason == "request":
        move_connection = cluster.open_connection()
        send_statement(move_connection, f"SELECT tessera_move_shard(0, '{target_name}')")
        wait_for_copy(connection, target_name)
    abandon_workers(cluster, follower_names)
    if reason == "replacement":
        wait_for_copy(connection, target_name)
        cluster.kill_nodes(target_name)
        # A move rolls back once its target has been down for 10 s.
        time.sleep(12)
        cluster.start_node(target_name)
    assert wait_for_rows(connection)
    check_promise(
        cluster.wait_for_catch_up(30),
        f"the moves are {run_statement(connection, 'SELECT reason, phase FROM tessera_moves')}",
    )


@pytest.mark.namespaces
def test_removed_coordinator_keeps_serving(start_partitioned_cluster):
    """LOCK-8, LOCK-12: a reader on a removed coordinator keeps its lock, or fails."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    migration, reader = cluster.open_session(0), cluster.open_session(1)
    migration.run_query("CREATE TABLE pending AS SELECT 1 AS id; CREATE TABLE settled (id int)")
    cluster.block_links(["coordinator-2"], cluster.list_nodes("controller"))
    reader.run_query("BEGIN")
    assert reader.try_query("TABLE pending").rows == [(1,)]
    assert poll_until(
        lambda: cluster.run_admin("remove", "coordinator-2", check=False).returncode == 0, 30
    )
    time.sleep(2)
    migration.try_query(
        "SET lock_timeout = '3s'; BEGIN; LOCK TABLE pending, settled;"
        " INSERT INTO settled TABLE pending; TRUNCATE pending; COMMIT"
    )
    check_promise(not reader.try_query("TABLE settled").rows, "the reader saw the row twice")

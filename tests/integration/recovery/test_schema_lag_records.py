"""`tessera admin abandon` knows which schema changes a worker has missed."""

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal, known_bug
from harness.session import retry_query
from integration.recovery.abandonment_support import (
    WorkerRoles,
    check_refusal,
    choose_roles,
    lose_workers,
    run_until_success,
)

pytestmark = pytest.mark.exclusive

CREATION = (
    "CREATE TABLE orders (id int PRIMARY KEY, amount int);"
    "SELECT create_distributed_table('orders', 'id');"
    "INSERT INTO orders SELECT id, -1 FROM generate_series(1, 200) id"
)


def test_validation_is_recorded_for_all_shards(start_cluster):
    """REP-13: a validated check does not outlast the update that has made the rows valid."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    session.run_query(CREATION)
    session.run_query("ALTER TABLE orders ADD CONSTRAINT positive CHECK (amount > 0) NOT VALID")
    roles = choose_roles(cluster, session, catalog_loses_commits=False)
    cluster.kill_nodes(roles.survivor)
    run_until_success(session, "UPDATE orders SET amount = 1")
    run_until_success(session, "ALTER TABLE orders VALIDATE CONSTRAINT positive")
    lose_workers(cluster, roles)
    check_refusal(cluster, roles, "public.orders")
    cluster.start_node(roles.lost_workers[-1])
    check_equal(run_until_success(session, "SELECT sum(amount) FROM orders"), [(200,)])


def abandon_after_etcd_restore(cluster, has_backup, restarted_names, expected_text):
    """Restores etcd to a state without the survivor's schema lag, and expects a refusal."""
    session = cluster.open_session()
    session.run_query(CREATION)
    assert cluster.wait_for_catch_up()
    roles = WorkerRoles("worker-3", ["worker-1", "worker-2"])
    cluster.kill_nodes(roles.survivor)
    if has_backup:
        cluster.save_etcd_snapshot()
    result = retry_query(session, "ALTER TABLE orders ALTER id TYPE text", 60)
    assert result.sqlstate is None, result
    # The map of coordinator-1 has the record once it has a later change.
    cluster.kill_nodes("coordinator-2")
    query = "SELECT is_alive FROM tessera_nodes WHERE name = 'coordinator-2'"
    wait_until(lambda: session.try_query(query).rows == [(False,)])
    cluster.kill_nodes("etcd-1", *roles.lost_workers, *restarted_names)
    if has_backup:
        cluster.restore_etcd_snapshot()
    else:
        cluster.wipe_node("etcd-1")
    cluster.restart_nodes("etcd-1", roles.survivor, *restarted_names)

    def has_recovered_metadata():
        logs = [cluster.read_log(name) for name in cluster.list_nodes("controller")]
        return any("metadata is outdated" in log for log in logs)

    # Without a running coordinator, no node has a later map than the backup.
    if not has_backup or "coordinator-1" not in restarted_names:
        wait_until(has_recovered_metadata)
    check_refusal(cluster, roles, expected_text)


@pytest.mark.namespaces
@pytest.mark.parametrize("has_backup", [False, True])
def test_schema_lag_survives_etcd_restore(start_partitioned_cluster, has_backup):
    """REP-13, REP-7: the controller recovers the record from a running coordinator's map."""
    cluster = start_partitioned_cluster(workers=3, shards=4)
    names = cluster.list_nodes("controller")
    abandon_after_etcd_restore(cluster, has_backup, names, expected_text="public.orders")


@pytest.mark.namespaces
def test_abandon_refuses_after_etcd_loss_without_running_nodes(start_partitioned_cluster):
    """REP-13: after a restart of all nodes that have known the record, the lag is unknown."""
    cluster = start_partitioned_cluster(workers=3, shards=4)
    names = cluster.list_nodes("controller") + cluster.list_nodes("coordinator")
    abandon_after_etcd_restore(
        cluster, has_backup=False, restarted_names=names, expected_text="metadata store lost writes"
    )


@known_bug
@pytest.mark.namespaces
def test_undetected_etcd_restore_loses_schema_lag(start_partitioned_cluster):
    """REP-13: the same if etcd returns to a backup that has the survivor's last map."""
    cluster = start_partitioned_cluster(workers=3, shards=4)
    names = cluster.list_nodes("controller") + cluster.list_nodes("coordinator")
    abandon_after_etcd_restore(
        cluster, has_backup=True, restarted_names=names, expected_text="metadata store lost writes"
    )

"""Evidence against an abandonment must not come from a process that lacks or forgot it."""

import signal
import time

import pytest

from harness.concurrency import poll_until
from harness.promises import check_promise
from harness.session import retry_query

pytestmark = [pytest.mark.namespaces]


@pytest.mark.parametrize("survivor", ["paused_leader", "deposed_leader", "paused_coordinator"])
def test_survivor_readmits_abandoned_majority(start_partitioned_cluster, survivor):
    """P1, REP-7: a restore of etcd loses no commit if two abandoned processes resume."""
    cluster = start_partitioned_cluster(workers=3, shards=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int)")
    assert cluster.wait_for_catch_up()
    lost_workers = ["worker-1", "worker-2"]
    # The standby restarts, so that controller-1 leads.
    cluster.kill_nodes("controller-2")
    time.sleep(3)
    cluster.restart_nodes("controller-2")
    assert cluster.wait_for_catch_up()
    survivors = ["coordinator-2" if survivor == "paused_coordinator" else "controller-1"]
    time.sleep(3)
    cluster.save_etcd_snapshot()
    time.sleep(1)
    paused_nodes = lost_workers + (survivors if survivor.startswith("paused") else [])
    restarted_nodes = [
        name
        for name in cluster.list_nodes()
        if not name.startswith("worker") and name not in survivors
    ]
    cluster.pause_nodes(*paused_nodes)
    if survivor == "deposed_leader":
        cluster.pause_nodes(*survivors)
    time.sleep(4)
    if survivor == "deposed_leader":
        cluster.signal_nodes(signal.SIGCONT, *survivors)
    for name in lost_workers:
        arguments = ["abandon", name, "--accept-data-loss"]
        assert poll_until(lambda: cluster.run_admin(*arguments, check=False).returncode == 0, 30)
    insertion = "INSERT INTO items SELECT generate_series(1, 20) RETURNING txid_current()"
    (transaction_id,) = retry_query(session, insertion, 30).rows[0]

    cluster.kill_nodes("worker-3", *restarted_nodes)
    time.sleep(2.5)
    cluster.restore_etcd_snapshot()
    cluster.signal_nodes(signal.SIGCONT, *paused_nodes)
    cluster.restart_nodes(*restarted_nodes)
    session = cluster.open_session()
    result = retry_query(session, "SELECT count(*) FROM items", 12)
    status = retry_query(session, f"SELECT txid_status({transaction_id})", 1)
    check_promise(
        result.sqlstate == "40001" or result.rows == [(20,)],
        f"expected 20 rows or 40001; got {result.rows} {result.sqlstate}, status {status.rows}",
    )

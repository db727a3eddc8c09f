"""A member of the cluster keeps its lease, and a removed coordinator gets none."""

import signal
import time

import pytest

from harness.concurrency import start_thread
from harness.placements import find_key
from harness.promises import check_equal
from integration.recovery.test_outdated_node_records import run_admin_until_accepted

pytestmark = pytest.mark.namespaces


def test_stale_worker_renews_membership_lease(start_partitioned_cluster):
    """LOCK-12: a transaction that has lost its table lock does not read a moved row twice."""
    cluster = start_partitioned_cluster(workers=3, shards=1, coordinators=2)
    migration, reader = cluster.open_session(0), cluster.open_session(1)
    migration.run_query("SELECT tessera_move_shard(0, 'worker-1')")
    migration.run_query("CREATE TABLE pending AS SELECT 1 AS id; CREATE TABLE settled (id int)")
    reader.run_query("TABLE settled")
    reader.run_query("BEGIN; TABLE pending")
    hung_names = ["worker-3", "coordinator-2"]
    # Of the nodes with a current map, only worker-1 can tell the coordinator to exit.
    cluster.block_links(hung_names, [*cluster.list_nodes("controller"), "worker-2"])
    cluster.signal_nodes(signal.SIGSTOP, *hung_names)
    run_admin_until_accepted(cluster, "remove", "coordinator-2")
    migration.run_query(
        "BEGIN; LOCK TABLE pending; INSERT INTO settled TABLE pending; DELETE FROM pending; COMMIT"
    )
    read = start_thread(reader.try_query, "TABLE settled")
    time.sleep(0.5)
    cluster.signal_nodes(signal.SIGCONT, *hung_names)
    check_equal(read.result().rows or [], [])


def test_held_cursor_needs_membership_lease(start_partitioned_cluster):
    """P5: a statement that needs no shard succeeds while the workers are down."""
    cluster = start_partitioned_cluster(workers=3, shards=1, coordinators=1)
    session = cluster.open_session()
    session.run_query("DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 100)")
    cluster.kill_nodes(*cluster.list_nodes("worker"))
    time.sleep(3)
    check_equal(session.try_query("FETCH 1 FROM held").rows, [(1,)])


@pytest.mark.exclusive
def test_saturated_link_expires_membership_lease(start_partitioned_cluster):
    """P5: reads that saturate a link of 50 Mbit/s get no 40001."""
    cluster = start_partitioned_cluster(workers=3, shards=3, coordinators=2)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id bigint PRIMARY KEY, payload text)")
    session.run_query("SELECT create_distributed_table('items', 'id')")
    keys = [find_key(session.connection, "items", shard_id) for shard_id in range(3)]
    for key in keys:
        session.run_query(f"INSERT INTO items VALUES ({key}, repeat('x', 2000000))")
    readers = [(cluster.open_session(), key) for key in keys * 8]
    device = f"veth{list(cluster.namespaces).index('coordinator-1')}"
    cluster.router.run_command(
        *f"tc qdisc add dev {device} root tbf rate 50mbit burst 256kb latency 20ms".split()
    )
    end_time = time.monotonic() + 15

    def collect_errors(reader, key):
        errors = set()
        while time.monotonic() < end_time:
            result = reader.try_query(f"SELECT payload FROM items WHERE id = {key}")
            if result.sqlstate is not None:
                errors.add(result.sqlstate)
        return errors

    futures = [start_thread(collect_errors, reader, key) for reader, key in readers]
    check_equal(set().union(*(future.result() for future in futures)), set())

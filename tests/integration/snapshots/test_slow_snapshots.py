"""A snapshot whose shard is slow, while the map lists a dead worker as alive."""

import signal
import threading

from harness.placements import find_key, read_placements
from harness.promises import check_equal
from harness.statements import try_statement


def test_slow_snapshot_needs_unrelated_shard(start_cluster):
    """REP-3, REP-6: a read of two available shards does not wait for a third one."""
    cluster = start_cluster(workers=3, coordinators=1, shards=3, threads=1)
    connection = cluster.open_connection()
    connection.execute(
        "CREATE TABLE accounts (id int PRIMARY KEY);"
        "SELECT create_distributed_table('accounts', 'id')"
    )
    keys = tuple(find_key(connection, "accounts", shard_id) for shard_id in (0, 1))
    query = f"SELECT count(*) FROM accounts WHERE id IN {keys}"
    assert cluster.wait_for_catch_up(), "the replicas did not catch up"
    placements = read_placements(connection)
    assert len({primary for primary, _ in placements.values()}) == 3
    cluster.kill_nodes(*cluster.list_nodes("controller"))
    cluster.kill_nodes(placements[2][0])
    connection.execute(f"SET statement_timeout = '8s'; {query}")
    cluster.pause_nodes(placements[1][0])
    threading.Timer(0.2, cluster.signal_nodes, [signal.SIGCONT, placements[1][0]]).start()
    check_equal(try_statement(connection, query), None)

"""Statements end while two of a shard's three disks hang."""

import pytest

from harness.placements import read_replica_roles
from harness.promises import check_equal, check_promise, known_bug
from harness.statements import receive_sqlstate, send_statement


@pytest.mark.exclusive
@pytest.mark.parametrize("timeout_seconds", [12, pytest.param(3, marks=known_bug)])
def test_primary_with_hung_disk_never_refuses(start_cluster, disk_faults, timeout_seconds):
    """P5, REP-2: a commit on all shards gets an error."""
    cluster = start_cluster(workers=3, shards=6, threads=1)
    connection = cluster.open_connection()
    connection.execute("""
        CREATE TABLE events (id int); SELECT create_distributed_table('events', 'id');
        INSERT INTO events SELECT generate_series(1, 100)""")
    for name in cluster.list_nodes("worker")[:2]:
        cluster.hang_disk(name)
    send_statement(connection, "INSERT INTO events SELECT generate_series(1, 100)")
    sqlstate = receive_sqlstate(connection, timeout_seconds=timeout_seconds)
    check_promise(sqlstate in ("08007", "40001"), f"expected 08007 or 40001; got {sqlstate}")


@pytest.mark.exclusive
@pytest.mark.parametrize("statement", ["ANALYZE events", "VACUUM events"])
def test_maintenance_waits_for_hung_disks(start_cluster, disk_faults, statement):
    """P5: the statement ends although an acknowledged commit can no longer be applied."""
    cluster = start_cluster(workers=3, shards=3, threads=1, memory_mib=256)
    connection = cluster.open_connection()
    connection.execute(
        "CREATE TABLE events (id int, note text); SELECT create_distributed_table('events', 'id')"
    )
    _, followers = read_replica_roles(connection, 0)
    connection.execute("INSERT INTO events SELECT generate_series(1, 300000), repeat('x', 150)")
    send_statement(connection, statement)
    # The statement has read the catalog by now.
    assert receive_sqlstate(connection, timeout_seconds=0.05) is None
    for name in followers:
        cluster.hang_disk(name)
    check_equal(receive_sqlstate(connection, timeout_seconds=30), "00000")

"""A slot has the order of real time, although wall clocks differ and nodes fail."""

import itertools
import time

import pytest

from harness.placements import find_keys, read_replica_roles
from harness.preload import (
    build_clock_environment, build_clock_fault_environment, set_clock_offsets,
)
from harness.promises import check_equal
from harness.session import Session, retry_query
from harness.statements import receive_sqlstate, send_statement
from integration.logical_replication.consumer import SCHEMA, Consumer


def insert_across_partition(cluster, sessions, keys):
    """Inserts one key through each side of a partition, and heals it. Returns the keys in the order
    of their acknowledgements. Only the side with the timestamp quorum commits during the partition.
    """
    statements = [f"INSERT INTO items VALUES ({key}) ON CONFLICT DO NOTHING" for key in keys]
    deadline = time.monotonic() + 60
    for index in itertools.cycle(range(2)):
        sqlstate = sessions[index].try_query(statements[index]).sqlstate
        if not sqlstate:
            break
        check_equal(sqlstate, "40001")
        assert time.monotonic() < deadline, "neither side of the partition has committed"
    other_index = 1 - index
    check_equal(sessions[other_index].try_query(statements[other_index]).sqlstate, "40001")
    cluster.heal_network()
    assert not retry_query(sessions[other_index], statements[other_index], 60).sqlstate
    return [keys[index], keys[other_index]]


@pytest.mark.parametrize("killed_names", [[], ["worker-2"], ["coordinator-3"]])
def test_acknowledged_commits_keep_their_order(start_cluster, tmp_path, killed_names):
    """FEED-2: each insertion starts after the previous one's acknowledgement, through another
    coordinator, and no client is streaming."""
    environment = build_clock_environment(tmp_path, "worker-1", 600_000)
    cluster = start_cluster(environment, workers=4, coordinators=3, shards=16, threads=1)
    cluster.session_type = Session
    sessions = [cluster.open_session(index) for index in range(2)]
    sessions[0].run_query(SCHEMA)
    consumer = Consumer(cluster)
    consumer.create_slot()
    for name in killed_names:
        cluster.kill_nodes(name)
    keys = [str(key) for key in range(3, 100)]
    for key, session in zip(keys, itertools.cycle(sessions)):
        statement = f"INSERT INTO items VALUES ({key}) ON CONFLICT DO NOTHING"
        assert not retry_query(session, statement, 60).sqlstate
    consumer.start_stream()
    check_equal([consumer.read_transaction()[0][2][0] for _ in keys], keys)


@pytest.mark.exclusive
@pytest.mark.namespaces
@pytest.mark.parametrize("steps_in_partition, partition_delay_seconds", [
    pytest.param(False, 0, id="False"),
    pytest.param(True, 0, id="True"),
    pytest.param(True, 0.45, id="late_partition"),
])
def test_commits_keep_their_order_across_partition(
        start_partitioned_cluster, tmp_path, monkeypatch, steps_in_partition,
        partition_delay_seconds):
    """FEED-2: a commit beyond a partition follows an earlier one from a faster clock."""
    set_clock_offsets(tmp_path, "worker-1", wall_offset=0 if steps_in_partition else 600 * 10**9)
    for name, value in build_clock_fault_environment(tmp_path).items():
        monkeypatch.setenv(name, value)
    cluster = start_partitioned_cluster(workers=6, shards=6)
    cluster.session_type = Session
    first, second = (cluster.open_session(index) for index in range(2))
    first.run_query(SCHEMA + "; TRUNCATE items")
    roles = [read_replica_roles(first.connection, shard_id) for shard_id in range(6)]
    replicas = [{primary, *followers} for primary, followers in roles]
    assert roles[0][0] == "worker-1"
    isolated_shard = next(index for index in range(6) if not replicas[index] & replicas[0])
    [first_key, early_key], [second_key, other_key] = (
        find_keys(first.connection, "items", shard_id, 2) for shard_id in (0, isolated_shard))
    first.run_query(f"INSERT INTO items VALUES ({early_key})")
    second.run_query(f"INSERT INTO items VALUES ({other_key})")
    consumer = Consumer(cluster)
    consumer.create_slot()
    isolated_names = [*replicas[isolated_shard], "coordinator-2"]
    if partition_delay_seconds:
        set_clock_offsets(tmp_path, "worker-1", wall_offset=600 * 10**9)
        time.sleep(partition_delay_seconds)
    cluster.block_links(
        isolated_names, [name for name in cluster.list_nodes() if name not in isolated_names])
    set_clock_offsets(tmp_path, "worker-1", wall_offset=600 * 10**9)
    expected_keys = insert_across_partition(cluster, [first, second], [first_key, second_key])
    consumer.start_stream()
    check_equal([int(consumer.read_transaction()[0][2][0]) for _ in range(2)], expected_keys)


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_commits_keep_their_order_after_restarts_in_partition(
        start_partitioned_cluster, tmp_path, monkeypatch):
    """FEED-2: the commits of restarted workers follow those of an isolated, faster clock."""
    set_clock_offsets(tmp_path, "worker-4", wall_offset=600 * 10**9)
    for name, value in build_clock_fault_environment(tmp_path).items():
        monkeypatch.setenv(name, value)
    cluster = start_partitioned_cluster(workers=6, shards=6)
    cluster.session_type = Session
    sessions = [cluster.open_session(index) for index in range(2)]
    sessions[0].run_query(SCHEMA + "; TRUNCATE items")
    roles = [read_replica_roles(sessions[0].connection, shard_id) for shard_id in range(6)]
    replicas = [{primary, *followers} for primary, followers in roles]
    isolated_shard = next(index for index in range(6) if not replicas[index] & replicas[0])
    assert "worker-4" in replicas[isolated_shard]
    first_keys, later_keys = zip(*(
        find_keys(sessions[0].connection, "items", shard_id, 2)
        for shard_id in (0, isolated_shard)))

    consumer = Consumer(cluster)
    consumer.create_slot()
    for session, key in zip(sessions, first_keys):
        session.run_query(f"INSERT INTO items VALUES ({key})")
    isolated_names = [*replicas[isolated_shard], "coordinator-2"]
    cluster.block_links(
        isolated_names, [name for name in cluster.list_nodes() if name not in isolated_names])
    restarted_names = [*replicas[0], *cluster.list_nodes("controller")]
    cluster.kill_nodes(*restarted_names)
    # The downtime exceeds the lead of the timestamp ceiling, from which the workers restart.
    time.sleep(4)
    cluster.restart_nodes(*restarted_names)
    expected_keys = [*first_keys, *insert_across_partition(cluster, sessions, later_keys)]
    consumer.start_stream()
    check_equal([int(consumer.read_transaction()[0][2][0]) for _ in expected_keys], expected_keys)


@pytest.mark.exclusive
def test_corrected_clock_blocks_commits(start_cluster, tmp_path):
    """REP-6: commits continue without controllers after a wall clock has been ahead."""
    set_clock_offsets(tmp_path, "worker-3", wall_offset=3600 * 10**9)
    cluster = start_cluster(build_clock_fault_environment(tmp_path), workers=3, shards=1, threads=1)
    connection = cluster.open_connection()
    connection.execute(SCHEMA)
    connection.execute("SELECT tessera_move_shard(0, 'worker-1')")
    Consumer(cluster).create_slot()
    for wall_offset in (3600 * 10**9, 0):
        set_clock_offsets(tmp_path, "worker-3", wall_offset=wall_offset)
        for _ in range(60):
            connection.execute("UPDATE items SET amount = amount + 1; SELECT pg_sleep(0.2)")
    cluster.kill_nodes(*cluster.list_nodes("controller"), "coordinator-2", "worker-3")
    send_statement(connection, "INSERT INTO items VALUES (3)")
    check_equal(receive_sqlstate(connection, timeout_seconds=10), "00000")

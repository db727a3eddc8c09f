"""A slot has the order of real time, although wall clocks differ and nodes fail."""

import itertools

import pytest

from harness.preload import build_clock_environment
from harness.promises import check_equal
from harness.session import Session, retry_query
from integration.logical_replication.consumer import SCHEMA, Consumer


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

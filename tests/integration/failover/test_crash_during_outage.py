"""A node crashes and restarts while workers are down."""

import socket
from contextlib import suppress

import psycopg
import pytest

from harness.concurrency import poll_until
from harness.placements import find_keys, read_placements
from harness.promises import check_equal, check_promise, known_bug

SCHEMA = """
CREATE TABLE accounts (id bigint PRIMARY KEY, balance int);
SELECT create_distributed_table('accounts', 'id');
INSERT INTO accounts SELECT generate_series(0, 99), 0;
"""
UPDATE = "UPDATE accounts SET balance = balance + 1"


def commit_update(session):
    return poll_until(lambda: session.try_query(UPDATE) == "UPDATE 100", 30)


@pytest.mark.parametrize("has_failed_start", [False, True], ids=["plain", "failed_start"])
def test_restarted_worker_counts_only_with_its_disk(start_cluster, has_failed_start):
    """Two of three replicas serve if one has restarted with its disk, and refuse without it.

    REP-21: a start that fails because its port is in use does not change that.
    """
    cluster = start_cluster(workers=3, shards=8)
    session = cluster.open_session()
    session.run_query(SCHEMA)
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes("worker-3")
    assert commit_update(session)
    for name in ("worker-1", "worker-2"):
        cluster.kill_nodes(name)
        if has_failed_start:
            with socket.create_server(("127.0.0.1", 0)) as server:
                cluster.start_node(name, http_listen=f"127.0.0.1:{server.getsockname()[1]}")
                assert cluster.child_processes[-1].wait(60) == 1
        cluster.start_node(name)
        check_promise(commit_update(session), f"expected a commit after the restart of {name}")
    check_equal(session.fetch_value("SELECT sum(balance) FROM accounts"), 300)

    cluster.kill_nodes("worker-1", "worker-2")
    cluster.wipe_node("worker-2")
    for name in ("worker-1", "worker-2"):
        cluster.start_node(name)
    check_promise(
        not poll_until(lambda: "40001" not in session.try_query(f"{UPDATE} WHERE id = 1"), 5),
        "expected 40001 while worker-3 is down and worker-2 is empty",
    )


@known_bug
def test_restarted_coordinator_needs_shard_0(start_cluster):
    """A coordinator that restarts while shard 0 is unavailable writes to the other shards."""
    cluster = start_cluster(workers=4, shards=8)
    session = cluster.open_session()
    session.run_query(SCHEMA)
    assert cluster.wait_for_catch_up()
    placements = read_placements(session.connection)
    lost_names = set(placements[0][1][1:])
    shard_id = next(key for key, (_, names) in placements.items() if not lost_names <= set(names))
    update = f"{UPDATE} WHERE id = {find_keys(session.connection, 'accounts', shard_id, 1)[0]}"
    cluster.kill_nodes(*lost_names)
    assert poll_until(lambda: session.try_query(update) == "UPDATE 1", 30)
    coordinators = cluster.list_nodes("coordinator")
    cluster.kill_nodes(*coordinators)
    for name in coordinators:
        cluster.start_node(name)

    def try_update():
        with suppress(psycopg.OperationalError):
            return cluster.open_session().try_query(update) == "UPDATE 1"

    check_promise(poll_until(try_update, 5), f"expected a commit on shard {shard_id}")

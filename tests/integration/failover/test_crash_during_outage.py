"""A worker crashes and restarts while another replica of its shards is down."""

from harness.concurrency import poll_until
from harness.promises import check_equal, check_promise

UPDATE = "UPDATE accounts SET balance = balance + 1"


def commit_update(session):
    return poll_until(lambda: session.try_query(UPDATE) == "UPDATE 100", 30)


def test_restarted_worker_counts_only_with_its_disk(start_cluster):
    """Two of three replicas serve if one has restarted with its disk, and refuse without it."""
    cluster = start_cluster(workers=3, shards=8)
    session = cluster.open_session()
    session.run_query(
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance int);"
        "SELECT create_distributed_table('accounts', 'id');"
        "INSERT INTO accounts SELECT generate_series(1, 100), 0"
    )
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes("worker-3")
    assert commit_update(session)
    for name in ("worker-1", "worker-2"):
        cluster.kill_nodes(name)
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

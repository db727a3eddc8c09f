"""The controller cools a hot worker without an operator."""

import threading

import pytest

from harness.concurrency import poll_until, start_thread
from harness.promises import check_equal, check_promise

CLIENT_COUNT = 4
SCHEMA = """
CREATE TABLE accounts (id bigint PRIMARY KEY, balance int, digest text);
SELECT create_distributed_table('accounts', 'id');
INSERT INTO accounts SELECT generate_series(1, 1000), 0;
"""
HOT_KEY_QUERY = """
SELECT min(id) FROM accounts, tessera_shards
WHERE shard_id = get_shard_id_for_distribution_column('accounts', id)
  AND primary_worker = 'worker-1'
GROUP BY shard_id
"""
UPDATE = """
UPDATE accounts SET balance = balance + 1, digest = md5(repeat(md5(balance::text), 8000))
WHERE id = %s
"""


@pytest.mark.exclusive
def test_hot_worker_is_cooled(start_cluster):
    """A worker with all writes loses half of its primaries within 2 minutes, and no write fails."""
    cluster = start_cluster(workers=4, shards=32, threads=1)
    session = cluster.open_session()
    session.run_query(SCHEMA)
    hot_keys = session.run_query(HOT_KEY_QUERY)
    stop_event = threading.Event()

    def repeat_updates(connection, keys):
        commit_count = 0
        while not stop_event.is_set():
            commit_count += sum(connection.execute(UPDATE, key).rowcount for key in keys)
        return commit_count

    writers = [
        start_thread(repeat_updates, cluster.open_connection(), hot_keys[index::CLIENT_COUNT])
        for index in range(CLIENT_COUNT)
    ]
    query = "SELECT count(*) FROM tessera_shards WHERE primary_worker = 'worker-1'"
    is_cooled = poll_until(lambda: session.fetch_value(query) <= len(hot_keys) / 2, 120)
    stop_event.set()
    commit_count = sum(writer.result() for writer in writers)
    check_promise(is_cooled, f"expected moves off worker-1 during {commit_count} commits")
    check_equal(session.run_query("SELECT DISTINCT reason FROM tessera_moves"), [("hot worker",)])
    check_equal(session.fetch_value("SELECT sum(balance) FROM accounts"), commit_count)

"""Row locks that a restarted worker restores from a prepared transaction."""

import signal
import time

from harness.concurrency import poll_until
from harness.placements import read_placements
from harness.promises import check_promise, require_timing
from harness.statements import receive_sqlstate, run_statement, send_statement


def test_skip_locked_finds_restored_lock(start_cluster, disk_faults):
    """LOCK-5: SKIP LOCKED does not skip a row that an acknowledged commit has only locked."""
    cluster = start_cluster(shards=8, threads=1, workers=3, replicas=1)
    writer, reader = cluster.open_connection(0), cluster.open_connection(1)
    writer.execute("""
        CREATE TABLE jobs (queue_id int, id int, is_done bool, PRIMARY KEY (queue_id, id));
        SELECT create_distributed_table('jobs', 'queue_id');
        INSERT INTO jobs SELECT * FROM generate_series(1, 40) queue_id, generate_series(1, 2) id""")
    placements = read_placements(writer)
    queues = writer.execute(
        "SELECT queue_id, get_shard_id_for_distribution_column('jobs', queue_id) FROM jobs")
    queue_ids = {placements[shard_id][0]: queue_id for queue_id, shard_id in queues}
    del queue_ids[placements[0][0]]
    (home_worker, home_queue_id), (other_worker, other_queue_id) = queue_ids.items()
    query = f"SELECT id FROM jobs WHERE queue_id = {other_queue_id} AND id = 2 FOR UPDATE"
    assert run_statement(reader, f"{query} SKIP LOCKED") == [(2,)]
    writer.execute("BEGIN")
    for queue_id in (home_queue_id, other_queue_id):
        writer.execute(f"UPDATE jobs SET is_done = true WHERE queue_id = {queue_id} AND id = 1")
    writer.execute(query)

    # Otherwise the paused worker can leave the timestamp quorum, whose three remaining members then
    # lose their majority with the home worker and coordinator-1.
    controller_names = cluster.list_nodes("controller")
    cluster.pause_nodes(*controller_names)
    # The other worker votes, and misses the outcome.
    cluster.set_sync_delay(home_worker, 800)
    send_statement(writer, "COMMIT")
    time.sleep(0.4)
    cluster.pause_nodes(other_worker)
    sqlstate = receive_sqlstate(writer, 5)
    cluster.kill_nodes(home_worker, other_worker)
    cluster.signal_nodes(signal.SIGCONT, *controller_names)
    require_timing(sqlstate == "00000", f"{other_worker} was paused before its vote")
    cluster.kill_nodes("coordinator-1")
    cluster.start_node(other_worker)
    reader.execute("SET statement_timeout = '5s'")
    assert poll_until(lambda: run_statement(reader, f"{query} SKIP LOCKED") != "40001", 60, 0.1)
    result = run_statement(reader, f"{query} SKIP LOCKED")
    check_promise(result != [], "SKIP LOCKED skipped a row of an acknowledged transaction")

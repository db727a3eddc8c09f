"""Lock probes never show two transactions past the increment of one hot row."""

import time

import pytest

from harness.concurrency import poll_until, start_thread
from harness.placements import find_keys, read_replica_roles
from harness.promises import check_promise

CONTENDER_COUNT = 8
# With 6 workers and 6 shards, EVENT_SHARD and JOB_SHARD have no worker in common.
COUNTER_SHARD, JOB_SHARD, EVENT_SHARD = 0, 1, 4


def probe_jobs(start_partitioned_cluster, job_statement, lock_clause, kills_primary):
    """Leaves two commits in doubt, and returns the outcomes of two probes of each one's job.

    Each transaction increments one hot row, runs `job_statement` for its own job, and updates a row
    of EVENT_SHARD, which then loses its majority. An outcome is an SQLSTATE or a list of rows.
    """
    cluster = start_partitioned_cluster(workers=6, shards=6)
    session = cluster.open_session()
    for table in ("counters", "jobs", "events"):
        session.run_query(
            f"CREATE TABLE {table} (id bigint PRIMARY KEY, value int);"
            f"SELECT create_distributed_table('{table}', 'id')"
        )
    session.run_query(
        """
        ALTER TABLE counters SET (speculative_increments = true);
        CREATE TABLE attempts (job_id bigint, number int, PRIMARY KEY (job_id, number));
        SELECT create_distributed_table('attempts', 'job_id');
        ALTER TABLE attempts ADD FOREIGN KEY (job_id) REFERENCES jobs"""
    )
    job_primary, _ = read_replica_roles(session.connection, JOB_SHARD)
    event_primary, event_followers = read_replica_roles(session.connection, EVENT_SHARD)
    [counter_key] = find_keys(session.connection, "counters", COUNTER_SHARD, 1)
    job_keys = find_keys(session.connection, "jobs", JOB_SHARD, CONTENDER_COUNT)
    event_keys = find_keys(session.connection, "events", EVENT_SHARD, CONTENDER_COUNT)
    session.run_query(f"INSERT INTO counters VALUES ({counter_key}, 0)")
    for job_key, event_key in zip(job_keys, event_keys):
        session.run_query(
            f"INSERT INTO jobs VALUES ({job_key}, 0);INSERT INTO events VALUES ({event_key}, 0)"
        )
    contenders = [cluster.open_session() for _ in range(CONTENDER_COUNT)]

    def begin_transaction(index, number):
        for sql in (
            "BEGIN",
            f"UPDATE counters SET value = value + 1 WHERE id = {counter_key}",
            job_statement.format(job_key=job_keys[index], number=number),
            f"UPDATE events SET value = 1 WHERE id = {event_keys[index]}",
        ):
            contenders[index].run_query(sql)

    def run_transactions(index):
        for number in range(60):
            begin_transaction(index, number)
            contenders[index].run_query("COMMIT")

    for future in [start_thread(run_transactions, index) for index in range(CONTENDER_COUNT)]:
        future.result(60)
    beginnings = [start_thread(begin_transaction, index, -1) for index in (0, 1)]
    assert poll_until(
        lambda: all(future.done() for future in beginnings), 2
    ), "the increments did not speculate"
    print("both transactions are past the UPDATE of the hot row")

    cluster.block_links([event_primary, *event_followers], [event_primary, *event_followers])
    for contender in contenders[:2]:
        start_thread(contender.try_query, "COMMIT")
    time.sleep(0.3)
    if kills_primary:
        cluster.kill_nodes(job_primary)
    time.sleep(3)
    session.run_query("SET statement_timeout = '3s'")
    outcomes = []
    for key in job_keys[:2] * 2:
        result = session.try_query(f"SELECT id FROM jobs WHERE id = {key} FOR UPDATE {lock_clause}")
        print(f"{lock_clause} for job {key}: {result}")
        outcomes.append(result.sqlstate or result.rows)
    return outcomes


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_nowait_reveals_speculation(start_partitioned_cluster):
    """HOT-1: NOWAIT does not find the later rows of both transactions locked."""
    outcomes = probe_jobs(
        start_partitioned_cluster,
        "UPDATE jobs SET value = 1 WHERE id = {job_key}",
        "NOWAIT",
        kills_primary=False,
    )
    check_promise(
        outcomes != ["55P03"] * 4,
        f"expected that the probes do not find both jobs locked twice; got {outcomes}",
    )


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_skip_locked_reveals_speculation(start_partitioned_cluster):
    """HOT-1: after a failover, SKIP LOCKED does not skip the later rows of both transactions."""
    outcomes = probe_jobs(
        start_partitioned_cluster,
        "INSERT INTO attempts VALUES ({job_key}, {number})",
        "SKIP LOCKED",
        kills_primary=True,
    )
    check_promise(
        outcomes != [[]] * 4,
        f"expected that the probes do not skip both jobs twice; got {outcomes}",
    )

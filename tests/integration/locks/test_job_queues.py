"""Concurrent consumers of a distributed table take each job once, and leave none behind."""

from concurrent.futures import ThreadPoolExecutor

import pytest

JOB_COUNT = 600
CONSUMER_COUNT = 8
NEXT_JOBS = "SELECT id FROM jobs WHERE state = 0 ORDER BY position LIMIT {} FOR UPDATE SKIP LOCKED"
NEXT_JOB = NEXT_JOBS.format(1)
TABLES = """
    CREATE TABLE queues (id int PRIMARY KEY, job_limit int);
    INSERT INTO queues VALUES (1, 0);
    CREATE TABLE jobs (id int PRIMARY KEY, position int, state int);
    INSERT INTO jobs VALUES (1, 1, 0), (2, 2, 0);
    CREATE FUNCTION lock_queue() RETURNS int LANGUAGE sql AS
        'SELECT id FROM queues FOR UPDATE'"""


@pytest.mark.parametrize("job_limit", [1, 7])
@pytest.mark.parametrize("statement", [
    f"DELETE FROM jobs WHERE id IN ({NEXT_JOBS}) RETURNING position",
    f"""WITH next AS ({NEXT_JOBS}) UPDATE jobs SET state = state + 1 FROM next
        WHERE jobs.id = next.id RETURNING position""",
], ids=["delete", "update"])
def test_consumers_take_each_job_once(database, statement, job_limit):
    database.open_connection().execute(f"""
        CREATE TABLE jobs (id int PRIMARY KEY, position int, state int);
        SELECT create_distributed_table('jobs', 'id');
        CREATE INDEX ON jobs (position) WHERE state = 0;
        INSERT INTO jobs SELECT n * 7919 % 1009, n, 0 FROM generate_series(1, {JOB_COUNT}) AS n""")

    def consume_jobs(index):
        connection = database.open_connection(index % 2)
        positions = []
        while rows := connection.execute(statement.format(job_limit)).fetchall():
            positions += sorted(position for (position,) in rows)
        return positions

    with ThreadPoolExecutor(CONSUMER_COUNT) as pool:
        results = list(pool.map(consume_jobs, range(CONSUMER_COUNT)))
    assert sorted(sum(results, [])) == list(range(1, JOB_COUNT + 1))
    # No lock is released without its job, so a skipped job never returns.
    assert all(positions == sorted(positions) for positions in results)


def run_after_writer(database, statement, is_distributed):
    """`statement` waits for a transaction that has locked the queue and the first job."""
    writer, consumer = database.open_sessions(2)
    writer.run_query(TABLES)
    if is_distributed:
        writer.run_query("SELECT create_distributed_table('jobs', 'id')")
    writer.run_query(
        "BEGIN; UPDATE queues SET job_limit = 1; UPDATE jobs SET position = 0 WHERE id = 1"
    )
    jobs = consumer.start_blocked_query(statement)
    writer.run_query("COMMIT")
    return jobs.result()


@pytest.mark.parametrize("statement, is_distributed", [
    (f"""WITH queue AS (UPDATE queues SET job_limit = job_limit RETURNING job_limit)
         {NEXT_JOBS.format("(TABLE queue)")}""", True),
    (NEXT_JOBS.format("(SELECT job_limit FROM queues FOR UPDATE)"), True),
    (f"UPDATE queues SET job_limit = 2 RETURNING ({NEXT_JOB})", True),
    (f"WITH job AS ({NEXT_JOB}) DELETE FROM queues RETURNING (TABLE job)", True),
    (f"SELECT ({NEXT_JOB}) FROM lock_queue()", False),
    (NEXT_JOBS.format("(SELECT lock_queue())"), True),
    (NEXT_JOB.replace("SELECT id", "SELECT id * (SELECT id FROM queues FOR UPDATE)"), True),
], ids=["modifying_cte", "locking_subquery", "returning", "cte_in_returning", "function_in_from",
        "function_in_limit", "locking_subquery_in_select_list"])
def test_job_of_an_awaited_transaction_is_not_skipped(database, statement, is_distributed):
    """The statement reads the jobs after the commit that has released their locks."""
    assert run_after_writer(database, statement, is_distributed) == [(1,)]


@pytest.mark.parametrize("output", [
    "(SELECT lock_queue())",
    "(SELECT id FROM queues WHERE id = jobs.id FOR UPDATE)",
    "CASE WHEN state = 0 THEN (SELECT id FROM queues FOR UPDATE) END",
])
def test_subquery_before_skip_locked_is_refused(database, output):
    """PostgreSQL evaluates `output` before it tries to lock the row, so the query is refused."""
    session = database.open_session()
    session.run_query(TABLES)
    for tables in ["jobs", "jobs JOIN (VALUES (0)) AS states (state) USING (state)"]:
        statement = f"SELECT id, {output} FROM {tables} FOR UPDATE OF jobs SKIP LOCKED"
        assert session.try_query(statement) == "ERROR 0A000"
    rows = session.run_query(f"SELECT {output} FROM (TABLE jobs FOR UPDATE SKIP LOCKED) AS jobs")
    assert len(rows) == 2


@pytest.mark.parametrize("statement", [
    f"DELETE FROM jobs RETURNING ({NEXT_JOB})",
    f"WITH job AS ({NEXT_JOB}) DELETE FROM jobs RETURNING (TABLE job)",
], ids=["subquery", "cte"])
def test_returning_cannot_skip_locked_rows_of_its_target(database, statement):
    """The subquery would see all deletions, and in PostgreSQL sees only the first."""
    session = database.open_session()
    session.run_query("CREATE TABLE jobs (id int PRIMARY KEY, position int, state int)")
    assert session.try_query(statement) == "ERROR 0A000"

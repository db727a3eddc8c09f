"""FOR UPDATE cursors, which start at their first FETCH."""

import pytest

DECLARE = "BEGIN; DECLARE all_jobs CURSOR FOR SELECT * FROM jobs ORDER BY id FOR UPDATE"
CREATE_JOBS = "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)"

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def test_cursor_returns_no_row_whose_lock_was_rolled_back(cluster):
    session = cluster.open_session()
    session.run_query(CREATE_JOBS)
    # A locking subquery below a sort locks all of its rows at once.
    declare = (
        "BEGIN; DECLARE all_jobs CURSOR FOR SELECT * FROM (TABLE jobs FOR UPDATE) locked ORDER BY 1"
    )
    session.run_query(f"{declare}; SAVEPOINT first; FETCH all_jobs; RELEASE first")
    assert session.run_query("SAVEPOINT second; ROLLBACK TO second; FETCH all_jobs") == [(2,)]
    session.run_query(f"COMMIT; {declare}; SAVEPOINT first; FETCH all_jobs; ROLLBACK TO first")
    assert session.try_query("FETCH all_jobs").sqlstate == "34000"


def test_cursor_reads_no_other_table_after_search_path_changes(cluster):
    session = cluster.open_session()
    session.run_query(CREATE_JOBS)
    session.run_query("CREATE SCHEMA other; CREATE TABLE other.jobs AS SELECT 99 AS id")
    session.run_query(f"{DECLARE}; SET LOCAL search_path = other")
    assert session.run_query("FETCH ALL all_jobs") == [(1,), (2,)]


def test_cursor_fails_after_its_transaction_changes_the_relation(cluster):
    session = cluster.open_session()
    session.run_query(CREATE_JOBS)
    for change in (
        "TRUNCATE jobs",
        "DROP TABLE jobs",
        "ALTER TABLE jobs ALTER id TYPE int USING id + 1",
        "ALTER TABLE jobs DROP id, ADD id int",
    ):
        session.run_query(f"{DECLARE}; {change}")
        assert session.try_query("FETCH all_jobs").sqlstate == "55006", change
        session.run_query(f"ROLLBACK; {DECLARE}; SAVEPOINT first; {change}; ROLLBACK TO first")
        assert session.run_query("FETCH ALL all_jobs") == [(1,), (2,)], change
        session.run_query("ROLLBACK")


def test_started_cursor_gives_no_retryable_error_after_own_ddl(cluster):
    session = cluster.open_session()
    session.run_query(CREATE_JOBS)
    session.run_query(f"{DECLARE}; FETCH all_jobs; ALTER TABLE jobs ADD note text")
    assert session.run_query("FETCH all_jobs") == [(2,)]
    session.run_query(f"ROLLBACK; {DECLARE}; FETCH all_jobs; TRUNCATE jobs")
    assert session.try_query("FETCH all_jobs").sqlstate == "55006"


def test_cursor_keeps_the_definition_of_a_replaced_view(cluster):
    session = cluster.open_session()
    session.run_query(CREATE_JOBS)
    session.run_query("""
        BEGIN; CREATE VIEW first_jobs AS SELECT id FROM jobs WHERE id = 1;
        DECLARE first_job CURSOR FOR SELECT id FROM first_jobs FOR UPDATE;
        CREATE OR REPLACE VIEW first_jobs AS SELECT id FROM jobs WHERE id = 2""")
    assert session.run_query("FETCH ALL first_job") == [(1,)]


def test_cursor_locks_fetched_rows_of_reference_table(server):
    session, other = server.open_session(0), server.open_session(1)
    session.run_query(f"{CREATE_JOBS}; SELECT create_reference_table('jobs')")
    assert session.run_query(f"{DECLARE}; FETCH all_jobs") == [(1,)]
    assert other.run_query("TABLE jobs FOR UPDATE SKIP LOCKED") == [(2,)]

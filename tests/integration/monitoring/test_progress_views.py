"""The progress of long statements, as a session on another coordinator sees it."""

import pytest

from harness.concurrency import poll_until

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def wait_for_rows(session, query, expected_rows):
    assert poll_until(lambda: session.run_query(query) == expected_rows, 30), (
        session.run_query(query)
    )


def test_copy_reports_its_input(cluster):
    session, observer = cluster.open_session(0), cluster.open_session(1)
    session.run_query("CREATE TABLE orders (id int); CREATE ROLE clerk")
    # The parser keeps the last few bytes until it has more input.
    query = """SELECT relid::regclass::text, command, type, bytes_processed, tuples_processed / 10
               FROM pg_stat_progress_copy"""
    with session.connection.cursor().copy("COPY orders FROM STDIN") as copy:
        copy.write("12\n" * 105)
        session.connection.pgconn.flush()
        wait_for_rows(observer, query, [("orders", "COPY FROM", "PIPE", 315, 10)])
        rows = observer.run_query("SELECT relname, rows_done / 10 FROM tessera_progress")
        assert rows == [("orders", 10)]
        assert observer.run_query(f"SET ROLE clerk; {query}") == [(None,) * 5]
    assert observer.run_query(query) == []


def test_index_build_and_rewrite_report_their_phase(cluster):
    session, writer = cluster.open_sessions(2)
    observer = cluster.open_session(1)
    session.run_query("CREATE TABLE orders (id int)")
    for statement, view, expected_row in [
        ("CREATE INDEX CONCURRENTLY ON orders (id)", "pg_stat_progress_create_index",
         ("CREATE INDEX CONCURRENTLY", "waiting for writers before build")),
        ("ALTER TABLE orders ADD PRIMARY KEY (id)", "tessera_progress",
         ("ALTER TABLE", "waiting for writers")),
    ]:
        writer.run_query("BEGIN; DELETE FROM orders")
        result = session.start_query(statement, delay_seconds=0)
        query = f"SELECT command, phase FROM {view} WHERE relid = 'orders'::regclass"
        wait_for_rows(observer, query, [expected_row])
        writer.run_query("COMMIT")
        assert result.result().sqlstate is None
        assert observer.run_query(query) == []


def test_running_load_reports_its_rows(cluster):
    session, blocker = cluster.open_sessions(2)
    observer = cluster.open_session(1)
    blocker.run_query("SELECT pg_advisory_lock(200000)")
    result = session.start_query(
        """CREATE TABLE orders AS SELECT n FROM generate_series(1, 200000) n
           WHERE CASE WHEN n < 200000 THEN true ELSE pg_advisory_lock(n) IS NOT NULL END"""
    )
    query = "SELECT command, phase, rows_done BETWEEN 1 AND 200000 FROM tessera_progress"
    wait_for_rows(observer, query, [("CREATE TABLE AS", "copying rows", True)])
    blocker.run_query("SELECT pg_advisory_unlock_all()")
    assert result.result().sqlstate is None

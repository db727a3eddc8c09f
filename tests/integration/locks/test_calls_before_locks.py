"""LOCK-2: with SKIP LOCKED and NOWAIT, the calls of the select list precede each row's lock."""

import pytest

from harness.concurrency import start_thread, wait_until
from harness.promises import check_equal
from harness.statements import fetch_value


@pytest.mark.parametrize("policy", ["SKIP LOCKED", "NOWAIT"])
def test_call_waits_for_row_holder(database, policy):
    database.run_script("""
        CREATE TABLE jobs (id int PRIMARY KEY, attempt_count int);
        SELECT create_distributed_table('jobs', 'id');
        INSERT INTO jobs SELECT generate_series(1, 4), 0;
        CREATE FUNCTION take_lock(value int) RETURNS int LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN value; END'""")
    holder, reader, monitor = (database.open_connection() for _ in range(3))
    holder.execute(
        "BEGIN; SELECT pg_advisory_xact_lock(7); UPDATE jobs SET attempt_count = 5 WHERE id = 1")
    query = f"SELECT id, take_lock(attempt_count) FROM jobs ORDER BY id LIMIT 2 FOR UPDATE {policy}"
    result = start_thread(reader.execute, query)
    wait_query = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'advisory'"
    wait_until(lambda: result.done() or fetch_value(monitor, wait_query))
    holder.execute("COMMIT")
    check_equal(result.result().fetchall(), [(1, 5), (2, 0)])

"""LOCK-2: with SKIP LOCKED and NOWAIT, the calls of the select list precede each row's lock."""

import re

import pytest

from harness.concurrency import start_thread, wait_until
from harness.promises import check_equal, check_promise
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


def test_queue_query_reads_only_first_rows(database):
    database.run_script("""
        CREATE TABLE jobs (id int PRIMARY KEY, state int);
        SELECT create_distributed_table('jobs', 'id');
        INSERT INTO jobs SELECT generate_series(1, 20000), 0""")
    holder, reader = (database.open_connection() for _ in range(2))
    query = ("SELECT id, pg_sleep(0) FROM jobs WHERE state = 0 ORDER BY id LIMIT {}"
             " FOR UPDATE SKIP LOCKED")
    plan = reader.execute("EXPLAIN ANALYZE " + query.format(1)).fetchall()
    row_counts = [int(count) for line, in plan
                  for count in re.findall(r"Gather.*actual.*?rows=(\d+)", line)]
    check_promise(max(row_counts) < 5000, f"expected a page of rows; got {row_counts}")
    holder.execute("BEGIN")
    holder.execute(query.format(300))
    check_equal([row[0] for row in reader.execute(query.format(2))], [301, 302])

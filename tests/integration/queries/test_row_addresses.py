"""Writes by ctid beside a concurrent update of the row."""

import threading

import pytest

CANDIDATES = "SELECT ctid FROM jobs WHERE NOT is_done LIMIT 1"


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id)", ", PRIMARY KEY (id, queue)"])
def test_write_by_ctid_skips_an_updated_row(database, key):
    """Otherwise two sessions claim one job, or a batch deletes a row that no longer qualifies."""
    writer, other = database.open_connection(), database.open_connection(1)
    writer.execute(f"""
        CREATE TABLE jobs (id int, queue int, is_done bool, run_count int{key});
        SELECT create_distributed_table('jobs', 'id');
        INSERT INTO jobs VALUES (1, 1, false, 0)""")
    address = writer.execute("SELECT ctid::text FROM jobs").fetchone()[0]
    for statement in [
        f"UPDATE jobs SET run_count = run_count + 1 WHERE ctid = '{address}'",
        f"UPDATE jobs SET run_count = run_count + 1 WHERE ctid = ({CANDIDATES})",
        f"DELETE FROM jobs WHERE ctid IN ({CANDIDATES})",
        f"DELETE FROM jobs WHERE ctid = ANY (ARRAY({CANDIDATES}))",
        f"WITH batch AS ({CANDIDATES}) DELETE FROM jobs USING batch WHERE jobs.ctid = batch.ctid",
        f"SELECT FROM jobs WHERE ctid = '{address}' FOR UPDATE",
    ]:
        writer.execute("BEGIN; UPDATE jobs SET is_done = true")
        commit = threading.Timer(0.1, writer.execute, ["COMMIT"])
        commit.start()
        row_count = other.execute(statement).rowcount
        commit.join()
        assert row_count == 0, statement
        writer.execute("UPDATE jobs SET is_done = false")

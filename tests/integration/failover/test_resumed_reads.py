"""A partly fetched read survives a failover that follows compatible DDL."""

import pytest

from harness.promises import check_equal
from harness.statements import run_statement

ROW_COUNT = 120000


@pytest.mark.exclusive
def test_resumed_read_fails_after_ddl(start_cluster):
    """REP-18: a read continues after the first failover of its shard."""
    cluster = start_cluster(shards=6, workers=3, threads=1)
    connection, reader = cluster.open_connection(), cluster.open_connection()
    connection.execute("CREATE TABLE events (id int PRIMARY KEY, kind int, payload text)")
    connection.execute("SELECT create_distributed_table('events', 'id')")
    connection.execute(
        f"INSERT INTO events SELECT n, n, repeat('x', 250) FROM generate_series(1, {ROW_COUNT}) n"
    )
    reader.execute("BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT * FROM events")
    reader.execute("FETCH 10 c")
    connection.execute("SET lock_timeout = '5s'")
    connection.execute("CREATE INDEX ON events (kind)")
    cluster.kill_nodes("worker-1")
    result = run_statement(reader, "FETCH ALL c")
    check_equal(len(result) if isinstance(result, list) else result, ROW_COUNT - 10)

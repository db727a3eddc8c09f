"""statement_timeout of pipelined statements while the workers are unreachable."""

import time

import psycopg
import pytest

from harness.promises import check_promise

# A connection to a worker is closed after 3 s of silence.
MAX_ELAPSED_SECONDS = 2.5


@pytest.mark.namespaces
def test_grouped_inserts_ignore_statement_timeout(start_partitioned_cluster):
    """PRO-2, PRO-3: the timeout ends a group of INSERTs as early as a single one."""
    cluster = start_partitioned_cluster(workers=3, shards=4)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int PRIMARY KEY)")
    session.run_query("SELECT create_distributed_table('items', 'id')")
    cursor = session.connection.cursor()
    insertion = "INSERT INTO items VALUES (%s)"
    cursor.executemany(insertion, [(row_id,) for row_id in range(100, 130)])
    session.connection.pgconn.prepare(b"insertion", b"INSERT INTO items VALUES ($1)")
    session.run_query("SET statement_timeout = 100; BEGIN")
    cluster.block_links(["coordinator-1"], cluster.list_nodes("worker"))

    connection = session.connection.pgconn
    connection.enter_pipeline_mode()
    for row_id in range(6):
        connection.send_query_prepared(b"insertion", [b"%d" % row_id])
    start_time = time.monotonic()
    connection.pipeline_sync()
    assert connection.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
    elapsed_seconds = time.monotonic() - start_time
    check_promise(elapsed_seconds < MAX_ELAPSED_SECONDS, f"the error took {elapsed_seconds:.1f} s")

"""A cancel request ends the statement that has reached the coordinator before it."""

import signal
import time

import pytest

from harness.promises import check_equal
from harness.statements import receive_sqlstate

# After 2/3 s without statements, the next one first polls shard 0 for lost invalidations.
IDLE_SECONDS = 1.5


@pytest.mark.parametrize("message", ["Query", "Parse"])
def test_idle_coordinator_loses_cancel_request(start_cluster, message):
    """PRO-5: the request arrives while that poll waits for paused workers."""
    cluster = start_cluster(workers=3, coordinators=1, threads=1)
    connection = cluster.open_connection()
    connection.execute("SELECT pg_sleep(0)")
    time.sleep(IDLE_SECONDS)
    workers = cluster.list_nodes("worker")
    cluster.pause_nodes(*workers)
    try:
        if message == "Query":
            connection.pgconn.send_query(b"SELECT pg_sleep(20)")
        else:
            connection.pgconn.send_query_params(b"SELECT pg_sleep(20)", None)
        connection.cancel()
    finally:
        cluster.signal_nodes(signal.SIGCONT, *workers)
    check_equal(receive_sqlstate(connection), "57014")
    check_equal(connection.execute("SELECT 1").fetchall(), [(1,)])

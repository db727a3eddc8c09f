"""Large transactions that speculate."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.promises import check_promise
from harness.statements import get_sqlstate

CLIENT_COUNT = 12
ROW_COUNT = 2000
INCREMENT = "UPDATE counters SET amount = amount + 1 WHERE counter_id = 1"
SCHEMA = """
CREATE TABLE counters (counter_id int PRIMARY KEY, amount bigint);
CREATE TABLE documents (document_id int PRIMARY KEY, body text);
SELECT create_distributed_table('documents', 'document_id');
INSERT INTO counters VALUES (1, 0);
ALTER TABLE counters SET (speculative_increments = true);
"""


def run_increments(cluster, stop_event):
    with cluster.open_connection() as connection:
        while not stop_event.is_set():
            for statement in ("BEGIN", INCREMENT, "COMMIT"):
                connection.execute(statement)


@pytest.mark.exclusive
def test_speculating_transaction_cannot_spill(start_cluster):
    """MEM-2, HOT-1: a transaction of 200 MB commits after a speculative increment."""
    stop_event = threading.Event()
    cluster = start_cluster(threads=1, memory_mib=256)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor, cluster.open_connection() as loader:
        loader.execute(SCHEMA)
        try:
            for _ in range(CLIENT_COUNT):
                executor.submit(run_increments, cluster, stop_event)
            time.sleep(3)
            loader.execute("BEGIN")
            loader.execute(INCREMENT)
        finally:
            stop_event.set()
        for row_index in range(ROW_COUNT):
            sqlstate = get_sqlstate(
                loader, f"INSERT INTO documents VALUES ({row_index}, repeat('x', 100000))"
            )
            if sqlstate != "00000":
                check_promise(
                    False, f"expected {ROW_COUNT} inserted rows; got {sqlstate} at row {row_index}"
                )
                return
        sqlstate = get_sqlstate(loader, "COMMIT")
    check_promise(
        sqlstate == "00000",
        f"expected SQLSTATE 00000 from the COMMIT of {ROW_COUNT} rows; got {sqlstate}",
    )

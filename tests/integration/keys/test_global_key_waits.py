"""Row locks by a global unique key beside commits that are in doubt."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.local_cluster import LocalCluster
from harness.promises import check_equal, check_promise
from harness.session import Session
from harness.statements import run_statement


def repeat_update(connection, first_id, stop_event):
    update = f"UPDATE orders SET n = n + 1 WHERE id BETWEEN {first_id} AND {first_id + 19}"
    while not stop_event.is_set():
        run_statement(connection, update)


def measure_wait_during_pause(cluster, connection):
    name = cluster.get_nodes("coordinator")[1]["name"]
    time.sleep(1)
    cluster.signal_nodes(signal.SIGSTOP, name)
    try:
        start_time = time.monotonic()
        for code in range(100, 180, 20):
            run_statement(connection, f"SELECT FROM orders WHERE code = {code} FOR UPDATE NOWAIT")
        return time.monotonic() - start_time
    finally:
        cluster.signal_nodes(signal.SIGCONT, name)


@pytest.mark.exclusive
def test_global_key_ignores_nowait(tmp_path, request):
    """LOCK-6: NOWAIT does not wait for a paused coordinator's commit."""
    cluster = LocalCluster(tmp_path / "cluster", workers=3, coordinators=2)
    request.addfinalizer(cluster.stop_nodes)
    cluster.start_nodes()
    reader, *writers = (
        psycopg.connect(**cluster.get_connection_parameters(index), autocommit=True)
        for index in (0, 1, 1, 1, 1)
    )
    reader.execute("""CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE, n int);
        SELECT create_distributed_table('orders', 'id');
        INSERT INTO orders SELECT i, i - 1, 0 FROM generate_series(1, 200) i""")
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(writers)) as executor:
        for index, writer in enumerate(writers):
            executor.submit(repeat_update, writer, 100 + 20 * index, stop_event)
        try:
            for _ in range(8):
                seconds = measure_wait_during_pause(cluster, reader)
                check_promise(seconds < 2, f"four statements with NOWAIT took {seconds:.1f} s")
        finally:
            stop_event.set()


def test_global_primary_key_waits_for_open_writer(database):
    """LOCK-13: a conflict on another shard counts only once the row's writer has ended."""
    writer, inserter, observer = (
        Session(**database.get_connection_parameters()) for _ in range(3))
    writer.execute_script("""CREATE TABLE orders (id int PRIMARY KEY, buyer int, status text);
        SELECT create_distributed_table('orders', 'buyer');
        INSERT INTO orders VALUES (1, 1, 'new')""")
    other_buyer = writer.fetch_value("""SELECT min(buyer) FROM generate_series(2, 50) AS buyer
        WHERE get_shard_id_for_distribution_column('orders', buyer)
           <> get_shard_id_for_distribution_column('orders', 1)""")
    writer.execute_script("BEGIN; UPDATE orders SET status = 'canceled'")
    insertion = inserter.start_waiting_query(
        f"INSERT INTO orders VALUES (1, {other_buyer}, 'new')", observer)
    writer.execute_script("DELETE FROM orders WHERE buyer = 1; COMMIT")
    check_equal(insertion.result().sqlstate, None)
    check_equal(writer.run_query("SELECT buyer FROM orders"), [(other_buyer,)])
    for session in (writer, inserter, observer):
        session.close_connection()

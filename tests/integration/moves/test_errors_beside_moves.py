"""A planned cutover does not replace the error of a statement."""

import collections
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.promises import check_promise
from harness.statements import fetch_value, get_sqlstate

DURATION_SECONDS = 8


@pytest.mark.exclusive
def test_move_replaces_delayed_error(start_cluster):
    """MOVE-5: a check violation beside moves, writers and a pausing reader stays 23514."""
    cluster = start_cluster(workers=3, shards=8, threads=1)
    writer, violator, mover = (cluster.open_connection(0) for _ in range(3))
    reader = cluster.open_connection(1)
    writer.execute("""
        CREATE TABLE stock (id int PRIMARY KEY, quantity int CHECK (quantity >= 0));
        SELECT create_distributed_table('stock', 'id');
        INSERT INTO stock VALUES (1, 0)""")
    shard_id = fetch_value(writer, "SELECT get_shard_id_for_distribution_column('stock', 1)")
    targets = itertools.cycle(cluster.list_nodes("worker"))
    stop_event = threading.Event()

    def repeat_action(action):
        while not stop_event.is_set():
            action()

    def pause_reader():
        cluster.pause_nodes("coordinator-2")
        time.sleep(0.05)
        cluster.signal_nodes(signal.SIGCONT, "coordinator-2")

    actions = [
        pause_reader,
        lambda: get_sqlstate(reader, "SELECT count(*) FROM stock"),
        lambda: get_sqlstate(writer, "UPDATE stock SET quantity = 1 WHERE id = 1"),
        lambda: mover.execute(f"SELECT tessera_move_shard({shard_id}, '{next(targets)}')"),
    ]
    counts = collections.Counter()
    with ThreadPoolExecutor(len(actions)) as executor:
        futures = [executor.submit(repeat_action, action) for action in actions]
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            counts[get_sqlstate(violator, "UPDATE stock SET quantity = -1 WHERE id = 1")] += 1
        stop_event.set()
    for future in futures:
        future.result()
    check_promise(set(counts) == {"23514"}, f"expected only 23514; got {dict(counts)}")

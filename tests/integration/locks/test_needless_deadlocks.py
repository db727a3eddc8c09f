"""Row lock waits that PostgreSQL completes without 40P01."""

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal

LOCK_EVENT = "SELECT id FROM events WHERE id = 1 FOR UPDATE"
UPDATE_EVENT = "UPDATE events SET available = 50 WHERE id = {}"
UPSERT = """INSERT INTO inventory SELECT n, n, 1 FROM generate_series({}, {}) AS n
    ON CONFLICT (sku) DO UPDATE SET quantity = inventory.quantity + 1"""


@pytest.fixture
def observer(database):
    return database.open_session()


@pytest.fixture
def buyer(database):
    """Its open transaction has the KEY SHARE lock of event 1."""
    session = database.open_session()
    session.run_query("""
        CREATE TABLE events (id int PRIMARY KEY, available int);
        CREATE TABLE orders (id int PRIMARY KEY, event_id int REFERENCES events);
        INSERT INTO events VALUES (1, 100), (2, 100)""")
    session.run_query("BEGIN; INSERT INTO orders VALUES (1, 1)")
    return session


def test_overtaking_update_does_not_wait_for_itself(database, buyer, observer):
    """LOCK-2: after 16 waits, a transaction with other locks goes to the front of the queue."""
    futures = [database.open_session().start_waiting_query(LOCK_EVENT, observer) for _ in range(16)]
    seller = database.open_session()
    seller.run_query(f"BEGIN; {UPDATE_EVENT.format(2)}")
    futures.append(seller.start_waiting_query(f"{UPDATE_EVENT.format(1)}; COMMIT", observer))
    buyer.run_query("COMMIT")
    check_equal([future.result() for future in futures], [[(1,)]] * 16 + ["COMMIT"])


def test_update_overtakes_row_queue_in_deadlock(database, buyer, observer):
    """LOCK-4: the seller's update conflicts with a waiter, and with no holder."""
    seller = database.open_session()
    seller.run_query(f"BEGIN; {UPDATE_EVENT.format(2)}")
    futures = [session.start_waiting_query(text, observer) for session, text in [
        (database.open_session(), LOCK_EVENT),
        (seller, f"{UPDATE_EVENT.format(1)}; COMMIT"),
        (buyer, f"{UPDATE_EVENT.format(2)}; COMMIT")]]
    check_equal([future.result() for future in futures], [[(1,)], "COMMIT", "COMMIT"])


def test_global_upsert_repeats_in_row_order(database, observer):
    """LOCK-4: both transactions name the keys in ascending order, and the batch's is the older."""
    batch, single_rows = database.open_session(), database.open_session()
    batch.run_query(f"""
        CREATE TABLE inventory (sku int PRIMARY KEY, seller_id int, quantity int);
        SELECT create_distributed_table('inventory', 'seller_id'); {UPSERT.format(1, 8)}""")
    batch.run_query(f"BEGIN; {UPSERT.format(100, 100)}")
    single_rows.run_query(f"BEGIN; {UPSERT.format(1, 1)}")
    future = batch.start_waiting_query(f"{UPSERT.format(1, 8)}; COMMIT", observer)
    blocker_query = f"SELECT pg_blocking_pids({batch.connection.info.backend_pid})"
    results = []
    for sku in range(2, 9):
        wait_until(lambda: future.done() or observer.fetch_value(blocker_query))
        results.append(single_rows.try_query(UPSERT.format(sku, sku)))
    single_rows.run_query("COMMIT")
    check_equal([*results, future.result()], ["INSERT 0 1"] * 7 + ["COMMIT"])
    check_equal(observer.fetch_value("SELECT sum(quantity) FROM inventory"), 25)

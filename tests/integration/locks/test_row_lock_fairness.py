"""The queue of a row lock."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness.promises import check_promise

BUYER_COUNT = 40
MAX_OVERTAKER_COUNT = 8
QUEUEING_SECONDS = 0.15
SCHEMA = """
DROP TABLE IF EXISTS orders, listings;
CREATE TABLE listings (listing_id int PRIMARY KEY, price_cents int, sold int);
CREATE TABLE orders (order_id int PRIMARY KEY, listing_id int);
SELECT create_distributed_table('listings', 'listing_id');
SELECT create_distributed_table('orders', 'order_id');
INSERT INTO listings VALUES (1, 900, 0);
"""


def start_order(connection, order_id):
    connection.execute("BEGIN")
    connection.execute(f"INSERT INTO orders VALUES ({order_id}, 1)")
    connection.execute("UPDATE listings SET sold = sold + 1 WHERE listing_id = 1")


def count_overtakers(cluster, is_escrow):
    """Returns the number of buyers that start after the price UPDATE, and get the lock before it.
    """
    with (
        ThreadPoolExecutor() as executor,
        cluster.open_connection() as seller,
        cluster.open_connection() as holder,
        cluster.open_connection() as successor,
    ):
        seller.execute(SCHEMA)
        seller.execute("ALTER TABLE orders ADD FOREIGN KEY (listing_id) REFERENCES listings")
        if is_escrow:
            seller.execute("ALTER TABLE listings ALTER COLUMN sold SET (escrow = true)")
        for connection in (seller, holder, successor):
            connection.execute("SET statement_timeout = '60s'")

        start_order(holder, 0)
        price_update = executor.submit(
            seller.execute, "UPDATE listings SET price_cents = 1500 WHERE listing_id = 1"
        )
        time.sleep(1)
        overtaker_count = 0
        for order_id in range(1, BUYER_COUNT + 1):
            order = executor.submit(start_order, successor, order_id)
            wait([order], timeout=QUEUEING_SECONDS)
            holder.execute("COMMIT")
            order.result()
            holder, successor = successor, holder
            price_cents = holder.execute("SELECT price_cents FROM listings").fetchone()[0]
            if price_cents == 1500:
                break
            overtaker_count += 1
        holder.execute("COMMIT")
        price_update.result()
        return overtaker_count


def test_row_lock_waiter_starves_behind_foreign_key_upgrades(database):
    """HOT-3: at most 8 later buyers overtake a waiting UPDATE, although each holds KEY SHARE
    through a foreign key.
    """
    plain_count = count_overtakers(database, is_escrow=False)
    escrow_count = count_overtakers(database, is_escrow=True)
    check_promise(
        max(plain_count, escrow_count) <= MAX_OVERTAKER_COUNT,
        f"expected at most {MAX_OVERTAKER_COUNT} of {BUYER_COUNT} later buyers before the"
        f" waiting UPDATE; got {plain_count} with a plain column and {escrow_count} with an"
        " escrow column",
    )

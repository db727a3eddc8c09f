"""Sells all tickets of one listing on the server that PG* names, with and without escrow."""

import argparse
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

ROLLBACK_PROBABILITY = 0.1


def buy_tickets(buyer_id: int) -> int:
    """Buys until not even one ticket is left, and returns the number that were acknowledged."""
    generator = random.Random(buyer_id)
    ticket_count, max_quantity = 0, 4
    with psycopg.connect() as connection:
        while max_quantity > 0:
            quantity = generator.randint(1, max_quantity)
            try:
                connection.execute(
                    "UPDATE sale_listings SET available = available - %s WHERE id = 1", [quantity]
                )
            except psycopg.errors.CheckViolation:
                connection.rollback()
                max_quantity = quantity - 1
                continue
            connection.execute("INSERT INTO sale_orders VALUES (%s, %s)", [buyer_id, quantity])
            if generator.random() < ROLLBACK_PROBABILITY:
                connection.rollback()
            else:
                connection.commit()
                ticket_count += quantity
    return ticket_count


def run_sale(ticket_count: int, client_count: int, has_escrow: bool) -> bool:
    """Returns true if the sale stopped at exactly zero."""
    with psycopg.connect(autocommit=True) as connection:
        connection.execute(
            "DROP TABLE IF EXISTS sale_listings, sale_orders;"
            "CREATE TABLE sale_listings (id int PRIMARY KEY, available int CHECK (available >= 0));"
            "CREATE TABLE sale_orders (buyer_id int, quantity int);"
            "SELECT create_distributed_table('sale_listings', 'id');"
            "SELECT create_distributed_table('sale_orders', 'buyer_id');"
            f"INSERT INTO sale_listings VALUES (1, {ticket_count});"
            f"ALTER TABLE sale_listings ALTER COLUMN available SET (escrow = {has_escrow})"
        )
        start_time = time.monotonic()
        with ThreadPoolExecutor(client_count) as pool:
            acknowledged_count = sum(pool.map(buy_tickets, range(client_count)))
        seconds = time.monotonic() - start_time
        [(available_count, ordered_count)] = connection.execute(
            "SELECT available, (SELECT sum(quantity) FROM sale_orders) FROM sale_listings"
        ).fetchall()
        connection.execute("DROP TABLE sale_listings, sale_orders")
    print(f"escrow={has_escrow}: {available_count} available, {ordered_count} ordered,"
          f" {acknowledged_count} acknowledged, {seconds:.1f} s")
    return bool(available_count == 0 and ordered_count == acknowledged_count == ticket_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tickets", type=int, default=10000)
    parser.add_argument("--clients", type=int, default=128)
    arguments = parser.parse_args()
    results = [run_sale(arguments.tickets, arguments.clients, mode) for mode in (False, True)]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()

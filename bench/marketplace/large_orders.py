"""Loads the marketplace with orders that compress like real ones, in statements of bounded size.

It needs only psql and the PG* variables. First run `tessera bench load --buyers=1 --listings=1`,
and afterwards `tessera bench run --buyers=BUYERS`. Several machines can each load one part.
"""

import argparse
import os
import subprocess
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

ORDERS_PER_BUYER = 5
LISTING_COUNT = 1_000_000
RETRY_COUNT = 20
# The uncompressed key and value of one version of an order.
ORDER_SIZE = 250
INVENTORY_STATEMENT = """
INSERT INTO inventory (listing_id, seller_id, price_cents, available)
SELECT id, 1 + id * 7919 % 100000, 500 + id % 20000, 1000000000
FROM generate_series({}::bigint, {}::bigint) AS id"""
# Common words, numbers and two unique tokens, which LZ4 reduces to about a half.
ORDERS_STATEMENT = """
INSERT INTO orders (buyer_id, order_id, listing_id, quantity, amount_cents, status, details)
SELECT 1 + id / 5, 1 + id % 5, 1 + id * 7919 % 1000000, 1 + id % 4, 0, 'expired',
       'section ' || id * 31 % 397 || ', seat ' || id * 17 % 61 || ', mobile entry, card payment '
       || md5(id::text) || ', receipt by email to buyer' || id / 5 || '@example.com, ticket '
       || id * 2654435761 % 999999999989 || ', transfer allowed'
FROM generate_series({}::bigint, {}::bigint) AS id"""


def load_orders(environment: Mapping[str, str], buyer_count: int, client_count: int = 4,
                batch_size: int = 20000, part_index: int = 0, part_count: int = 1) -> None:
    statements = [
        template.format(first, min(first + batch_size, end) - 1)
        for template, start, end in (
            (INVENTORY_STATEMENT, 2, LISTING_COUNT + 1),
            (ORDERS_STATEMENT, ORDERS_PER_BUYER, buyer_count * ORDERS_PER_BUYER),
        )
        for first in range(start, end, batch_size)
    ][part_index::part_count]

    def run_statement(statement: str) -> None:
        # A failed attempt can have committed.
        for suffix in [""] + [" ON CONFLICT DO NOTHING"] * RETRY_COUNT:
            command = ["psql", "--no-psqlrc", "--quiet", f"--command={statement}{suffix}"]
            if subprocess.run(command, env=environment).returncode == 0:
                return
            time.sleep(1)
        raise RuntimeError(f"could not run {statement}")

    with ThreadPoolExecutor(client_count) as executor:
        list(executor.map(run_statement, statements))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--buyers", type=int, required=True)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--batch-size", type=int, default=20000, help="rows per statement")
    parser.add_argument("--parts", type=int, default=1)
    parser.add_argument("--part-index", type=int, default=0)
    arguments = parser.parse_args()
    load_orders(os.environ, arguments.buyers, arguments.clients, arguments.batch_size,
                arguments.part_index, arguments.parts)


if __name__ == "__main__":
    main()

"""Ordinary roles keep using healthy shards when shard 0 loses its majority."""

import asyncio
import itertools
import signal
import time

import asyncpg

from harness.cluster import ROLE_PASSWORD
from harness.placements import find_key, read_placements
from harness.promises import check_equal
from harness.statements import fetch_value


async def run_payments(cluster, buyer_id, paused_names):
    """Retries each payment after 40001, and returns the number of those errors."""
    options = cluster.get_asyncpg_options() | {"user": "checkout", "password": ROLE_PASSWORD}
    pool = await asyncpg.create_pool(**options)
    payment_ids, deadline, errors = itertools.count(), time.monotonic() + 6, []

    async def insert_payments():
        payment_id = next(payment_ids)
        while time.monotonic() < deadline:
            try:
                await pool.execute("INSERT INTO payments VALUES ($1, $2)", buyer_id, payment_id)
                payment_id = next(payment_ids)
            except asyncpg.SerializationError as error:
                errors.append(error)

    async def pause_workers():
        await asyncio.sleep(2)
        cluster.pause_nodes(*paused_names)

    try:
        await asyncio.gather(pause_workers(), *(insert_payments() for _ in range(10)))
    finally:
        pool.terminate()
    return len(errors)


def test_catalog_outage_repeats_payment_of_ordinary_role(start_cluster):
    """TX-1, REP-3: Neither an INSERT into a healthy shard nor the pool's reset gets 40001."""
    cluster = start_cluster(workers=5)
    cluster.create_role("checkout")
    owner = cluster.open_connection()
    owner.execute(
        "CREATE TABLE payments (buyer_id int, id int); GRANT ALL ON payments TO checkout;"
        "SELECT create_distributed_table('payments', 'buyer_id')"
    )
    assert cluster.wait_for_catch_up()
    placements = read_placements(owner)
    paused_names = set(placements[0][1][:2])
    shard_id = next(
        shard_id for shard_id, (primary, replicas) in placements.items()
        if primary not in paused_names and len(paused_names.intersection(replicas)) < 2
    )
    buyer_id = find_key(owner, "payments", shard_id)
    error_count = asyncio.run(run_payments(cluster, buyer_id, paused_names))
    # The owner's event loop may not have cached the table.
    cluster.signal_nodes(signal.SIGCONT, *paused_names)
    assert cluster.wait_for_catch_up()
    duplicate_count = fetch_value(
        owner, f"SELECT count(*) - count(DISTINCT id) FROM payments WHERE buyer_id = {buyer_id}"
    )
    check_equal(
        {"error_count": error_count, "duplicate_count": duplicate_count},
        {"error_count": 0, "duplicate_count": 0},
    )

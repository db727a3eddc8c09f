"""NOWAIT, SKIP LOCKED and lock_timeout react exactly to the locks of open transactions."""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.promises import check_promise
from harness.statements import fetch_value, get_sqlstate, receive_sqlstate, send_statement

SEAT_COUNT = 4000
BUILD_COUNT = 10


def build_indexes(connection):
    connection.execute("CREATE INDEX CONCURRENTLY seats_price ON seats (price)")
    for _ in range(BUILD_COUNT - 1):
        connection.execute("REINDEX INDEX CONCURRENTLY seats_price")


def lock_seat(connection, wait_clause):
    """Locks one random seat, and returns a description of the result."""
    query = (
        f"SELECT seat_id FROM seats WHERE seat_id = {random.randint(1, SEAT_COUNT)} FOR UPDATE"
        f" {wait_clause}"
    )
    try:
        return (
            "one row" if connection.execute(query).rowcount == 1 else f"no row from {wait_clause}"
        )
    except psycopg.errors.LockNotAvailable:
        return f"55P03 from {wait_clause}"


def test_concurrent_index_build_hides_unlocked_rows(start_cluster):
    """IDX-2, SQL-1: a concurrent index build makes no row appear locked."""
    schema = f"""
        CREATE TABLE seats (seat_id int PRIMARY KEY, price int);
        SELECT create_distributed_table('seats', 'seat_id');
        INSERT INTO seats SELECT seat_id, seat_id % 100
            FROM generate_series(1, {SEAT_COUNT}) AS seat_id;"""
    cluster = start_cluster(shards=16, threads=1)
    with ThreadPoolExecutor(1) as executor:
        buyer, administrator = cluster.open_connection(), cluster.open_connection()
        administrator.execute(schema)
        builds = executor.submit(build_indexes, administrator)
        result_counts = collections.Counter()
        while not builds.done():
            result_counts.update(
                lock_seat(buyer, wait_clause) for wait_clause in ("SKIP LOCKED", "NOWAIT")
            )
        builds.result()
    check_promise(
        set(result_counts) == {"one row"},
        f"expected one row from each query; got {dict(result_counts)}",
    )


ROW_COUNT = 150000
ROUND_COUNT = 3


@pytest.mark.exclusive
def test_nowait_fails_after_large_commit(start_cluster):
    """LOCK-5: the rows of a large transaction are free once its commit is acknowledged."""
    schema = f"""
        CREATE TABLE listings (listing_id int PRIMARY KEY, price int);
        CREATE INDEX ON listings (price);
        INSERT INTO listings SELECT listing_id, listing_id
            FROM generate_series(1, {ROW_COUNT}) AS listing_id;"""
    cluster = start_cluster(shards=4, threads=1, coordinators=1, memory_mib=2048)
    connection = cluster.open_connection()
    connection.execute(schema)
    query = f"SELECT price FROM listings WHERE listing_id = {ROW_COUNT}"
    sqlstates = []
    for _ in range(ROUND_COUNT):
        connection.execute("UPDATE listings SET price = price + 1")
        sqlstates.append(get_sqlstate(connection, f"{query} FOR UPDATE NOWAIT"))
    check_promise(
        set(sqlstates) == {"00000"}, f"expected 00000 from each FOR UPDATE NOWAIT; got {sqlstates}"
    )


SYNC_DELAY_MS = 100
MAX_WAIT_SECONDS = 1.5

STATEMENTS = (
    "SELECT * FROM seats WHERE code = 7 FOR UPDATE NOWAIT",
    "SELECT * FROM seats WHERE code = 7 ORDER BY price LIMIT 1 FOR UPDATE NOWAIT",
    "SELECT * FROM seats JOIN seats AS other USING (code) WHERE code = 7 FOR UPDATE NOWAIT",
    "SET lock_timeout = 100; UPDATE seats SET price = 1 WHERE code = 7",
    "SET lock_timeout = 100; SELECT * FROM seats WHERE code = 7 ORDER BY price LIMIT 1 FOR UPDATE",
)


@pytest.mark.exclusive
def test_shard_probe_ignores_nowait_and_lock_timeout(start_cluster, disk_faults):
    """LOCK-6, LOCK-1: with 64 shards, NOWAIT and lock_timeout end the wait for a row in doubt."""
    cluster = start_cluster(shards=64, threads=1)
    for name in cluster.list_nodes("worker"):
        cluster.set_sync_delay(name, SYNC_DELAY_MS)
    writer = cluster.open_connection()
    writer.execute(
        """
        CREATE TABLE seats (seat_id int PRIMARY KEY, code int, price int);
        SELECT create_distributed_table('seats', 'seat_id');
        CREATE INDEX ON seats (code);
        INSERT INTO seats SELECT seat_id, seat_id, 0 FROM generate_series(1, 200) AS seat_id;"""
    )
    waiters = [cluster.open_connection(1) for _ in STATEMENTS]
    for waiter, statement in zip(waiters, STATEMENTS):
        waiter.execute(statement)
    home_query = (
        "SELECT get_shard_id_for_distribution_column('seats', 7) ="
        " get_shard_id_for_distribution_column('seats', 100)"
    )
    assert not fetch_value(writer, home_query), "seat 7 is on the home shard, which is not prepared"

    writer.execute(
        "BEGIN; UPDATE seats SET price = 2 WHERE seat_id = 100; UPDATE seats SET price = 2 WHERE"
        " seat_id < 30"
    )
    send_statement(writer, "COMMIT")
    time.sleep(SYNC_DELAY_MS / 2000)
    cluster.pause_nodes("coordinator-1")
    time.sleep(3 * SYNC_DELAY_MS / 1000)
    assert (
        fetch_value(waiters[0], "SELECT count(*) FROM tessera_prepared_xacts") > 0
    ), "no shard is prepared"

    start_time = time.monotonic()
    for waiter, statement in zip(waiters, STATEMENTS):
        send_statement(waiter, statement)
    results = [
        (receive_sqlstate(waiter, 20), round(time.monotonic() - start_time, 1))
        for waiter in waiters
    ]
    has_held = all(
        sqlstate == "55P03" and seconds < MAX_WAIT_SECONDS for sqlstate, seconds in results
    )
    check_promise(
        has_held,
        f"expected 55P03 within {MAX_WAIT_SECONDS} s from each statement; got (SQLSTATE,"
        f" seconds) {results}",
    )

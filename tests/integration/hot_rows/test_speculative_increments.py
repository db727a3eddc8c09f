"""Applications that rely on the lock of an UPDATE get PostgreSQL's results on a hot row.

Most transactions only write after their increment, so that it speculates. No workload retries, so
an added 40001 or 40P01 fails the test.
"""

import random
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import psycopg
import pytest

from harness.promises import check_promise

CLIENT_COUNT = 12
TRANSACTION_COUNT_PER_CLIENT = 150
READER_FRACTION = 0.02

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


class HotRowWorkload:
    """Concurrent transactions that increment the item, sometimes read, and insert a sale."""

    def __init__(self, cluster, counter_definition, initial_value, has_early_readers=True):
        """Without `has_early_readers`, no client reads until two have shared the item's lock."""
        self.cluster = cluster
        self.has_early_readers = has_early_readers
        self.session = cluster.open_session()
        self.holder_ids = set()
        self.has_shared_lock = False
        self.session.run_query(f"""
            DROP TABLE IF EXISTS items, sales, totals;
            CREATE TABLE items (id int PRIMARY KEY, counter {counter_definition})
                WITH (speculative_increments);
            CREATE TABLE sales (id int PRIMARY KEY, number int);
            CREATE TABLE totals (id int PRIMARY KEY, total int) WITH (speculative_increments);
            SELECT create_distributed_table('items', 'id'), create_distributed_table('sales', 'id');
            INSERT INTO items VALUES (1, {initial_value})""")

    def run_clients(self, increment, read_number):
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for future in [
                executor.submit(self.run_client, index, increment, read_number)
                for index in range(CLIENT_COUNT)
            ]:
                future.result()

    def run_client(self, client_index, increment, read_number):
        generator = random.Random(client_index)
        session = self.cluster.open_session()
        with session.connection:
            for index in range(TRANSACTION_COUNT_PER_CLIENT):
                sale_id = index * CLIENT_COUNT + client_index
                session.run_query("BEGIN")
                try:
                    if not session.run_query(f"{increment} RETURNING id"):
                        return
                except psycopg.errors.CheckViolation:
                    return
                self.holder_ids.add(sale_id)
                time.sleep(0.002)
                self.has_shared_lock |= len(self.holder_ids) > 1
                self.holder_ids.remove(sale_id)
                may_read = self.has_early_readers or self.has_shared_lock
                is_reader = generator.random() < READER_FRACTION and may_read
                number = read_number(session) if is_reader else None
                session.run_query("INSERT INTO sales VALUES (%s, %s)", (sale_id, number))
                session.run_query("COMMIT")


def increment_total(session):
    if not session.run_query("UPDATE totals SET total = total WHERE id = 1 RETURNING id"):
        session.run_query("INSERT INTO totals VALUES (1, 0)")
    total = session.fetch_value("SELECT total + 1 FROM totals")
    session.run_query("UPDATE totals SET total = %s WHERE id = 1", (total,))
    return total


@pytest.mark.parametrize("has_early_readers", [True, False])
def test_increment_is_a_mutex(cluster, has_early_readers):
    workload = HotRowWorkload(cluster, "int", 0, has_early_readers)
    workload.run_clients("UPDATE items SET counter = counter + 1 WHERE id = 1", increment_total)
    assert workload.has_shared_lock
    numbers = workload.session.run_query("SELECT number FROM sales WHERE number > 0 ORDER BY 1")
    assert numbers and numbers == [(number + 1,) for number in range(len(numbers))]


def test_counter_has_no_gaps(cluster):
    def read_counter(session):
        counter = session.fetch_value("SELECT counter FROM items WHERE id = 1")
        time.sleep(0.005)
        assert session.fetch_value("SELECT count(*) FROM sales") == counter - 1
        return counter

    workload = HotRowWorkload(cluster, "bigint", 0)
    workload.run_clients("UPDATE items SET counter = counter + 1 WHERE id = 1", read_counter)
    assert workload.has_shared_lock
    assert workload.session.fetch_value("SELECT count(number) = count(DISTINCT number) FROM sales")
    assert (
        workload.session.fetch_value("SELECT counter FROM items")
        == CLIENT_COUNT * TRANSACTION_COUNT_PER_CLIENT
    )


def test_sell_out_stops_at_zero(cluster):
    stock = 1000
    for definition, guard in [("int", "AND counter >= 1"), ("numeric CHECK (counter >= 0)", "")]:
        workload = HotRowWorkload(cluster, definition, stock)
        workload.run_clients(
            f"UPDATE items SET counter = counter - 1 WHERE id = 1 {guard}",
            lambda session: session.fetch_value("SELECT counter FROM items WHERE id = 1"),
        )
        assert workload.has_shared_lock
        assert workload.session.run_query(
            "SELECT counter, (SELECT count(*) FROM sales) FROM items"
        ) == [(0, stock)]


def start_speculative_transactions(cluster, increment, preceding_statement=""):
    """Returns two sessions whose open transactions have run `increment` speculatively."""
    sessions = cluster.open_sessions(2)
    for session in sessions:
        session.run_query(f"BEGIN; {preceding_statement}; {increment}")
    return sessions


@pytest.mark.cluster_options(threads=1)
def test_first_increment_of_a_coordinator_shares_the_lock(cluster):
    increment = "UPDATE items SET counter = counter + 1 WHERE id = 1"
    observer = HotRowWorkload(cluster, "int", 0).session
    session = cluster.open_session(1)
    session.run_query("BEGIN")
    holders = start_speculative_transactions(cluster, increment)
    future = session.start_waiting_query(increment, observer)
    has_waited = not future.done()
    for holder in holders:
        holder.run_query("COMMIT")
    assert future.result().sqlstate is None
    check_promise(not has_waited, "the increment waited for the exclusive lock")


@pytest.mark.cluster_options(threads=1)
def test_speculation_starts_despite_mutex_readers(cluster):
    """The first total is inserted through the speculating thread, and the second is updated through
    another coordinator. The last two belong to transactions that share the item's lock."""
    increment = "UPDATE items SET counter = counter + 1 WHERE id = 1"
    observer = HotRowWorkload(cluster, "int", 0).session
    for coordinator_index in range(2):
        reader = cluster.open_session(coordinator_index)
        reader.run_query(f"BEGIN; {increment}")
        assert increment_total(reader) == coordinator_index + 1
        reader.run_query("COMMIT")
    first, second = start_speculative_transactions(cluster, increment)
    read = "SELECT total + 1 FROM totals"
    first_read = first.start_waiting_query(read, observer)
    assert not first_read.done()
    second.run_query("UPDATE totals SET total = 3 WHERE id = 1; COMMIT")
    assert first_read.result().rows == [(4,)]
    assert increment_total(first) == 4


def test_waiter_for_later_row_does_not_deadlock_with_revalidation(cluster):
    session = cluster.open_session()
    session.run_query("""
        CREATE TABLE items (id int PRIMARY KEY, counter int) WITH (speculative_increments);
        CREATE TABLE totals (id int PRIMARY KEY, total int);
        INSERT INTO items VALUES (1, 0);
        INSERT INTO totals VALUES (1, 0)""")
    reader, waiter = start_speculative_transactions(
        cluster, "UPDATE items SET counter = counter + 1 WHERE id = 1"
    )
    reader.run_query("UPDATE totals SET total = 1 WHERE id = 1")
    write = waiter.start_query("UPDATE totals SET total = total * 10 WHERE id = 1; COMMIT")
    assert reader.fetch_value("SELECT total FROM totals") == 1
    reader.run_query("COMMIT")
    assert write.result().sqlstate is None
    assert session.fetch_value("SELECT total FROM totals") == 10


def test_revalidation_keeps_foreign_key_lock(cluster):
    """`inserter` references the item's code, and waits for the exclusive lock behind `updater`,
    which changes that code."""
    session = cluster.open_session()
    session.run_query("""
        CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, counter int)
            WITH (speculative_increments);
        CREATE TABLE sales (id int PRIMARY KEY, code int REFERENCES items (code));
        INSERT INTO items VALUES (1, 7, 0)""")
    updater, inserter = start_speculative_transactions(
        cluster, "UPDATE items SET counter = counter + 1 WHERE id = 1"
    )
    inserter.run_query("INSERT INTO sales VALUES (1, 7)")
    futures = [
        updater.start_query("UPDATE items SET code = 8; COMMIT"),
        inserter.start_query("SELECT counter FROM items; COMMIT"),
    ]
    sqlstates = {future.result().sqlstate for future in futures}
    assert session.run_query("SELECT code FROM sales EXCEPT SELECT code FROM items") == []
    assert None in sqlstates and sqlstates - {None} in ({"40P01"}, {"23503"})


def test_table_option_stops_speculation_of_prepared_statement(cluster):
    increment = "UPDATE items SET counter = counter + 1 WHERE id = 1"
    session = cluster.open_session()
    session.run_query("""
        CREATE TABLE items (id int PRIMARY KEY, counter int) WITH (speculative_increments);
        INSERT INTO items VALUES (1, 0)""")
    clients = cluster.open_sessions(8)
    for client in clients:
        client.run_query(f"PREPARE increment AS {increment}")
        client.run_query("BEGIN; EXECUTE increment; COMMIT;" * 16)
    session.run_query("ALTER TABLE items SET (speculative_increments = false)")
    session.run_query(f"BEGIN; {increment}")
    waiters = {client.start_query("BEGIN; EXECUTE increment", 0.05): client for client in clients}
    session.run_query("COMMIT")
    while waiters:
        wait(waiters, timeout=30, return_when=FIRST_COMPLETED)
        completed_futures = wait(waiters, timeout=0.1).done
        assert len(completed_futures) == 1
        waiters.pop(completed_futures.pop()).run_query("COMMIT")


def test_skip_locked_waits_only_for_rows_locked_after_increment(cluster):
    session = cluster.open_session()
    session.run_query("""
        CREATE TABLE items (id int PRIMARY KEY, counter int) WITH (speculative_increments);
        INSERT INTO items SELECT generate_series(1, 4), 0""")
    claim = "SELECT id FROM items WHERE id > 1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
    increment = "UPDATE items SET counter = counter + 1 WHERE id = 1"
    first, _ = start_speculative_transactions(cluster, increment, preceding_statement=claim)
    assert session.run_query(claim) == [(4,)]
    first.run_query("UPDATE items SET counter = 1 WHERE id = 4")
    probe = session.start_query(claim, 0.1)
    first.run_query("COMMIT")
    assert probe.result().rows == [(4,)]

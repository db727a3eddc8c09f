"""Escrow and speculative increments cause no serialization failure in other statements."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.promises import check_equal, check_promise
from harness.statements import get_sqlstate, receive_sqlstate, send_statement


ESCROW_INCREMENT = "UPDATE balances SET balance_cents = balance_cents + 1"


def test_bulk_escrow_increment_fails_under_repeatable_read(start_cluster):
    """ESC-4, ESC-1: an escrow increment of 100,000 rows commits beside another increment."""
    cluster = start_cluster(memory_mib=256)
    session_a, session_b = cluster.open_connection(), cluster.open_connection()
    session_a.execute(
        """
        CREATE TABLE balances (seller_id int PRIMARY KEY, balance_cents bigint);
        ALTER TABLE balances ALTER COLUMN balance_cents SET (escrow = true);
        INSERT INTO balances SELECT seller_id, 0 FROM generate_series(1, 100000) AS seller_id;"""
    )
    session_a.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    session_b.execute(f"{ESCROW_INCREMENT} WHERE seller_id = 99000")
    sqlstate = get_sqlstate(session_a, f"{ESCROW_INCREMENT} WHERE seller_id >= 1; COMMIT")
    check_promise(
        sqlstate == "00000", f"expected SQLSTATE 00000 from the increment; got {sqlstate}"
    )


def begin_before_increment(cluster, row_count, isolation_level):
    """Returns a session whose snapshot precedes another session's increment of each row by 1."""
    session, other = cluster.open_connection(), cluster.open_connection()
    session.execute(f"""
        CREATE TABLE balances (seller_id int PRIMARY KEY, balance_cents bigint, region int);
        ALTER TABLE balances ALTER COLUMN balance_cents SET (escrow = true);
        INSERT INTO balances SELECT generate_series(1, {row_count}), 0, 0""")
    session.execute(f"BEGIN ISOLATION LEVEL {isolation_level}; SELECT 1")
    other.execute(ESCROW_INCREMENT)
    return session


def start_increment_of_changed_rows(cluster, row_count):
    """Returns a session that has added 10 to each row, after another session has added 1."""
    session = begin_before_increment(cluster, row_count, "REPEATABLE READ")
    check_equal(get_sqlstate(session, f"{ESCROW_INCREMENT} * 10"), "00000")
    return session


def count_balances(session):
    query = "SELECT balance_cents, count(*) FROM balances GROUP BY 1"
    return dict(session.execute(query).fetchall())


@pytest.mark.parametrize(
    "row_count", [60000, pytest.param(400000, marks=pytest.mark.exclusive)])
def test_increment_of_changed_rows_exceeds_memory(start_cluster, row_count):
    """ESC-3, ESC-4, MEM-2: such increments spill, and neither reveal nor lose the other ones."""
    session = start_increment_of_changed_rows(start_cluster(memory_mib=256), row_count)
    check_equal(count_balances(session), {10: row_count})
    for seller_id in (row_count * 2 // 3, row_count):
        condition = f"WHERE seller_id = {seller_id}"
        session.execute(f"{ESCROW_INCREMENT} * 100 {condition}; SAVEPOINT attempt")
        for statement in (
            f"UPDATE balances SET region = 1 {condition}",
            f"DELETE FROM balances {condition}",
            f"SELECT FROM balances {condition} FOR UPDATE",
            f"INSERT INTO balances VALUES ({seller_id}) ON CONFLICT (seller_id)"
            " DO UPDATE SET region = 1",
        ):
            session.execute(f"{ESCROW_INCREMENT} {condition}")
            check_equal(get_sqlstate(session, statement), "40001")
            session.execute("ROLLBACK TO attempt")
    check_equal(count_balances(session), {10: row_count - 2, 110: 2})
    session.execute("COMMIT")
    check_equal(count_balances(session), {11: row_count - 2, 111: 2})


@pytest.mark.exclusive
def test_serializable_increment_of_changed_rows_exceeds_memory(start_cluster):
    """MEM-2: a SERIALIZABLE increment of changed rows gets no 53200, which clients do not retry."""
    session = begin_before_increment(start_cluster(memory_mib=256), 400000, "SERIALIZABLE")
    sqlstate = get_sqlstate(session, f"{ESCROW_INCREMENT}; COMMIT")
    check_promise(sqlstate in ("00000", "40001"), f"expected 00000 or 40001; got {sqlstate}")


CONTENDER_COUNT = 8
# A coordinator speculates on a statement only after 16 safe commits.
WARM_UP_COUNT = 40
ROUND_COUNT = 3
INCREMENT = "UPDATE counters SET total = total + 1 WHERE counter_id = 1"


def increment_until_stopped(connection, stop_event):
    while not stop_event.is_set():
        connection.execute("BEGIN")
        get_sqlstate(connection, INCREMENT)
        time.sleep(0.002)
        get_sqlstate(connection, "COMMIT")


def begin_email_change(connection, email):
    connection.execute("BEGIN")
    connection.execute(INCREMENT)
    connection.execute(f"UPDATE users SET email = '{email}' WHERE user_id = 1")


def insert_order(writer, buyer, order_id):
    """Inserts one order while `writer` has locked its buyer's row for 2 s, and returns the
    SQLSTATE.
    """
    for index in range(WARM_UP_COUNT):
        begin_email_change(writer, f"{order_id}-{index}")
        writer.execute("COMMIT")
    begin_email_change(writer, order_id)
    send_statement(buyer, f"INSERT INTO orders VALUES ({order_id}, 1, 2)")
    sqlstate = receive_sqlstate(buyer, 2)
    writer.execute("COMMIT")
    return sqlstate or receive_sqlstate(buyer, 10)


def test_insert_with_two_foreign_keys_fails_instead_of_waiting(start_cluster):
    """ISO-1, HOT-1: an INSERT with two foreign keys waits for a row that a speculating transaction
    has locked.
    """
    cluster = start_cluster(shards=16, threads=1)
    with ThreadPoolExecutor(CONTENDER_COUNT) as executor:
        writer, buyer = cluster.open_connection(), cluster.open_connection()
        writer.execute(
            """
        CREATE TABLE counters (counter_id int PRIMARY KEY, total int);
        CREATE TABLE users (user_id int PRIMARY KEY, email text UNIQUE);
        CREATE TABLE orders (order_id int PRIMARY KEY, buyer_id int REFERENCES users,
                             seller_id int REFERENCES users);
        INSERT INTO counters VALUES (1, 0);
        ALTER TABLE counters SET (speculative_increments = true);
        INSERT INTO users VALUES (1, 'first'), (2, 'second');"""
        )
        stop_event = threading.Event()
        try:
            for _ in range(CONTENDER_COUNT):
                executor.submit(increment_until_stopped, cluster.open_connection(), stop_event)
            sqlstates = [insert_order(writer, buyer, order_id) for order_id in range(ROUND_COUNT)]
        finally:
            stop_event.set()
            writer.close()
    check_promise(set(sqlstates) == {"00000"}, f"expected 00000 from each INSERT; got {sqlstates}")

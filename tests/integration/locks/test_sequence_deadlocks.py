"""Lock cycles that include a sequence."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.promises import check_promise
from harness.statements import get_sqlstate

MAX_DETECTION_SECONDS = 10
UPDATE = "UPDATE settings SET amount = amount + 1 WHERE setting_id = 1"
SCHEMA = """
CREATE SEQUENCE order_ids;
CREATE TABLE settings (setting_id int PRIMARY KEY, amount int);
INSERT INTO settings VALUES (1, 0);
"""


def test_setval_deadlock_is_not_detected(database):
    """LOCK-1: a cycle through setval and ALTER SEQUENCE ends within 10 s."""
    with ThreadPoolExecutor() as executor:
        session_a, session_b = database.open_connection(), database.open_connection()
        session_a.execute(SCHEMA)
        for session in (session_a, session_b):
            session.execute("SET statement_timeout = '60s'")
        session_b.execute(f"BEGIN; {UPDATE}")
        session_a.execute("BEGIN; ALTER SEQUENCE order_ids RESTART WITH 10")
        update = executor.submit(get_sqlstate, session_a, f"{UPDATE}; COMMIT")
        time.sleep(1)
        start_time = time.monotonic()
        sqlstate_b = get_sqlstate(session_b, "SELECT setval('order_ids', 100); COMMIT")
        sqlstate_a = update.result()
        elapsed_seconds = time.monotonic() - start_time
    check_promise(
        {sqlstate_a, sqlstate_b} <= {"00000", "40P01"} and elapsed_seconds < MAX_DETECTION_SECONDS,
        f"expected 40P01 for one session within {MAX_DETECTION_SECONDS} s; got {sqlstate_a} for"
        f" A and {sqlstate_b} for B after {elapsed_seconds:.1f} s",
    )


def test_sequence_deadlock_is_not_detected(database):
    """LOCK-1, LOCK-3, F3: a cycle through nextval and TRUNCATE ... RESTART IDENTITY gives 40P01."""
    first, second = database.open_session(0), database.open_session(1)
    first.run_query(
        """
        CREATE TABLE orders (id serial PRIMARY KEY);
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts VALUES (1, 0)"""
    )
    first.run_query("BEGIN")
    first.run_query("TRUNCATE orders RESTART IDENTITY")
    second.run_query("BEGIN; UPDATE accounts SET balance = 1")
    futures = [second.start_blocked_query("SELECT nextval('orders_id_seq')")]
    start_time = time.monotonic()
    futures.append(first.start_query("UPDATE accounts SET balance = 2"))
    errors = [result for future in futures if str(result := future.result()).startswith("ERROR")]
    duration = time.monotonic() - start_time
    check_promise(
        errors == ["ERROR 40P01"] and duration < MAX_DETECTION_SECONDS,
        f"expected one 40P01 within {MAX_DETECTION_SECONDS} s; got {errors} after {duration:.0f} s",
    )

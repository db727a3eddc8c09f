"""The row lock that an UPDATE takes before it calls a session function."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import run_statement

SCHEMA = """
    CREATE SEQUENCE codes;
    CREATE TABLE orders (id int PRIMARY KEY, prefix text, code text UNIQUE, cents int);
    INSERT INTO orders VALUES (1, 'A', NULL, 0), (2, 'A', 'old', 0)"""
NEXT_CODE = "nextval('codes')::text"
# These change the key of row 1, and not that of row 2.
CONDITIONAL_ASSIGNMENTS = {
    "coalesce": f"code = coalesce(code, 'x' || {NEXT_CODE})",
    "searched_case": f"code = CASE WHEN code IS NULL THEN {NEXT_CODE} ELSE code END",
    "simple_case": f"code = CASE id WHEN 2 THEN code ELSE {NEXT_CODE} END",
    "joined_column": f"""
        code = coalesce(new_code, {NEXT_CODE})
        FROM (VALUES (1, NULL), (2, 'old')) changes (id, new_code) WHERE changes.id = orders.id""",
    "other_column": "code = coalesce(code, 'new'), cents = nextval('codes')",
}
CHANGING_ASSIGNMENTS = CONDITIONAL_ASSIGNMENTS | {
    "coalesce_prefix": f"code = coalesce(prefix, '') || {NEXT_CODE}",
    "case_prefix": f"code = CASE WHEN cents = 0 THEN 'A' ELSE 'B' END || {NEXT_CODE}",
}
PRESERVING_ASSIGNMENTS = CONDITIONAL_ASSIGNMENTS | {
    "volatile_condition": f"code = CASE WHEN nextval('codes') > 0 THEN code ELSE {NEXT_CODE} END",
    "unused_subquery": f"code = coalesce(code, (SELECT max(prefix) FROM orders), {NEXT_CODE})",
    "unused_error": f"code = coalesce(code, (1 / cents)::text, {NEXT_CODE})",
}


def format_update(assignments, order_id):
    keyword = "AND" if "WHERE" in assignments else "WHERE"
    return f"UPDATE orders SET {assignments} {keyword} orders.id = {order_id}"


@pytest.fixture
def holder(database):
    """A connection that has the KEY SHARE lock of each order."""
    connection = database.open_connection()
    connection.execute(SCHEMA)
    connection.execute("BEGIN; SELECT FROM orders FOR KEY SHARE")
    return connection


def check_key_update(database, holder, assignments):
    """Checks that `holder` can update order 1 while an UPDATE with `assignments` waits for it."""
    writer = database.open_connection()
    query = f"SELECT pg_blocking_pids({writer.info.backend_pid})"
    update = format_update(assignments, 1)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_statement, writer, update)
        try:
            wait_until(lambda: future.done() or holder.execute(query).fetchone()[0])
            result = run_statement(holder, "UPDATE orders SET cents = cents + 1 WHERE id = 1")
        finally:
            holder.execute("COMMIT")
    check_equal([result, future.result()], ["ok", "ok"])


@pytest.mark.parametrize("case", CHANGING_ASSIGNMENTS)
def test_conditional_key_value_deadlocks(database, holder, case):
    """LOCK-4: an UPDATE that changes a key holds no weaker lock while it waits for KEY SHARE."""
    check_key_update(database, holder, CHANGING_ASSIGNMENTS[case])


def test_unpredictable_key_value_deadlocks(database, holder):
    """LOCK-4: the same holds if a session function selects the branch that changes the key."""
    assignments = "code = CASE WHEN nextval('codes') > 0 THEN 'new' ELSE code END"
    check_key_update(database, holder, assignments)


@pytest.mark.parametrize("case", PRESERVING_ASSIGNMENTS)
def test_preserved_key_takes_weaker_lock(database, holder, case):
    """LOCK-2: an UPDATE that leaves the key unchanged does not wait for KEY SHARE."""
    writer = database.open_connection()
    writer.execute("SET lock_timeout = '10s'")
    check_equal(run_statement(writer, format_update(PRESERVING_ASSIGNMENTS[case], 2)), "ok")

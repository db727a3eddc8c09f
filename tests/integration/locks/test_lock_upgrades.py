"""Lock waits that end without an error in PostgreSQL. Cases named "control" omit the trigger."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.promises import check_equal
from harness.statements import get_sqlstate

SCHEMA = """
    CREATE TABLE users (id int PRIMARY KEY, code int UNIQUE, cents int, base int,
                        doubled int GENERATED ALWAYS AS (base * 2) STORED UNIQUE);
    CREATE TABLE orders (user_id int REFERENCES users, cents int);
    CREATE TABLE notes (user_id int);
    CREATE SEQUENCE codes START 100;
    INSERT INTO users VALUES (1, 1, 100, 1);
    INSERT INTO orders VALUES (1, 50)"""
INCREMENT = "UPDATE users SET cents = cents + 1 WHERE id = 1"
ADD_ORDER = "INSERT INTO orders VALUES (1, 1)"
ADD_COLUMN = "ALTER TABLE users ADD note text"
CREATE_INDEX = "CREATE INDEX ON users (cents)"
JOIN = "SELECT id FROM users u JOIN orders o ON user_id = id WHERE o.cents <= u.cents"
# The holder's first statement, the waiter's statement, and the holder's second statement.
CASES = {
    "control_join": (INCREMENT, f"{JOIN} + 0.5 FOR UPDATE", "SELECT"),
    "volatile_join": (INCREMENT, f"{JOIN} + random() FOR UPDATE", "SELECT"),
    "control_key": (ADD_ORDER, "UPDATE users SET code = 2 WHERE id = 1", INCREMENT),
    "key_upsert": (
        ADD_ORDER, "INSERT INTO users VALUES (1) ON CONFLICT (id) DO UPDATE SET code = 2", INCREMENT
    ),
    "key_nextval": (ADD_ORDER, "UPDATE users SET code = nextval('codes') WHERE id = 1", INCREMENT),
    "key_generated": (ADD_ORDER, "UPDATE users SET base = 2 WHERE id = 1", INCREMENT),
    "control_table": (INCREMENT, CREATE_INDEX, ADD_COLUMN),
    "table_earlier_ddl": (INCREMENT, f"CREATE TABLE other (); {CREATE_INDEX}", ADD_COLUMN),
    "table_foreign_key": (
        INCREMENT, "ALTER TABLE notes ADD FOREIGN KEY (user_id) REFERENCES users", "LOCK users"
    ),
    "table_reference": (INCREMENT, "CREATE TABLE other (id int REFERENCES users)", "LOCK users"),
    "table_share": (INCREMENT, "BEGIN; LOCK users IN SHARE MODE; COMMIT", ADD_COLUMN),
}


def collect_sqlstates(server, first_statement, waiting_statement, second_statement):
    with server.open_connection() as holder, server.open_connection() as waiter:
        holder.execute(SCHEMA)
        holder.execute(f"BEGIN; {first_statement}")
        with ThreadPoolExecutor() as executor:
            future = executor.submit(get_sqlstate, waiter, waiting_statement)
            time.sleep(0.5)
            assert not future.done()
            holder_sqlstate = get_sqlstate(holder, second_statement)
            holder.execute("COMMIT")
        waiter.execute("ROLLBACK")
        return holder_sqlstate, future.result()


@pytest.mark.parametrize("case", CASES)
def test_lock_wait_ends_without_error(database, case):
    """ISO-1, LOCK-4, DDL-3: there is no 40001 or 40P01."""
    check_equal(collect_sqlstates(database, *CASES[case]), ("00000", "00000"))

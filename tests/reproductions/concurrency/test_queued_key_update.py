"""The lock queue of a referenced row whose unique column is updated."""

import time
from concurrent.futures import ThreadPoolExecutor

from reproductions.harness.promises import check_equal
from reproductions.harness.statements import try_statement

SCHEMA = """
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, order_count int);
CREATE TABLE orders (id int PRIMARY KEY, user_id int REFERENCES users);
INSERT INTO users VALUES (1, 'old', 0);
"""
INCREMENT = "UPDATE users SET order_count = order_count + 1 WHERE id = 1"


def run_queued_updates(open_connection, assignment):
    """Returns the SQLSTATEs of an UPDATE with `assignment` and of a later KEY SHARE holder's."""
    buyer, holder, editor = (open_connection() for _ in range(3))
    buyer.execute(SCHEMA)
    buyer.execute("BEGIN; INSERT INTO orders VALUES (1, 1)")
    holder.execute(f"BEGIN; {INCREMENT}")
    with ThreadPoolExecutor(2) as executor:
        edit = executor.submit(try_statement, editor, f"UPDATE users SET {assignment} WHERE id = 1")
        time.sleep(1)
        purchase = executor.submit(try_statement, buyer, f"{INCREMENT}; COMMIT")
        time.sleep(1)
        holder.execute("COMMIT")
        return [edit.result(), purchase.result()]


def test_queued_key_update_deadlocks_with_key_share_holder(database):
    """LOCK-4: a KEY SHARE holder's UPDATE overtakes a queued UPDATE of a unique column."""
    check_equal(run_queued_updates(database.open_connection, "email = 'new'"), [None, None])

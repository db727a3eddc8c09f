"""The lock queue of a referenced row whose unique column is updated."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.promises import check_equal
from harness.statements import try_statement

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


def test_key_share_holder_updates_row_before_waiting_key_update(database):
    """LOCK-4: an UPDATE of a unique column holds no lock while it waits for a KEY SHARE holder."""
    buyer, editor = database.open_session(), database.open_session()
    buyer.run_query(SCHEMA)
    buyer.run_query("BEGIN; INSERT INTO orders VALUES (1, 1)")
    edit = editor.start_blocked_query("UPDATE users SET email = 'new' WHERE id = 1")
    check_equal([buyer.try_query(f"{INCREMENT}; COMMIT"), edit.result()], ["COMMIT", "UPDATE 1"])

"""A statement that selects by one key of a global unique index runs once on its row."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal, check_promise

SCHEMA = """
    CREATE TABLE payments (id int PRIMARY KEY, reference text UNIQUE, amount float8);
    SELECT create_distributed_table('payments', 'id');
    INSERT INTO payments VALUES (1, 'a', 0.5)
"""
STATEMENTS = {
    "update": "UPDATE payments SET amount = amount * 2 WHERE reference = 'a'",
    "delete": "DELETE FROM payments WHERE reference = 'a'",
    "lock": "SELECT * FROM payments WHERE reference = 'a' FOR UPDATE",
}


def count_rows_after_wait(database, write_template, statement):
    """Returns the row count of `statement`, after a wait for `write_template` with each new_id."""
    holder, waiter = database.open_connection(), database.open_connection()
    holder.execute(SCHEMA)
    query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
    row_counts = []
    for new_id in (1, 2, 3):
        holder.execute("DELETE FROM payments; INSERT INTO payments VALUES (1, 'a', 10)")
        with ThreadPoolExecutor(1) as executor, holder.transaction():
            holder.execute(write_template.format(new_id=new_id))
            future = executor.submit(waiter.execute, statement)
            wait_until(lambda: holder.execute(query).fetchone()[0])
        row_counts.append(future.result().rowcount)
    return row_counts


@pytest.mark.parametrize("name", STATEMENTS)
def test_waiter_writes_reinserted_row(database, name):
    """ISO-6, SQL-1: the waiter skips the deleted row and does not see its replacement."""
    write = "DELETE FROM payments WHERE id = 1; INSERT INTO payments VALUES ({new_id}, 'a', 77)"
    check_equal(count_rows_after_wait(database, write, STATEMENTS[name]), [0, 0, 0])


@pytest.mark.parametrize("name", STATEMENTS)
def test_waiter_finds_relocated_row(database, name):
    """ISO-6, SQL-1: the waiter acts on a row that an UPDATE has moved to another shard."""
    write = "UPDATE payments SET id = {new_id} WHERE id = 1"
    check_equal(count_rows_after_wait(database, write, STATEMENTS[name]), [1, 1, 1])


@pytest.mark.parametrize("command", ["SELECT id FROM payments", "UPDATE payments SET amount = 0.5"])
def test_volatile_filter_runs_twice(database, command):
    """SQL-1: random() < 0.5 accepts half of 1,000 lookups, within 7.9 standard deviations."""
    connection = database.open_connection()
    connection.execute(SCHEMA)
    statement = f"{command} WHERE reference = 'a' AND random() < amount"
    with connection.transaction():
        row_count = sum(connection.execute(statement).rowcount for _ in range(1000))
    check_promise(375 < row_count < 625, f"row_count is {row_count}, expected about 500")

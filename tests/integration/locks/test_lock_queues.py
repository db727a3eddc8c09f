"""Requests that queue for a table lock complete in order, and are visible while they wait."""

import pytest

from harness.promises import check_equal

CREATE_TABLES = """
    CREATE TABLE orders (id int PRIMARY KEY, amount int);
    SELECT create_distributed_table('orders', 'id');
    CREATE TABLE lines (order_id int);
    INSERT INTO orders SELECT n, n FROM generate_series(1, 40) n"""
# The row is not on the table's first shard.
UPDATE_ROW = "UPDATE orders SET amount = 0 WHERE id = 5"
UPDATE_ALL = "UPDATE orders SET amount = 1"
CREATE_INDEX = "CREATE INDEX ON orders (amount)"
LOCK_SHARE = "BEGIN; LOCK orders IN SHARE MODE; COMMIT"


@pytest.fixture
def writer(database):
    session = database.open_session()
    session.run_query(CREATE_TABLES)
    return session


@pytest.mark.parametrize(
    "statement, tag",
    [
        (CREATE_INDEX, "CREATE INDEX"),
        ("ALTER TABLE lines ADD FOREIGN KEY (order_id) REFERENCES orders", "ALTER TABLE"),
    ],
    ids=["index", "foreign_key"],
)
def test_queued_ddl_statements_deadlock(database, writer, statement, tag):
    """DDL-3, LOCK-4: two autocommit DDL statements that wait for one writer both succeed."""
    writer.run_query(f"BEGIN; {UPDATE_ALL}")
    futures = [
        database.open_session().start_blocked_query(text)
        for text in (statement, "CREATE TABLE payments (order_id int REFERENCES orders)")
    ]
    writer.run_query("COMMIT")
    check_equal([future.result() for future in futures], [tag, "CREATE TABLE"])


@pytest.mark.parametrize(
    "begin, second_write",
    [("BEGIN", UPDATE_ALL), ("BEGIN; SAVEPOINT nested", UPDATE_ROW)],
    ids=["all_shards", "savepoint"],
)
def test_two_share_requests_deadlock_with_writer(database, writer, begin, second_write):
    """LOCK-4: a writer for which two SHARE requests wait can write to the table again."""
    writer.run_query(f"{begin}; {UPDATE_ROW}")
    futures = [database.open_session().start_blocked_query(LOCK_SHARE) for _ in range(2)]
    futures.append(writer.start_query(f"{second_write}; COMMIT"))
    check_equal([future.result() for future in futures], ["COMMIT"] * len(futures))


@pytest.mark.parametrize(
    "statement",
    [
        "LOCK orders IN SHARE MODE",
        "LOCK orders IN SHARE ROW EXCLUSIVE MODE",
        "LOCK orders IN EXCLUSIVE MODE",
        "LOCK orders",
        "ALTER TABLE orders ADD note text",
        "TRUNCATE orders",
    ],
)
def test_lock_upgrade_deadlocks_with_waiting_index_build(database, writer, statement):
    """DDL-3, LOCK-4: a writer for which CREATE INDEX waits can take a stronger table lock."""
    writer.run_query(f"BEGIN; {UPDATE_ROW}")
    future = database.open_session().start_blocked_query(CREATE_INDEX)
    result = writer.try_query(f"{statement}; COMMIT")
    check_equal([result, future.result()], ["COMMIT", "CREATE INDEX"])

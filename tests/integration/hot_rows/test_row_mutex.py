"""Row locks that protect work on other connections."""

from concurrent.futures import ThreadPoolExecutor

from harness.promises import check_promise
from harness.statements import fetch_value

CLIENT_COUNT = 16
DEPOSITS_PER_CLIENT = 100
SCHEMA = """
CREATE TABLE mutexes (id int PRIMARY KEY, lock_count bigint NOT NULL);
CREATE TABLE wallets (id int PRIMARY KEY, balance bigint NOT NULL);
INSERT INTO mutexes VALUES (1, 0);
INSERT INTO wallets VALUES (1, 0);
"""


def make_deposits(cluster):
    with cluster.open_connection() as locker, cluster.open_connection() as writer:
        for _ in range(DEPOSITS_PER_CLIENT):
            with locker.transaction():
                locker.execute(
                    "UPDATE mutexes SET lock_count = lock_count + 1 WHERE id = %s",
                    [1],
                    prepare=True,
                )
                balance = fetch_value(writer, "SELECT balance FROM wallets WHERE id = 1")
                writer.execute("UPDATE wallets SET balance = %s WHERE id = 1", [balance + 1])


def test_hot_row_update_is_no_mutex_by_default(start_cluster):
    """ISO-1: with default settings, an increment's row lock excludes other transactions."""
    cluster = start_cluster()
    connection = cluster.open_connection()
    connection.execute(SCHEMA)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(make_deposits, [cluster] * CLIENT_COUNT))
    expected = CLIENT_COUNT * DEPOSITS_PER_CLIENT
    actual = fetch_value(connection, "SELECT balance FROM wallets")
    check_promise(actual == expected, f"expected the balance {expected}; got {actual}")

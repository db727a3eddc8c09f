"""Checks what joins and cursors see while other statements change their tables."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster


def create_tables(cluster: LocalCluster) -> None:
    with cluster.open_connection() as connection:
        for name in ("accounts", "credits"):
            connection.execute(f"DROP TABLE IF EXISTS {name}")
            connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, amount int)")
            connection.execute(f"SELECT create_distributed_table('{name}', 'id')")
            connection.execute(f"INSERT INTO {name} SELECT n, n FROM generate_series(1, 50) n")


def test_server_side_cursor_keeps_its_snapshot(shared_cluster: LocalCluster) -> None:
    create_tables(shared_cluster)
    with shared_cluster.open_connection(autocommit=False) as connection:
        with connection.cursor("rows") as cursor:
            cursor.execute("SELECT id FROM accounts WHERE id > %s UNION ALL SELECT 0", [10])
            first_rows = cursor.fetchmany(5)
            connection.execute("DELETE FROM accounts")
            assert len(first_rows) + len(cursor.fetchall()) == 41


@pytest.mark.parametrize(("statement", "expected_amount"), [
    ("UPDATE accounts a SET amount = a.amount + c.amount FROM credits c WHERE c.id = a.id", 114),
    ("UPDATE accounts a SET amount = 0 FROM credits c WHERE c.amount = a.amount", 107),
    ("UPDATE accounts a SET amount = amount + (SELECT amount FROM credits WHERE id = a.id)", 114),
    ("UPDATE accounts a SET amount = (SELECT a.amount + 1 FROM credits WHERE id = a.id)", 108),
])
def test_update_uses_the_newest_row_version(
    shared_cluster: LocalCluster, statement: str, expected_amount: int
) -> None:
    create_tables(shared_cluster)
    with (
        ThreadPoolExecutor() as executor,
        shared_cluster.open_connection() as waiter,
        shared_cluster.open_connection() as observer,
        shared_cluster.open_connection(autocommit=False) as holder,
    ):
        holder.execute("UPDATE accounts SET amount = amount + 100 WHERE id = 7")
        update = executor.submit(waiter.execute, statement)
        wait_until(lambda: observer.execute("SELECT FROM tessera_lock_waits").rowcount)
        holder.commit()
        update.result()
        row = holder.execute("SELECT amount FROM accounts WHERE id = 7").fetchone()
        assert row == (expected_amount,)

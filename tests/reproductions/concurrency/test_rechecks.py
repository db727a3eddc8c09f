"""After a lock wait, a READ COMMITTED statement has the result that it has in PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from reproductions.harness.promises import check_equal

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, cents int);
    CREATE TABLE payments (id int PRIMARY KEY, cents int);
    CREATE TABLE fees (cents int PRIMARY KEY, fee int);
    INSERT INTO orders SELECT generate_series(1, 8), 100;
    INSERT INTO payments TABLE orders;
    INSERT INTO fees VALUES (70, 7), (100, 10)"""
DISTRIBUTE = """
    SELECT create_distributed_table('orders', 'id');
    SELECT create_distributed_table('payments', 'id')"""
CHANGE_ORDER = "UPDATE orders SET cents = 70 WHERE id = 6"
CHANGE_BOTH = f"{CHANGE_ORDER}; UPDATE payments SET cents = 70 WHERE id = 6"
JOIN = "SELECT * FROM orders o JOIN payments p USING (id) WHERE p.cents <= o.cents"
CASES = {
    "join": (CHANGE_BOTH, f"{JOIN} FOR UPDATE"),
    "join_mismatch": (CHANGE_ORDER, f"{JOIN} ORDER BY id LIMIT 6 FOR UPDATE"),
    "join_of_one_table": (CHANGE_BOTH, f"{JOIN} FOR UPDATE OF o"),
    "subquery": (CHANGE_BOTH, f"SELECT id FROM ({JOIN} FOR UPDATE) locked"),
    "update_from": (
        CHANGE_BOTH,
        "UPDATE orders o SET cents = 0 FROM payments p WHERE p.id = o.id AND p.cents <= o.cents",
    ),
    "delete_using": (
        CHANGE_BOTH,
        "DELETE FROM orders o USING payments p WHERE p.id = o.id AND p.cents <= o.cents",
    ),
}


def run_after_wait(server, setup, write, statement):
    """Returns the rows of `statement`, which waits for `write`, and then those of the table."""
    with server.open_connection() as blocker, server.open_connection() as waiter:
        blocker.execute(setup)
        query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
        with ThreadPoolExecutor() as executor:
            blocker.execute(f"BEGIN; {write}")
            future = executor.submit(waiter.execute, statement)
            try:
                wait_until(lambda: future.done() or blocker.execute(query).fetchone()[0])
            finally:
                blocker.execute("COMMIT")
        table_rows = blocker.execute("TABLE orders ORDER BY id").fetchall()
        blocker.execute("DROP TABLE orders, payments, fees CASCADE")
        cursor = future.result()
        return sorted(cursor.fetchall()) if cursor.description else cursor.rowcount, table_rows


@pytest.mark.parametrize("distribution", ["", DISTRIBUTE], ids=["one_shard", "distributed"])
@pytest.mark.parametrize("case", CASES)
def test_result_after_lock_wait(database, postgres, case, distribution):
    """ISO-1, SQL-1: no row is lost or changed twice, and there is no 40001."""
    expected = run_after_wait(postgres, SCHEMA, *CASES[case])
    check_equal(run_after_wait(database, f"{SCHEMA}; {distribution}", *CASES[case]), expected)

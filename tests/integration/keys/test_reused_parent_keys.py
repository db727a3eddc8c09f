"""Foreign key checks after the reuse of a concurrently deleted key."""

import pytest

from harness.promises import check_promise


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize(
    "rows",
    [
        pytest.param("(1, NULL, 'old')", id="deleted_unique_key"),
        pytest.param("(1, 1, NULL), (2, 999, NULL)", id="key_that_never_existed"),
    ],
)
def test_reused_key_admits_orphan(database, rows, level):
    """CON-3: no committed payment lacks its order."""
    session, other = database.open_session(), database.open_session()
    session.run_query(
        """CREATE TABLE orders (order_id int PRIMARY KEY, code text UNIQUE);
        CREATE TABLE payments (payment_id int PRIMARY KEY, order_id int REFERENCES orders,
                               code text REFERENCES orders (code));
        SELECT create_distributed_table('orders', 'order_id');
        SELECT create_distributed_table('payments', 'payment_id');
        INSERT INTO orders VALUES (1, 'old')"""
    )
    session.run_query(f"BEGIN ISOLATION LEVEL {level}; SELECT 1")
    other.run_query("DELETE FROM orders WHERE order_id = 1")
    session.try_query("INSERT INTO orders VALUES (1, 'new')")
    session.try_query(f"INSERT INTO payments VALUES {rows}")
    session.try_query("COMMIT")
    orphans = other.run_query(
        """SELECT * FROM payments p WHERE NOT EXISTS
        (SELECT FROM orders o WHERE o.order_id = p.order_id OR o.code = p.code)"""
    )
    check_promise(orphans == [], f"expected no payment without an order; got {orphans}")

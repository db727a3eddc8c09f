"""A write that matches no row takes its reserved id."""

import pytest

from harness.promises import check_equal


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE orders SET total = 1 WHERE code = 7",
        "DELETE FROM orders WHERE false",
        "INSERT INTO orders SELECT * FROM orders",
        "WITH deleted AS (DELETE FROM orders WHERE code = 7 RETURNING 1) TABLE deleted",
    ],
)
def test_write_without_match_keeps_reserved_id(database, statement):
    """TX-2, TX-5: two write transactions get different ids, and each has its own status."""
    session = database.open_session()
    session.run_query(
        """CREATE TABLE orders (order_id int PRIMARY KEY, code int UNIQUE, total int);
        SELECT create_distributed_table('orders', 'order_id')"""
    )
    first_id = session.fetch_value("SELECT tessera_next_xact_id()")
    session.run_query(statement)
    check_equal(session.fetch_value(f"SELECT pg_xact_status('{first_id}')"), "committed")
    assert session.fetch_value("SELECT tessera_next_xact_id()") != first_id

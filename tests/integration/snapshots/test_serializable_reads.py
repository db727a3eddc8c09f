"""SERIALIZABLE validates everything that a transaction has learned."""

import time

import pytest

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def test_serializable_detects_delete_after_garbage_collection(cluster):
    """`first` reads a user. `second` sees no login and deletes the user. The coordinator of `first`
    is paused for 20 s, and `first` then inserts a login.
    """
    first, second = cluster.open_session(coordinator_index=1), cluster.open_session()
    second.run_query("""
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE logins (user_id int PRIMARY KEY);
        INSERT INTO users VALUES (1)""")
    first.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM users WHERE id = 1")
    second.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM logins WHERE user_id = 1")
    second.run_query("DELETE FROM users WHERE id = 1; COMMIT")
    with cluster.pause_node("coordinator-2"):
        for user_id in range(2, 202):
            second.run_query(f"INSERT INTO users VALUES ({user_id})")
            time.sleep(0.1)
        second.run_query("INSERT INTO users SELECT generate_series(1000, 1400)")
    time.sleep(1)
    result = first.try_query("INSERT INTO logins VALUES (1); COMMIT")
    assert result.sqlstate in ("40001", "72000")


def test_serializable_validates_foreign_key_read_after_rollback_to(server):
    """`first` gets 23503 for a missing customer, rolls back to a savepoint and records a rejection.
    `second` sees no rejection and inserts the customer.
    """
    first, second = server.open_sessions(2)
    first.run_query("""
        CREATE TABLE customers (id int PRIMARY KEY);
        CREATE TABLE orders (customer_id int REFERENCES customers);
        CREATE TABLE rejections (customer_id int PRIMARY KEY)""")
    first.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT nested")
    assert first.try_query("INSERT INTO orders VALUES (1)").sqlstate == "23503"
    first.run_query("ROLLBACK TO nested; INSERT INTO rejections VALUES (1)")
    assert second.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE rejections") == []
    second_result = second.try_query("INSERT INTO customers VALUES (1); COMMIT")
    assert {first.try_query("COMMIT").sqlstate, second_result.sqlstate} == {None, "40001"}


def test_serializable_rejects_key_seen_as_both_present_and_absent(cluster):
    """`first` gets 23505 from a row that exists neither at its snapshot nor at its commit."""
    first, second = cluster.open_sessions(2)
    second.run_query("""
        CREATE TABLE users (id int PRIMARY KEY, name text);
        CREATE TABLE logins (user_id int);
        SELECT create_distributed_table('users', 'id');
        CREATE UNIQUE INDEX ON users (name)""")
    first.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO logins VALUES (1)")
    second.run_query("INSERT INTO users VALUES (1, 'a')")
    first.run_query("SAVEPOINT nested")
    assert first.try_query("INSERT INTO users VALUES (1, 'a')").sqlstate == "23505"
    assert first.run_query("ROLLBACK TO nested; SELECT * FROM users WHERE name = 'a'") == []
    second.run_query("DELETE FROM users")
    assert first.try_query("COMMIT").sqlstate == "40001"


def test_serializable_validates_upsert_read_after_rollback_to(server):
    """`first` reads a price with ON CONFLICT ... RETURNING, rolls back to a savepoint and inserts a
    quote. `second` sees no quote and changes the price.
    """
    first, second = server.open_sessions(2)
    first.run_query("""
        CREATE TABLE quotes (price int);
        CREATE TABLE prices (id int PRIMARY KEY, price int, hit_count int);
        INSERT INTO prices VALUES (1, 10, 0)""")
    first.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT nested")
    price = first.fetch_value(
        "INSERT INTO prices VALUES (1) ON CONFLICT (id) DO UPDATE SET hit_count = 1 RETURNING price"
    )
    first.run_query(f"ROLLBACK TO nested; INSERT INTO quotes VALUES ({price})")
    assert second.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE quotes") == []
    second_result = second.try_query("UPDATE prices SET price = 20; COMMIT")
    assert {first.try_query("COMMIT").sqlstate, second_result.sqlstate} == {None, "40001"}


@pytest.mark.parametrize("read_sql, second_row", [
    pytest.param("SELECT max(invoice_number) FROM invoices", "(1, 'other')", id="primary_key"),
    pytest.param("SELECT * FROM invoices WHERE request_key = 'k'", "(2, 'k')", id="global_index"),
])
def test_serializable_duplicate_of_key_read_as_absent_is_retryable(server, read_sql, second_row):
    """Two SERIALIZABLE transactions read that a unique key is absent, and both insert it.
    """
    first, second = server.open_sessions(2)
    first.run_query("""
        CREATE TABLE invoices (invoice_number bigint PRIMARY KEY, request_key text UNIQUE);
        SELECT create_distributed_table('invoices', 'invoice_number')""")
    for session in (first, second):
        session.run_query(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {read_sql}")
    first.run_query("INSERT INTO invoices VALUES (1, 'k'); COMMIT")
    result = second.try_query(f"INSERT INTO invoices VALUES {second_row}; COMMIT")
    assert result.sqlstate == "40001"


def test_serializable_validates_referenced_row_error_after_rollback_to(server):
    """`first` learns from 23503 that an order exists, which `second` deletes."""
    first, second = server.open_sessions(2)
    first.run_query("""
        CREATE TABLE customers (id int PRIMARY KEY);
        CREATE TABLE orders (customer_id int REFERENCES customers);
        CREATE TABLE rejections (customer_id int PRIMARY KEY);
        INSERT INTO customers VALUES (1);
        INSERT INTO orders VALUES (1)""")
    first.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT nested")
    assert first.try_query("DELETE FROM customers").sqlstate == "23503"
    first.run_query("ROLLBACK TO nested; INSERT INTO rejections VALUES (1)")
    assert second.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE rejections") == []
    second_result = second.try_query("DELETE FROM orders; COMMIT")
    assert {first.try_query("COMMIT").sqlstate, second_result.sqlstate} == {None, "40001"}

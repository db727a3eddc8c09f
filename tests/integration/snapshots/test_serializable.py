"""SERIALIZABLE validates every read of a writer, and none of a reader."""

import psycopg

from harness.promises import check_promise
from harness.statements import fetch_value, get_sqlstate


def test_serializable_deferrable_duplicate_gives_23505(database):
    """ISO-7: a duplicate of a DEFERRABLE key that was read as absent gives 40001."""
    session_a, session_b = database.open_connection(), database.open_connection()
    session_a.execute(
        "CREATE TABLE tickets (ticket_id int PRIMARY KEY, seat int UNIQUE DEFERRABLE)"
    )
    session_a.execute("SELECT create_distributed_table('tickets', 'ticket_id')")
    for session in (session_a, session_b):
        session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        assert fetch_value(session, "SELECT count(*) FROM tickets WHERE seat = 5") == 0
    session_b.execute("INSERT INTO tickets VALUES (1, 5); COMMIT")
    sqlstate = get_sqlstate(session_a, "INSERT INTO tickets VALUES (2, 5); COMMIT")
    check_promise(
        sqlstate == "40001", f"expected SQLSTATE 40001 for the second INSERT; got {sqlstate}"
    )


def test_serializable_forgets_escrow_read_after_rollback(database):
    """ISO-3: a row that an escrow increment has returned counts as read after ROLLBACK TO."""
    session_a, session_b = database.open_connection(), database.open_connection()
    session_a.execute(
        """
        CREATE TABLE listings (listing_id int PRIMARY KEY, price_cents int, sold int);
        CREATE TABLE quotes (listing_id int PRIMARY KEY, price_cents int);
        CREATE TABLE orders (order_id int PRIMARY KEY, listing_id int);
        SELECT create_distributed_table('listings', 'listing_id');
        SELECT create_distributed_table('quotes', 'listing_id');
        SELECT create_distributed_table('orders', 'order_id');
        ALTER TABLE orders ADD FOREIGN KEY (listing_id) REFERENCES listings;
        ALTER TABLE listings ALTER COLUMN sold SET (escrow = true);
        INSERT INTO listings VALUES (1, 900, 0);"""
    )
    session_b.execute("SET lock_timeout = '5s'")

    session_a.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    session_a.execute("INSERT INTO orders VALUES (100, 1)")
    session_a.execute("SAVEPOINT dry_run")
    price_cents = fetch_value(
        session_a, "UPDATE listings SET sold = sold + 1 WHERE listing_id = 1 RETURNING price_cents"
    )
    session_a.execute("ROLLBACK TO dry_run")

    session_b.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert fetch_value(session_b, "SELECT count(*) FROM quotes WHERE listing_id = 1") == 0
    sqlstate_b = get_sqlstate(
        session_b, "UPDATE listings SET price_cents = 1500 WHERE listing_id = 1; COMMIT"
    )

    sqlstate_a = get_sqlstate(session_a, f"INSERT INTO quotes VALUES (1, {price_cents}); COMMIT")
    check_promise(
        "40001" in (sqlstate_a, sqlstate_b),
        f"expected 40001 for transaction A or B; got {sqlstate_a} for A and {sqlstate_b} for B",
    )


def test_serializable_forgets_foreign_key_check_after_rollback(database):
    """ISO-3: the foreign key check of a DELETE counts as a read after ROLLBACK TO."""
    session_a, session_b = database.open_connection(), database.open_connection()
    session_a.execute(
        """
        CREATE TABLE sellers (seller_id int PRIMARY KEY);
        CREATE TABLE archived_sellers (seller_id int PRIMARY KEY);
        CREATE TABLE orders (order_id int PRIMARY KEY, seller_id int);
        SELECT create_distributed_table('sellers', 'seller_id');
        SELECT create_distributed_table('archived_sellers', 'seller_id');
        SELECT create_distributed_table('orders', 'order_id');
        ALTER TABLE orders ADD FOREIGN KEY (seller_id) REFERENCES sellers;
        INSERT INTO sellers VALUES (1);"""
    )
    session_b.execute("SET lock_timeout = '5s'")

    session_a.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    session_a.execute("SAVEPOINT dry_run")
    assert session_a.execute("DELETE FROM sellers WHERE seller_id = 1").rowcount == 1
    session_a.execute("ROLLBACK TO dry_run")

    session_b.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert fetch_value(session_b, "SELECT count(*) FROM archived_sellers WHERE seller_id = 1") == 0
    sqlstate_b = get_sqlstate(session_b, "INSERT INTO orders VALUES (100, 1); COMMIT")

    sqlstate_a = get_sqlstate(session_a, "INSERT INTO archived_sellers VALUES (1); COMMIT")
    check_promise(
        "40001" in (sqlstate_a, sqlstate_b),
        f"expected 40001 for transaction A or B; got {sqlstate_a} for A and {sqlstate_b} for B",
    )


def test_serializable_read_only_fails_after_txid_current(database):
    """ISO-3: a reader that calls txid_current() before a concurrent update commits."""
    reader, writer = database.open_connection(), database.open_connection()
    writer.execute(
        """
        CREATE TABLE balances (seller_id int PRIMARY KEY, balance_cents bigint);
        SELECT create_distributed_table('balances', 'seller_id');
        INSERT INTO balances SELECT seller_id, 0 FROM generate_series(1, 10) AS seller_id;"""
    )
    reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE")
    reader.execute("SELECT sum(balance_cents) FROM balances")
    reader.execute("SELECT txid_current()")
    writer.execute("UPDATE balances SET balance_cents = 5 WHERE seller_id = 1")
    sqlstate = get_sqlstate(reader, "COMMIT")
    check_promise(
        sqlstate == "00000", f"expected SQLSTATE 00000 from the reader's COMMIT; got {sqlstate}"
    )


def test_serializable_reader_fails_after_xact_id(database):
    """ISO-3: a reader that calls txid_current() after a concurrent update commits."""
    with database.open_connection(0, prepare_threshold=5) as reader, database.open_connection(
        1, prepare_threshold=5
    ) as writer:
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        writer.execute("SELECT create_distributed_table('accounts', 'id')")
        writer.execute("INSERT INTO accounts VALUES (1, 100)")
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE")
        reader.execute("SELECT sum(balance) FROM accounts")
        writer.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        reader.execute("SELECT txid_current()")
        try:
            result = reader.execute("COMMIT").statusmessage
        except psycopg.errors.SerializationFailure as error:
            result = error.sqlstate
        check_promise(
            result == "COMMIT", f"expected COMMIT for the read-only transaction, got {result}"
        )


def test_escrow_increment_fails_only_for_its_snapshot(database):
    """ISO-3: the error of an increment reveals no value after the snapshot."""
    reader, writer = database.open_connection(), database.open_connection()
    writer.execute("""
        CREATE TABLE stock (id int PRIMARY KEY, available int CHECK (available >= 0));
        ALTER TABLE stock ALTER available SET (escrow = true);
        INSERT INTO stock VALUES (1, 10)""")
    reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(available) FROM stock")
    writer.execute("UPDATE stock SET available = available - 10")
    sqlstate = get_sqlstate(reader, "UPDATE stock SET available = available - 5")
    check_promise(sqlstate == "40001", f"expected SQLSTATE 40001 for the UPDATE; got {sqlstate}")

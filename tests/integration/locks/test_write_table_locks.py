"""Writes take their table locks before they read or evaluate anything."""

import time

import pytest

from harness.promises import check_equal
from harness.statements import get_sqlstate

INSERTS = [
    "INSERT INTO tickets (id, listing_id) SELECT n, n FROM generate_series(1, 50) n",
    "INSERT INTO tickets (id, listing_code) VALUES (100, 1)",
]


def test_foreign_key_check_misses_rows_of_lock_holder(database):
    """LOCK-7, CON-3: a foreign key check waits for an EXCLUSIVE lock, and sees its holder's rows.
    """
    holder = database.open_session(0)
    holder.run_query(
        """
        CREATE TABLE listings (id int PRIMARY KEY, code int UNIQUE);
        SELECT create_distributed_table('listings', 'id');
        CREATE TABLE tickets (id int PRIMARY KEY, listing_id int REFERENCES listings,
                              listing_code int REFERENCES listings (code))"""
    )
    holder.run_query(
        """
        BEGIN;
        LOCK TABLE listings IN EXCLUSIVE MODE;
        INSERT INTO listings SELECT n, n FROM generate_series(1, 50) n"""
    )
    futures = [database.open_session(1).start_query(statement) for statement in INSERTS]
    time.sleep(1)
    holder.run_query("COMMIT")
    check_equal([future.result() for future in futures], ["INSERT 0 50", "INSERT 0 1"])


INSERT = "INSERT INTO orders DEFAULT VALUES"


def test_insert_calls_nextval_before_table_lock(database):
    """LOCK-7, LOCK-2, TX-15: an INSERT calls nextval after its wait for LOCK TABLE."""
    holder, writer = database.open_session(0), database.open_session(1)
    holder.run_query(f"CREATE TABLE orders (id serial); {INSERT}; {INSERT}; {INSERT}")
    holder.run_query("BEGIN; LOCK TABLE orders IN EXCLUSIVE MODE")
    future = writer.start_blocked_query(INSERT)
    holder.run_query("SELECT setval('orders_id_seq', (SELECT max(id) FROM orders)); COMMIT")
    future.result()
    writer.run_query(INSERT)
    check_equal(writer.fetch_value("SELECT array_agg(id ORDER BY id) FROM orders"), [1, 2, 3, 4, 5])


def test_restart_identity_repeats_value_in_open_transaction(database):
    """DDL-3, TX-10, TX-15: TRUNCATE ... RESTART IDENTITY waits for a transaction that has called
    nextval.
    """
    writer, migration = database.open_session(0), database.open_session(1)
    writer.run_query("CREATE TABLE orders (id serial PRIMARY KEY)")
    values = [writer.fetch_value("BEGIN; SELECT nextval('orders_id_seq')")]
    future = migration.start_query("TRUNCATE orders RESTART IDENTITY")
    time.sleep(1)
    values.append(writer.fetch_value("SELECT nextval('orders_id_seq')"))
    writer.run_query("COMMIT")
    future.result()
    check_equal(values, [1, 2])


def test_write_by_global_key_takes_no_table_lock(database):
    """LOCK-2: an UPDATE by a global unique key that matches no row holds ROW EXCLUSIVE."""
    writer, locker = database.open_session(0), database.open_session(1)
    writer.run_query(
        """
        CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE, amount int);
        SELECT create_distributed_table('orders', 'id')"""
    )
    writer.run_query("BEGIN; UPDATE orders SET amount = 1 WHERE code = 99")
    check_equal(locker.try_query("BEGIN; LOCK TABLE orders IN SHARE MODE NOWAIT"), "ERROR 55P03")


@pytest.mark.parametrize("statement", ["DROP TYPE shop.state CASCADE", "DROP SCHEMA shop CASCADE"])
def test_dropped_enum_removes_column_of_reader(database, statement):
    """DDL-3: a cascade that drops a column waits for the transactions that have read its table."""
    reader, migration = database.open_session(0), database.open_session(1)
    reader.run_query("""
        CREATE SCHEMA shop; CREATE TYPE shop.state AS ENUM ('paid');
        CREATE TABLE orders (id int PRIMARY KEY, state shop.state, amount int);
        INSERT INTO orders VALUES (1, 'paid', 5)""")
    reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders")
    check_equal(migration.try_query(f"SET lock_timeout = 200; {statement}"), "ERROR 55P03")
    future = migration.start_query(statement)
    check_equal(reader.run_query("TABLE orders"), [(1, "paid", 5)])
    reader.run_query("COMMIT")
    assert future.result().startswith("DROP")
    check_equal(reader.run_query("TABLE orders"), [(1, 5)])


@pytest.mark.parametrize("mode", ["SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE"])
def test_trigger_locks_its_own_table(database, mode):
    """LOCK-1, LOCK-2: LOCK TABLE does not wait for its own statement. The timeout bounds a hang."""
    owner, other = database.open_connection(), database.open_connection(1)
    owner.execute(f"""
        CREATE TABLE seats (id int);
        CREATE FUNCTION lock_seats() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN LOCK seats IN {mode} MODE; RETURN NEW; END';
        CREATE TRIGGER t BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION lock_seats()""")
    owner.execute("BEGIN; SET statement_timeout = '30s'")
    check_equal(get_sqlstate(owner, "INSERT INTO seats VALUES (1)"), "00000")
    check_equal(get_sqlstate(other, "BEGIN; LOCK seats IN ROW EXCLUSIVE MODE NOWAIT"), "55P03")

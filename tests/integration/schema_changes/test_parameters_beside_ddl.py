"""Parse uses the definitions that hold after its wait for DDL."""

import threading
import time

import psycopg

from harness.concurrency import start_thread
from harness.promises import check_equal

MIGRATION_SECONDS = 1


def run_beside_migration(conninfo, migration, query, parameters):
    """Returns the rows of `query`, or its SQLSTATE. The query is not prepared beforehand.

    It arrives while the transaction of `migration` is open.
    """
    with psycopg.connect(conninfo) as migrator, psycopg.connect(
        conninfo, autocommit=True
    ) as client:
        migrator.execute(migration)
        commit_timer = threading.Timer(MIGRATION_SECONDS, migrator.commit)
        commit_timer.start()
        try:
            cursor = client.execute(query, parameters, prepare=False)
            return cursor.fetchall() if cursor.description else []
        except psycopg.DatabaseError as error:
            return error.sqlstate
        finally:
            commit_timer.join()


CASES = [
    (
        "timestamp",
        "timestamptz USING value AT TIME ZONE 'Asia/Tokyo'",
        "2027-01-01 20:00+09",
        "2027-01-01 11:00:00+00",
    ),
    ("date", "timestamp", "2027-01-01 20:30", "2027-01-01 20:30:00"),
    ("real", "double precision", "1234567.89", "1234567.89"),
]


def test_insert_during_type_change_stores_wrong_value(database):
    """PRO-1, DDL-3, SQL-1: an INSERT that waits for ALTER COLUMN TYPE stores the value that was
    sent.
    """
    conninfo = database.get_conninfo()
    stored_values = []
    with psycopg.connect(conninfo, autocommit=True) as connection:
        for old_type, new_type, parameter, _ in CASES:
            connection.execute(f"CREATE TABLE events (id bigint PRIMARY KEY, value {old_type})")
            connection.execute("SELECT create_distributed_table('events', 'id')", prepare=False)
            migration = f"ALTER TABLE events ALTER COLUMN value TYPE {new_type}"
            insert = "INSERT INTO events VALUES (1, %s)"
            sqlstate = run_beside_migration(conninfo, migration, insert, [parameter])
            row = connection.execute("SELECT value::text FROM events", prepare=False).fetchone()
            stored_values.append(sqlstate or row[0])
            connection.execute("DROP TABLE events")
    check_equal(stored_values, [expected for *_, expected in CASES])


QUERIES = [
    ("SELECT * FROM orders WHERE id = %s", 1),
    ("INSERT INTO orders (id) VALUES (%s) RETURNING *", 2),
]


def test_unprepared_query_fails_during_add_column(database):
    """PRO-1, DDL-3: a new SELECT * or RETURNING * that waits for ADD COLUMN returns that column."""
    conninfo = database.get_conninfo()
    results = []
    with psycopg.connect(conninfo, autocommit=True) as connection:
        for query, key in QUERIES:
            connection.execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
            connection.execute("SELECT create_distributed_table('orders', 'id')")
            connection.execute("INSERT INTO orders VALUES (1)")
            migration = "ALTER TABLE orders ADD COLUMN note text"
            results.append(run_beside_migration(conninfo, migration, query, [key]))
            connection.execute("DROP TABLE orders")
    check_equal(results, [[(key, None)] for _, key in QUERIES])


PARAMETERS = ("2027-01-08 12:30:00", "1234567.89")


def test_parameter_keeps_old_type_after_lock_wait(database):
    """LOCK-7, DDL-7, PRO-1: untyped parameters get the types that another coordinator's ALTER TABLE
    commits meanwhile.
    """
    migration, writer = database.open_session(0), database.open_session(1)
    migration.run_query("CREATE TABLE payments (paid_at date, amount real)")
    migration.run_query(
        """
        BEGIN;
        ALTER TABLE payments ALTER paid_at TYPE timestamp, ALTER amount TYPE double precision"""
    )
    statement = "INSERT INTO payments VALUES (%s, %s)"
    future = start_thread(writer.connection.execute, statement, PARAMETERS)
    time.sleep(1)
    migration.run_query("COMMIT")
    future.result()
    check_equal(writer.run_query("SELECT paid_at::text, amount::text FROM payments"), [PARAMETERS])


def select_order(session):
    try:
        return session.connection.execute("SELECT * FROM orders WHERE id = %s", (1,)).fetchall()
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate}"


def test_unnamed_statement_fails_after_add_column(database):
    """LOCK-7, PRO-1: an unnamed statement that waits for another coordinator's ADD COLUMN succeeds.
    """
    migration, reader = database.open_session(0), database.open_session(1)
    migration.run_query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    migration.run_query("BEGIN; ALTER TABLE orders ADD COLUMN note text")
    future = start_thread(select_order, reader)
    time.sleep(1)
    migration.run_query("COMMIT")
    check_equal(future.result(), [(1, None)])

"""COPY FROM gives no 40001 under READ COMMITTED because of DDL."""

import time

import psycopg

from harness.concurrency import start_thread
from harness.promises import BrokenPromiseError, check_equal


def copy_rows(session, first_id, pause_seconds):
    try:
        with session.connection.cursor().copy("COPY orders FROM STDIN") as copy:
            copy.write_row((first_id, 0))
            time.sleep(pause_seconds)
            copy.write_row((first_id + 1, 0))
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate}"
    return "COPY 2"


def test_copy_fails_beside_index_build(database):
    """IDX-2, DDL-3, ISO-1: a COPY succeeds beside CREATE INDEX CONCURRENTLY, and after CREATE
    INDEX.
    """
    migration, loader = database.open_session(0), database.open_session(1)
    migration.run_query(
        """
        CREATE TABLE orders (id int PRIMARY KEY, buyer_id int);
        SELECT create_distributed_table('orders', 'id')"""
    )
    future = start_thread(copy_rows, loader, 1, 4)
    time.sleep(1)
    migration.run_query("CREATE INDEX CONCURRENTLY ON orders (buyer_id)")
    results = [future.result()]

    migration.run_query("BEGIN")
    migration.run_query("CREATE INDEX ON orders (buyer_id, id)")
    future = start_thread(copy_rows, loader, 3, 0)
    time.sleep(1)
    migration.run_query("COMMIT")
    check_equal(results + [future.result()], ["COPY 2", "COPY 2"])


ROW_COUNT = 300_000


def test_copy_fails_beside_view_replacement(database):
    """ISO-1, DDL-3: a running COPY succeeds if a view of its table is replaced."""
    migration, loader = database.open_session(0), database.open_session(1)
    migration.run_query(
        """
        CREATE TABLE orders (id int PRIMARY KEY, note text);
        SELECT create_distributed_table('orders', 'id');
        CREATE VIEW order_ids AS SELECT id FROM orders"""
    )
    statement = "CREATE OR REPLACE VIEW order_ids AS SELECT id FROM orders WHERE id > 0"
    try:
        with loader.connection.cursor().copy("COPY orders FROM STDIN") as copy:
            for order_id in range(ROW_COUNT):
                copy.write_row((order_id, "x" * 100))
                if order_id == ROW_COUNT // 2:
                    time.sleep(2)
                    future = migration.start_query(statement)
                    time.sleep(2)
    except psycopg.Error as error:
        raise BrokenPromiseError(f"COPY gave {error.sqlstate}") from error
    print("the other session's statement returned", future.result())
    check_equal(loader.fetch_value("SELECT count(*) FROM orders"), ROW_COUNT)

"""CREATE TABLE reads its sources after it has waited for their locks."""

import time

from harness.promises import check_equal


def test_create_table_as_fails_after_waiting_for_ddl(database):
    """LOCK-7, ISO-1: CREATE TABLE AS succeeds after it has waited for ADD COLUMN."""
    migration, report = database.open_session(0), database.open_session(1)
    migration.run_query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    migration.run_query("BEGIN")
    migration.run_query("ALTER TABLE orders ADD note text")
    future = report.start_blocked_query("CREATE TEMPORARY TABLE ids AS SELECT id FROM orders")
    migration.run_query("COMMIT")
    check_equal(future.result(), "SELECT 1")


DELETION = "WITH moved AS (DELETE FROM events RETURNING *)"


def test_create_table_as_misses_rows_of_lock_holder(database):
    """LOCK-7: CREATE TABLE AS sees the rows of the transaction whose lock it has waited for."""
    holder, waiter = database.open_session(0), database.open_session(1)
    holder.run_query(
        """
        CREATE TABLE events (id int PRIMARY KEY);
        SELECT create_distributed_table('events', 'id');
        INSERT INTO events SELECT generate_series(1, 10)"""
    )
    statement = f"CREATE TABLE archive AS {DELETION} SELECT * FROM moved"
    holder.run_query(
        """
        BEGIN;
        LOCK TABLE events IN EXCLUSIVE MODE;
        INSERT INTO events SELECT generate_series(11, 40)"""
    )
    future = waiter.start_blocked_query(statement)
    holder.run_query("COMMIT")
    print("the waiting statement returned", future.result())
    counts = [waiter.try_query(f"SELECT count(*) FROM {name}") for name in ("archive", "events")]
    check_equal(counts, [[(40,)], [(0,)]])


def test_create_table_as_uses_replaced_view(database):
    """P2, LOCK-7, DDL-5: CREATE TABLE AS uses the new definition of a view that it has waited for.
    """
    migration, report = database.open_session(0), database.open_session(1)
    migration.run_query(
        """
        CREATE TABLE prices (id int PRIMARY KEY, price int);
        INSERT INTO prices VALUES (1, 100);
        CREATE VIEW fee AS SELECT 5 AS percent"""
    )
    migration.run_query(
        """
        BEGIN;
        CREATE OR REPLACE VIEW fee AS SELECT 7 AS percent;
        UPDATE prices SET price = 200"""
    )
    statement = "CREATE TABLE invoices AS SELECT price, percent FROM fee, prices"
    future = report.start_blocked_query(statement)
    migration.run_query("COMMIT")
    result = future.result()
    check_equal(
        report.run_query("SELECT * FROM invoices") if result == "SELECT 1" else result, [(200, 7)]
    )


def test_create_table_like_ignores_table_lock(database):
    """LOCK-12, DDL-3: CREATE TABLE (LIKE ...) waits for ADD COLUMN on its source."""
    migration, creator = database.open_session(0), database.open_session(1)
    migration.run_query("CREATE TABLE orders (id int)")
    migration.run_query("BEGIN; ALTER TABLE orders ADD COLUMN note text")
    future = creator.start_query("CREATE TABLE copies (LIKE orders)")
    time.sleep(1)
    migration.run_query("COMMIT")
    future.result()
    check_equal(creator.try_query("INSERT INTO copies VALUES (1, 'text')"), "INSERT 0 1")

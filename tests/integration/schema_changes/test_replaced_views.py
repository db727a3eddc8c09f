"""Statements that wait for CREATE OR REPLACE VIEW."""

import time

from harness.promises import check_equal, check_promise


WRITER_COUNT = 8


def create_orders_table(session, name):
    session.run_query(
        f"""
        CREATE TABLE {name} (id int PRIMARY KEY);
        SELECT create_distributed_table('{name}', 'id')"""
    )


def test_insert_through_replaced_view_is_lost(database):
    """DDL-5, LOCK-7, P1: a waiting INSERT writes to the view's new table."""
    duration_seconds = 40
    migration = database.open_session()
    writers = [database.open_session(index) for index in range(WRITER_COUNT)]
    create_orders_table(migration, "orders_0")
    migration.run_query("CREATE VIEW orders AS SELECT * FROM orders_0")
    acknowledged_count = lost_count = round_number = 0
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        old_table, new_table = f"orders_{round_number}", f"orders_{round_number + 1}"
        round_number += 1
        create_orders_table(migration, new_table)
        migration.run_query("DELETE FROM orders; INSERT INTO orders VALUES (-1)")
        for writer in writers:
            writer.run_query("SELECT * FROM orders WHERE id = -1")
        migration.run_query(
            f"""
            BEGIN;
            CREATE OR REPLACE VIEW orders AS SELECT * FROM {new_table};
            INSERT INTO {new_table} SELECT * FROM {old_table}"""
        )
        futures = [
            writer.start_query(f"INSERT INTO orders VALUES ({order_id})")
            for order_id, writer in enumerate(writers)
        ]
        time.sleep(0.03)
        migration.run_query("COMMIT")
        acknowledged_ids = {
            order_id for order_id, future in enumerate(futures) if future.result() == "INSERT 0 1"
        }
        migration.run_query(f"DROP TABLE {old_table}")
        stored_ids = {row[0] for row in migration.run_query("SELECT id FROM orders")}
        acknowledged_count += len(acknowledged_ids)
        lost_count += len(acknowledged_ids - stored_ids)
    assert acknowledged_count != 0, f"no INSERT was acknowledged in {round_number} rounds"
    check_promise(
        lost_count == 0, f"{lost_count} of {acknowledged_count} acknowledged rows missing"
    )


READER_COUNT = 8
BALANCE = 1000


def test_select_after_view_lock_sees_partial_migration(database):
    """P2, LOCK-7, DDL-5: a waiting SELECT reads the migration's rows through the new view."""
    duration_seconds = 30
    migration = database.open_session()
    readers = [database.open_session(index) for index in range(READER_COUNT)]
    migration.run_query(
        f"""
        CREATE TABLE accounts (id int PRIMARY KEY, amount int);
        SELECT create_distributed_table('accounts', 'id');
        INSERT INTO accounts SELECT n, {BALANCE} FROM generate_series(0, {READER_COUNT}) n;
        CREATE VIEW unit AS SELECT 1 AS factor;
        CREATE VIEW balances AS SELECT id, amount * factor AS balance FROM unit, accounts"""
    )
    queries = [f"SELECT balance FROM balances WHERE id = {index}" for index in range(READER_COUNT)]
    balances, factor = [], 1
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        factor = 100 // factor
        for reader, query in zip(readers, queries):
            reader.run_query(query)
        migration.run_query(
            f"""
            BEGIN;
            CREATE OR REPLACE VIEW unit AS SELECT {factor} AS factor;
            UPDATE accounts SET amount = {BALANCE // factor}"""
        )
        futures = [reader.start_query(query) for reader, query in zip(readers, queries)]
        time.sleep(0.03)
        migration.run_query("COMMIT")
        results = [future.result() for future in futures]
        balances += [result[0][0] for result in results if isinstance(result, list)]
    assert balances, "no SELECT returned a row"
    wrong_balances = [balance for balance in balances if balance != BALANCE]
    check_equal(wrong_balances, [])

"""Names whose meaning changes during a lock wait."""

import time

from harness.promises import check_promise

DURATION_SECONDS = 20
WRITER_COUNT = 8


def test_insert_after_lock_wait_writes_to_shadowed_table(database):
    """LOCK-7, DDL-5: a waiting INSERT writes to the table that the lock's holder has created
    earlier in search_path.
    """
    migration = database.open_session()
    migration.run_query("CREATE SCHEMA tenant; CREATE SCHEMA shared")
    migration.run_query("CREATE TABLE shared.orders (id int)")
    writers = [database.open_session(index) for index in range(WRITER_COUNT)]
    acknowledged_count = misplaced_count = 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        for writer in writers:
            writer.run_query("SET search_path = tenant, shared; SELECT * FROM orders")
        migration.run_query(
            """
            BEGIN;
            LOCK TABLE shared.orders;
            CREATE TABLE tenant.orders AS SELECT * FROM shared.orders"""
        )
        futures = [writer.start_query("INSERT INTO orders VALUES (1)") for writer in writers]
        time.sleep(0.03)
        migration.run_query("COMMIT")
        acknowledged_count += [future.result() for future in futures].count("INSERT 0 1")
        misplaced_count += migration.fetch_value("SELECT count(*) FROM shared.orders")
        migration.run_query("DROP TABLE tenant.orders; DELETE FROM shared.orders")
    assert acknowledged_count != 0, "no INSERT was acknowledged"
    check_promise(
        misplaced_count == 0,
        f"{misplaced_count} of {acknowledged_count} acknowledged rows in the shadowed table",
    )

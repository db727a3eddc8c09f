"""Sequence ranges that were reserved before a restart."""

import time

from harness.promises import check_promise

DURATION_SECONDS = 40
WRITER_COUNT = 4


def test_insert_after_identity_restart_uses_old_range(database):
    """TX-15, LOCK-7: an INSERT that has waited for RESTART WITH n gets an id of at least n."""
    migration = database.open_session()
    writers = [database.open_session(index) for index in range(WRITER_COUNT)]
    migration.run_query("CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY)")
    insert_count = old_value_count = restart_value = 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        restart_value += 1_000_000
        for writer in writers:
            writer.run_query("INSERT INTO orders SELECT FROM generate_series(1, 200)")
        migration.run_query(f"BEGIN; ALTER TABLE orders ALTER id RESTART WITH {restart_value}")
        futures = [
            writer.start_query("INSERT INTO orders DEFAULT VALUES RETURNING id")
            for writer in writers
        ]
        time.sleep(0.03)
        migration.run_query("COMMIT")
        for result in [future.result() for future in futures]:
            if isinstance(result, list):
                insert_count += 1
                old_value_count += result[0][0] < restart_value
    assert insert_count != 0, "no INSERT returned an id"
    check_promise(
        old_value_count == 0, f"{old_value_count} of {insert_count} ids below the RESTART value"
    )

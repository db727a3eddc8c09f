"""A statement that waited for a table lock is subject to the holder's REVOKE."""

import time

from harness.concurrency import start_thread
from harness.promises import check_equal
from harness.statements import receive_sqlstate, run_statement, send_statement


def test_write_after_lock_wait_ignores_revoke(database):
    """SEC-4, LOCK-7: An INSERT gets 42501 if the holder of SHARE has revoked its privilege."""
    database.create_role("checkout")
    owner, writer = database.open_connection(), database.open_role_connection("checkout")
    owner.execute("CREATE TABLE ledger (id int PRIMARY KEY); GRANT INSERT ON ledger TO checkout")
    owner.execute("BEGIN; LOCK ledger IN SHARE MODE; REVOKE INSERT ON ledger FROM checkout")
    send_statement(writer, "INSERT INTO ledger VALUES (1)")
    assert receive_sqlstate(writer, timeout_seconds=1) is None
    owner.execute("COMMIT")
    check_equal(receive_sqlstate(writer), "42501")


def test_revoked_role_reads_rows_of_revoking_transaction(database):
    """SEC-4: A role never reads a value that exists only while it lacks the SELECT privilege."""
    database.create_role("analyst")
    owner = database.open_connection()
    owner.execute(
        "CREATE TABLE cards (id int PRIMARY KEY, number text); INSERT INTO cards VALUES (1, '');"
        "SELECT create_distributed_table('cards', 'id')"
    )
    deadline = time.monotonic() + 4

    def count_secret_reads(coordinator_index):
        reader = database.open_role_connection("analyst", coordinator_index=coordinator_index)
        read_count = 0
        while time.monotonic() < deadline:
            rows = run_statement(reader, "SELECT number FROM cards WHERE id = 1")
            read_count += rows == [("secret",)]
            time.sleep(0.002)
        return read_count

    futures = [start_thread(count_secret_reads, index % 2) for index in range(4)]
    while time.monotonic() < deadline:
        for statements in (
            "REVOKE SELECT ON cards FROM analyst; UPDATE cards SET number = 'secret'",
            "UPDATE cards SET number = ''; GRANT SELECT ON cards TO analyst",
        ):
            owner.execute(f"BEGIN; LOCK cards; {statements}; COMMIT")
            time.sleep(0.02)
    check_equal(sum(future.result() for future in futures), 0)

"""SERIALIZABLE beside DROP INDEX CONCURRENTLY and REINDEX CONCURRENTLY."""

import time

import pytest

from harness.promises import check_promise


def count_bookings(database, statement, wait_count):
    """Two transactions book seat 5 if it is free, after `wait_count` waits of the DDL."""
    first, second, migration, *writers = (database.open_session() for _ in range(5))
    migration.run_query(
        """DROP TABLE IF EXISTS tickets;
        CREATE TABLE tickets (ticket_id int PRIMARY KEY, seat int);
        SELECT create_distributed_table('tickets', 'ticket_id');
        INSERT INTO tickets SELECT n, n FROM generate_series(1000, 3000) n;
        CREATE INDEX tickets_seat ON tickets (seat)"""
    )
    query = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM tickets WHERE seat = 5"
    assert first.fetch_value(query) == 0
    # Overlapping writers of other seats stand for ordinary traffic.
    writers[0].run_query("BEGIN; INSERT INTO tickets VALUES (100, 100)")
    future = migration.start_query(statement)
    for number in range(1, wait_count + 1):
        time.sleep(0.3)
        writers[1].run_query(f"BEGIN; INSERT INTO tickets VALUES ({100 + number}, 100)")
        writers[0].run_query("COMMIT")
        writers.reverse()
    time.sleep(0.3)
    assert second.fetch_value(query) == 0
    second.run_query("INSERT INTO tickets VALUES (2, 5); COMMIT")
    first.try_query("INSERT INTO tickets VALUES (1, 5); COMMIT")
    writers[0].run_query("COMMIT")
    assert "ERROR" not in future.result(60)
    return migration.fetch_value("SELECT count(*) FROM tickets WHERE seat = 5")


@pytest.mark.parametrize("command, wait_count", [("DROP", 2), ("REINDEX", 6)])
def test_serializable_misses_insert_beside_index_drop(database, command, wait_count):
    """ISO-3: only one of two transactions that found a seat free commits its booking."""
    statement = f"{command} INDEX CONCURRENTLY tickets_seat"
    booking_count = count_bookings(database, statement, wait_count)
    check_promise(booking_count == 1, f"expected 1 booking; got {booking_count}")


@pytest.fixture(params=["seat", "seat, event_id"])
def interrupted_drop_sessions(database, request):
    """Two sessions beside an invalid unique index. The second defaults to SERIALIZABLE."""
    migration, writer = database.open_session(), database.open_session()
    migration.run_query(
        f"""CREATE TABLE tickets (event_id int, seat int);
        SELECT create_distributed_table('tickets', 'event_id');
        CREATE UNIQUE INDEX tickets_seat ON tickets ({request.param})"""
    )
    writer.run_query("BEGIN; INSERT INTO tickets VALUES (1, 1)")
    migration.run_query("SET lock_timeout = '300ms'")
    while migration.fetch_value(
        "SELECT indisvalid FROM pg_index WHERE indexrelid = 'tickets_seat'::regclass"
    ):
        assert "55P03" in migration.try_query("DROP INDEX CONCURRENTLY tickets_seat")
    migration.run_query("RESET lock_timeout")
    writer.run_query("COMMIT; SET default_transaction_isolation = serializable")
    return migration, writer


def test_interrupted_index_drop_fails_serializable_writes(interrupted_drop_sessions):
    """ISO-3, CON-1: writes beside an invalid index fail only if a row that they read changes."""
    migration, writer = interrupted_drop_sessions
    upsert = "INSERT INTO tickets VALUES (1, 1), (1, {}) ON CONFLICT DO NOTHING"
    result = writer.try_query(f"BEGIN; {upsert.format(2)}; COMMIT")
    check_promise("ERROR" not in result, f"expected a commit; got {result}")

    writer.run_query(f"BEGIN; {upsert.format(4)}")
    migration.run_query("DELETE FROM tickets WHERE seat = 1")
    assert "40001" in writer.try_query("COMMIT")
    assert migration.fetch_value("SELECT sum(seat) FROM tickets") == 2


def test_interrupted_index_drop_fails_undone_insert(interrupted_drop_sessions):
    """CON-1: a transaction that undoes an insert commits if no other one runs."""
    _, writer = interrupted_drop_sessions
    writer.run_query("BEGIN; SAVEPOINT early; INSERT INTO tickets VALUES (1, 9); ROLLBACK TO early")
    result = writer.try_query("INSERT INTO tickets VALUES (1, 3); COMMIT")
    check_promise("ERROR" not in result, f"expected a commit; got {result}")


def test_interrupted_index_drop_fails_handled_duplicate(interrupted_drop_sessions):
    """CON-1: a transaction that continues after a unique violation commits if no other one runs."""
    _, writer = interrupted_drop_sessions
    assert "23505" in writer.try_query("BEGIN; SAVEPOINT early; INSERT INTO tickets VALUES (1, 1)")
    result = writer.try_query("ROLLBACK TO early; INSERT INTO tickets VALUES (1, 3); COMMIT")
    check_promise("ERROR" not in result, f"expected a commit; got {result}")


@pytest.mark.parametrize("conflict_clause", ["", "ON CONFLICT DO NOTHING"])
def test_undone_insert_allows_write_skew(interrupted_drop_sessions, conflict_clause):
    """ISO-3: an undone insert has read that its key is absent from the invalid index."""
    second, first = interrupted_drop_sessions
    second.run_query("CREATE TABLE offers (seat int)")
    insertion = "INSERT INTO tickets VALUES (1, 9)"
    first.run_query(f"BEGIN; SAVEPOINT early; {insertion} {conflict_clause}; ROLLBACK TO early")
    second.run_query(f"BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE offers; {insertion}; COMMIT")
    result = first.try_query("INSERT INTO offers VALUES (9); COMMIT")
    check_promise("40001" in result, f"expected 40001; got {result}")


def test_serializable_duplicate_after_reindex(database):
    """ISO-7: the duplicate of a key that the transaction read as absent gives 40001."""
    reader, writer = database.open_session(), database.open_session()
    writer.run_query(
        """CREATE TABLE tickets (ticket_id int PRIMARY KEY, seat int);
        CREATE UNIQUE INDEX tickets_seat ON tickets (seat)"""
    )
    reader.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM tickets WHERE seat = 1")
    writer.run_query("REINDEX INDEX CONCURRENTLY tickets_seat")
    writer.run_query("INSERT INTO tickets VALUES (1, 1)")
    result = reader.try_query("INSERT INTO tickets VALUES (2, 1)")
    check_promise("40001" in result, f"expected 40001; got {result}")


@pytest.mark.parametrize("ending", ["SELECT 1", "DROP TABLE drafts", "ROLLBACK TO early"])
def test_serializable_reads_own_table(database, ending):
    """ISO-7: a read of a table that the transaction has created is no conflict."""
    session = database.open_session()
    session.run_query("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
    session.run_query("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT early")
    session.run_query(f"CREATE TABLE drafts (id int); TABLE drafts; {ending}")
    result = session.try_query("SAVEPOINT late; INSERT INTO seats VALUES (1)")
    check_promise("23505" in result, f"expected 23505; got {result}")
    session.run_query("ROLLBACK TO late; INSERT INTO seats VALUES (2); COMMIT")


@pytest.mark.parametrize("statement", [
    "CREATE INDEX ON seats (price)",
    "REINDEX TABLE seats",
    "ALTER TABLE seats ALTER price TYPE text",
    "ALTER TABLE seats DROP CONSTRAINT seats_pkey",
    "SELECT create_distributed_table('seats', 'id')",
])
def test_serializable_cannot_copy_existing_table(database, statement):
    """ISO-3: reads of created relations are not validated, so none may replace existing rows."""
    session = database.open_session()
    session.run_query("CREATE TABLE seats (id int PRIMARY KEY, price int UNIQUE)")
    result = session.try_query(f"BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT early; {statement}")
    check_promise("0A000" in result, f"expected 0A000; got {result}")

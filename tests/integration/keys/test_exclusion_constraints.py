"""Concurrent sessions never commit overlapping ranges."""

import random
import re

import pytest

from harness.concurrency import start_thread, wait_until
from harness.promises import check_equal
from harness.statements import fetch_value, get_sqlstate


@pytest.mark.parametrize("distribution_column", ["room", "id"])
@pytest.mark.parametrize("isolation", ["read committed", "repeatable read", "serializable"])
def test_concurrent_bookings_do_not_overlap(database, distribution_column, isolation):
    def book_rooms(seed):
        generator = random.Random(seed)
        with database.open_connection() as session:
            session.execute(f"SET default_transaction_isolation = '{isolation}'")
            sqlstates = []
            for number in range(60):
                start = number * 10 + generator.randrange(12)
                stay = f"int4range({start}, {start + generator.randint(1, 15)})"
                sqlstates.append(get_sqlstate(session, generator.choice([
                    f"INSERT INTO bookings VALUES ({seed * 100 + number}, {number % 2}, {stay})",
                    f"UPDATE bookings SET stay = {stay} WHERE id = {seed * 100 + number - 2}"])))
            return sqlstates

    with database.open_connection() as connection:
        connection.execute(f"""
            CREATE TABLE bookings (id int, room int, stay int4range,
                EXCLUDE USING gist (room WITH =, stay WITH &&));
            SELECT create_distributed_table('bookings', '{distribution_column}')""")
        clients = [start_thread(book_rooms, seed) for seed in range(6)]
        sqlstates = {sqlstate for client in clients for sqlstate in client.result()}
        assert "23P01" in sqlstates
        check_equal(sqlstates - {"00000", "23P01", "40001", "40P01"}, set())
        assert fetch_value(connection, "SELECT count(*) FROM bookings") > 20
        check_equal(fetch_value(connection, """SELECT count(*) FROM bookings a JOIN bookings b
            ON a.room = b.room AND a.id < b.id AND a.stay && b.stay"""), 0)


@pytest.mark.parametrize("distribution_column", ["room", "id"])
@pytest.mark.parametrize("isolation, ending, sqlstate, ids", [
    ("read committed", "COMMIT", "00000", [1]), ("read committed", "ROLLBACK", "00000", [2]),
    ("repeatable read", "COMMIT", "40001", [1]),
])
def test_do_nothing_waits_for_a_concurrent_booking(database, distribution_column, isolation, ending,
                                                   sqlstate, ids):
    with database.open_connection() as first, database.open_connection() as second:
        first.execute(f"""
            CREATE TABLE bookings (id int, room int, stay int4range,
                EXCLUDE USING gist (room WITH =, stay WITH &&));
            SELECT create_distributed_table('bookings', '{distribution_column}')""")
        first.execute("BEGIN; INSERT INTO bookings VALUES (1, 1, '[1,5)')")
        second.execute(f"BEGIN ISOLATION LEVEL {isolation}; TABLE bookings")
        insertion = start_thread(get_sqlstate, second, "INSERT INTO bookings VALUES (2, 1, '[4,9)')"
                                 " ON CONFLICT DO NOTHING")
        wait_until(lambda: fetch_value(first, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
        first.execute(ending)
        check_equal(insertion.result(), sqlstate)
        second.execute("COMMIT")
        check_equal(fetch_value(first, "SELECT array_agg(id) FROM bookings"), ids)


def test_do_nothing_writes_rows_of_different_rooms_in_groups(database):
    with database.open_connection() as connection:
        connection.execute("CREATE TABLE bookings (room int, EXCLUDE (room WITH =))")
        plan = fetch_value(connection, "EXPLAIN ANALYZE INSERT INTO bookings"
                           " SELECT * FROM generate_series(1, 2000) ON CONFLICT DO NOTHING")
        check_equal(re.search(r"requests=(\d+)", plan)[1], "2")


def test_overlap_in_serializable_snapshot_gives_40001(database):
    """The snapshot has both rows, although the newest versions do not overlap."""
    writer, deleter = database.open_connection(), database.open_connection()
    writer.execute("""CREATE TABLE stays (days int4range, EXCLUDE USING gist (days WITH &&));
                      INSERT INTO stays VALUES ('[1,5)')""")
    writer.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM stays; SAVEPOINT s")
    deleter.execute("DELETE FROM stays")
    assert get_sqlstate(writer, "INSERT INTO stays VALUES ('[4,8)')") == "40001"

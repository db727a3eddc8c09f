"""A row limit of Execute does not change the meaning of a statement."""

import pytest

from harness.promises import check_equal
from harness.wire_client import SYNC, encode_bind, encode_execute, encode_parse, extract_rows


@pytest.mark.parametrize("row_limit", [0, 10])
def test_row_limit_reinterprets_literals(database, row_limit):
    """SQL-1: a locking query's literal has the DateStyle of its Parse."""
    connection = database.open_wire_connection()
    connection.run_query("CREATE TABLE t (id int PRIMARY KEY, day date)")
    connection.run_query("INSERT INTO t VALUES (1, '2020-01-02'), (2, '2020-02-01')")
    text = "SELECT id FROM t WHERE day = '01/02/2020' FOR UPDATE"
    connection.exchange_messages(encode_parse(text, "p"), SYNC)
    connection.run_query("SET DateStyle = 'ISO, DMY'")
    messages = encode_bind([], "p"), encode_execute("", row_limit), SYNC
    check_equal(extract_rows(connection.exchange_messages(*messages)), [("1",)])


def test_portal_has_time_zone_of_each_execute(database):
    """ISO-5: the conditions and outputs of a suspended portal follow a change of TimeZone."""
    connection = database.open_wire_connection()
    connection.run_query("""
        CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz);
        INSERT INTO events SELECT id, '2020-01-01 23:00+00' FROM generate_series(1, 3) id""")
    connection.run_query("BEGIN; SET timezone = 'UTC'")
    text = "SELECT id, created_at::date FROM events WHERE id = 1 OR created_at::date = '2020-01-02'"
    messages = encode_parse(text), encode_bind(portal="p"), encode_execute("p", 1), SYNC
    check_equal(extract_rows(connection.exchange_messages(*messages)), [("1", "2020-01-01")])
    connection.run_query("SET timezone = 'Asia/Tokyo'")
    rows = extract_rows(connection.exchange_messages(encode_execute("p", 5), SYNC))
    check_equal(rows, [("2", "2020-01-02"), ("3", "2020-01-02")])

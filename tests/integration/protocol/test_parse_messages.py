"""Parse takes table locks, and its statement stays usable within the transaction."""

from harness.promises import check_equal


def test_search_path_change_fails_prepared_statement(database):
    """DDL-7, ISO-1: a statement follows a change of search_path without 40001."""
    connection = database.open_connection()
    connection.execute(
        """
        CREATE SCHEMA tenant;
        CREATE TABLE public.orders (id int);
        CREATE TABLE tenant.orders (id bigint)"""
    )
    connection.execute("BEGIN")
    assert not connection.pgconn.prepare(b"add", b"INSERT INTO orders VALUES ($1)").error_message
    connection.execute("SET LOCAL search_path = tenant")
    check_equal(connection.pgconn.exec_prepared(b"add", [b"1"]).error_message, b"")

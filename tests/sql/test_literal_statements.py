"""Statements that differ only in their literals share a plan, which no client may notice."""

from typing import Any

import psycopg
import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer

Connection = psycopg.Connection[Any]
SETUP = """
    DROP TABLE IF EXISTS items;
    CREATE TABLE items (id int PRIMARY KEY, small smallint, code varchar(3), price numeric(5, 2),
                        sold_at timestamptz, span interval hour);
    INSERT INTO items SELECT i, i, 'a' || i, i * 1.5, '2020-01-01', '1' FROM generate_series(1, 5) i
"""
NUMBERS = ["1", "0", "32768", "2147483647", "2147483648", "9223372036854775808", "1.005", "1e400"]
STRINGS = ["'2'", "'007'", "'abcd'", "'it''s'", "''", "'2020-01-01 UTC'", "'yesterday'"]
STATEMENTS = [
    "SELECT * FROM items WHERE id = {0}",
    "SELECT id FROM items WHERE id > 99 AND small = 6 / {0}",
    "SELECT id FROM items WHERE id > -{0} ORDER BY 1 DESC OFFSET {0}",
    "SELECT id FROM items WHERE id = 3 AND small < -{0} * 2",
    "SELECT id FROM items WHERE code = {0} OR sold_at > {0}",
    "SELECT id FROM items WHERE small IN ({0}, 3) ORDER BY id",
    "SELECT id FROM items WHERE CASE WHEN id > 9 THEN id = 1 END OR price = {0}::numeric(3, 1)",
    "SELECT small + {0} FROM items WHERE id < 4 GROUP BY small + {0} ORDER BY 1",
    "SELECT * FROM (VALUES ({0}), (NULL)) AS v (value)",
    "UPDATE items SET small = {0} WHERE id = 99",
    "UPDATE items SET code = {0} WHERE id = 99",
    "UPDATE items SET price = {0} WHERE id = 2 RETURNING price",
    "INSERT INTO items (id, code) VALUES (9, {0}) RETURNING code",
    "INSERT INTO items (id, span) VALUES (9, {0}) RETURNING span",
]


def run_statement(connection: Connection, statement: str) -> object:
    try:
        with connection.transaction(force_rollback=True):
            cursor = connection.execute(statement, prepare=False)
            types = [column.type_code for column in cursor.description or []]
            return cursor.statusmessage, types, types and cursor.fetchall()
    except psycopg.Error as error:
        return error.sqlstate, error.sqlstate == "22P02" and error.diag.statement_position


@pytest.mark.parametrize("statement", STATEMENTS)
def test_recurring_statement_equals_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, statement: str
) -> None:
    with postgres.open_connection() as oracle, shared_cluster.open_connection() as connection:
        oracle.execute(SETUP)
        connection.execute(SETUP + "; SELECT create_distributed_table('items', 'id')")
        # The first literals of each type create the plan that the others use.
        for literal in ["2", "3", "'1'", "'3'", "'May 1 2021'", "'May 2 2021'", "2.5", "3.5",
                        *NUMBERS, *STRINGS]:
            text = statement.format(literal)
            assert run_statement(connection, text) == run_statement(oracle, text), text
        oracle.execute("DROP TABLE items")


def test_literal_gets_the_new_type_of_its_column(shared_cluster: LocalCluster) -> None:
    with shared_cluster.open_connection(0) as writer, shared_cluster.open_connection(1) as owner:
        owner.execute("CREATE TABLE codes (code int)")
        for code in ("001", "002", "003"):
            writer.execute(f"INSERT INTO codes VALUES ('{code}')")
        owner.execute("DROP TABLE codes; CREATE TABLE codes (code text)")
        writer.execute("INSERT INTO codes VALUES ('007')")
        assert owner.execute("TABLE codes").fetchall() == [("007",)]

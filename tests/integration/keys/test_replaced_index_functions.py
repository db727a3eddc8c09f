"""IDX-1: a transaction with an old snapshot can replace an indexed function."""

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import fetch_value, get_sqlstate

FUNCTION = ("CREATE OR REPLACE FUNCTION get_bucket(int) RETURNS int LANGUAGE sql IMMUTABLE"
            " AS 'SELECT $1 + {}'")
SCHEMA = FUNCTION.format(0) + """;
    CREATE TABLE items (id int PRIMARY KEY, value int);
    INSERT INTO items VALUES (1, 1);
    SET default_transaction_isolation = 'repeatable read'; SET enable_seqscan = off"""


@pytest.mark.parametrize("definition", ["(get_bucket(value))", "(id) WHERE get_bucket(value) > 5"])
def test_index_is_rebuilt_after_commit(database, definition):
    connection, writer = database.open_connection(), database.open_connection()
    connection.execute(f"{SCHEMA}; CREATE INDEX ON items {definition}")
    # The second change follows the end of the first background rebuild.
    for offset in (10, 20):
        connection.execute("BEGIN; SELECT count(*) FROM items")
        writer.execute(f"INSERT INTO items VALUES ({offset}, 1)")
        connection.execute(FUNCTION.format(offset) + "; COMMIT")
        # A busy coordinator looks for outdated indexes only once a minute.
        wait_until(lambda: get_sqlstate(writer, "SELECT tessera_check_indexes('items')") == "00000",
                   timeout_seconds=180)
    query = "SELECT count(*) FROM items WHERE get_bucket(value) > 5 AND get_bucket(value) = 21"
    check_equal(fetch_value(connection, query), 3)


def test_single_statement_rebuilds_unique_index(database):
    connection = database.open_connection()
    connection.execute(f"{SCHEMA}; CREATE UNIQUE INDEX ON items (get_bucket(value))")
    connection.execute(FUNCTION.format(10))
    check_equal(get_sqlstate(connection, "INSERT INTO items VALUES (2, 1)"), "23505")


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize("is_distributed", [False, True])
def test_block_replaces_function_of_unique_index(database, level, is_distributed):
    connection, writer = database.open_connection(), database.open_connection()
    connection.execute(SCHEMA)
    if is_distributed:
        writer.execute("SELECT create_distributed_table('items', 'id')")
    connection.execute("CREATE UNIQUE INDEX ON items (get_bucket(value))")
    connection.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT 1")
    writer.execute("UPDATE items SET value = 2; INSERT INTO items VALUES (2, 3)")
    check_equal(get_sqlstate(connection, FUNCTION.format(10)), "00000")
    # Reads keep the snapshot, and keys conflict with the latest rows.
    if level == "REPEATABLE READ":
        query = "SELECT array_agg(id) FROM items WHERE get_bucket(value) = 11"
        check_equal(fetch_value(connection, query), [1])
        connection.execute("SAVEPOINT insertion")
        check_equal(get_sqlstate(connection, "INSERT INTO items VALUES (3, 3)"), "23505")
        connection.execute("ROLLBACK TO insertion")
    check_equal(get_sqlstate(connection, "INSERT INTO items VALUES (3, 1); COMMIT"), "00000")
    check_equal(get_sqlstate(writer, "SELECT tessera_check_indexes('items')"), "00000")
    check_equal(fetch_value(connection, "SELECT id FROM items WHERE get_bucket(value) = 13"), 2)

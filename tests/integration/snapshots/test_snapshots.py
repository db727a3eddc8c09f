"""When transactions and portals take their snapshots."""

import asyncio

import asyncpg

from harness.promises import check_equal, check_promise
from harness.statements import fetch_value


async def read_cursor(**connection_options):
    connection = await asyncpg.connect(**connection_options)
    await connection.execute("CREATE TABLE holds (id bigint PRIMARY KEY)")
    await connection.execute("SELECT create_distributed_table('holds', 'id')")
    await connection.execute("INSERT INTO holds VALUES (1), (2), (3)")
    async with connection.transaction():
        cursor = await connection.cursor("SELECT id FROM holds ORDER BY id")
        rows = []
        await connection.execute("DELETE FROM holds; INSERT INTO holds VALUES (4)")
        rows += await cursor.fetch(10)
    await connection.close()
    return [row["id"] for row in rows]


def test_asyncpg_cursor_sees_later_writes(database):
    """PRO-1, PRO-4: a portal reads the snapshot of its Bind."""
    check_equal(asyncio.run(read_cursor(**database.get_asyncpg_options())), [1, 2, 3])


def test_repeatable_read_snapshot_is_late_after_lock_table(database):
    """ISO-2, SQL-1: after LOCK TABLE in ACCESS SHARE mode, SELECT now() takes the REPEATABLE READ
    snapshot.
    """
    reader, writer = database.open_connection(), database.open_connection()
    writer.execute("CREATE TABLE exports (export_id int); CREATE TABLE orders (order_id int)")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute("LOCK TABLE exports IN ACCESS SHARE MODE")
    reader.execute("SELECT now()")
    writer.execute("INSERT INTO orders VALUES (1)")
    row_count = fetch_value(reader, "SELECT count(*) FROM orders")
    check_promise(row_count == 0, f"expected 0 rows, as at the first SELECT; got {row_count}")


def test_lock_table_delays_repeatable_read_snapshot(database):
    """ISO-2, SQL-1: after LOCK TABLE in SHARE mode, SELECT 1 takes the REPEATABLE READ snapshot."""
    reader, writer = database.open_session(0), database.open_session(1)
    writer.run_query(
        """
        CREATE TABLE jobs (id int);
        CREATE TABLE accounts (balance int);
        INSERT INTO accounts VALUES (100)"""
    )
    reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.run_query("LOCK TABLE jobs IN SHARE MODE")
    reader.run_query("SELECT 1")
    writer.run_query("UPDATE accounts SET balance = 200")
    check_equal(reader.fetch_value("SELECT balance FROM accounts"), 100)


def test_isolation_level_after_lock_table(check_sql_case):
    """SQL-1, PRO-3: SET TRANSACTION is allowed after LOCK TABLE."""
    check_sql_case()

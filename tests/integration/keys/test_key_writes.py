"""Writes that compare, change or depend on keys."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.statements import run_statement


@pytest.mark.exclusive
@pytest.mark.parametrize("column_type", ["varchar(9)", "text"], ids=["varchar", "control"])
def test_self_join_delete_times_out(database, column_type):
    """A bound of type varchar takes at most four times as long as one of type int."""
    connection = database.open_connection()
    connection.execute(f"""CREATE TABLE t (id int PRIMARY KEY, e int, v {column_type});
        INSERT INTO t SELECT i, i % 2, i FROM generate_series(1, 3000) i""")
    deletion = "BEGIN; DELETE FROM t a USING t b WHERE a.e = b.e AND a.{0} > b.{0}; ROLLBACK"
    start_time = time.monotonic()
    connection.execute(deletion.format("id"))
    connection.execute(f"SET statement_timeout = {int((time.monotonic() - start_time) * 4000)}")
    check_equal(run_statement(connection, deletion.format("v")), "ok")


@pytest.mark.parametrize("counter", ["nextval('s')", "1"])
@pytest.mark.parametrize("assignment", ["j = 5", "email = 'A'", "price = 1.00"])
def test_unpredicted_key_change_deadlocks(database, assignment, counter):
    """LOCK-4: an UPDATE that changes a key holds no weaker lock while it waits for KEY SHARE."""
    holder, writer = database.open_connection(), database.open_connection()
    holder.execute("""CREATE EXTENSION citext; CREATE SEQUENCE s;
        CREATE TABLE k (id int PRIMARY KEY, n bigint, j int, email citext UNIQUE,
            price numeric UNIQUE, g int GENERATED ALWAYS AS (j + 1) STORED UNIQUE);
        INSERT INTO k VALUES (1, 0, 0, 'a', 1.0)""")
    holder.execute("BEGIN; SELECT FROM k FOR KEY SHARE")
    query = f"SELECT pg_blocking_pids({writer.info.backend_pid})"
    with ThreadPoolExecutor(1) as executor:
        update = f"UPDATE k SET {assignment}, n = {counter} WHERE id = 1"
        future = executor.submit(run_statement, writer, update)
        wait_until(lambda: future.done() or holder.execute(query).fetchone()[0])
        result = run_statement(holder, "UPDATE k SET n = n + 1 WHERE id = 1")
        holder.execute("COMMIT")
    check_equal([result, future.result()], ["ok", "ok"])


@pytest.mark.parametrize("step", [1, -1], ids=["later", "control"])
def test_later_foreign_key_selects_old_index(database, step):
    """SQL-1: a foreign key that is added after ALTER COLUMN TYPE depends on the primary key."""
    connection = database.open_connection()
    connection.execute("""CREATE TABLE p (id int NOT NULL); CREATE UNIQUE INDEX i ON p (id);
        ALTER TABLE p ADD PRIMARY KEY (id)""")
    commands = ["ALTER TABLE p ALTER id TYPE bigint", "CREATE TABLE c (a int REFERENCES p (id))"]
    for ddl in commands[::step]:
        connection.execute(ddl)
    connection.execute("DROP INDEX i CASCADE")
    check_equal(run_statement(connection, "INSERT INTO c VALUES (7)"), "23503")

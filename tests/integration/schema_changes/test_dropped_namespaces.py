"""Nothing commits into a dropped database or schema."""

import time

import psycopg

from harness.promises import check_equal, check_promise

ROUND_COUNT = 10
TABLE_COUNT = 300


def try_open_session(cluster):
    try:
        return cluster.open_session(1, dbname="shop")
    except psycopg.OperationalError:
        return None


def test_session_commits_into_dropped_database(start_cluster):
    """DDL-2, P1: if a session connects during DROP DATABASE, its later commits stay visible or
    fail.
    """
    cluster = start_cluster()
    administrator = cluster.open_session(0)
    administrator.run_query("CREATE DATABASE shop")
    lost_count = 0
    for _ in range(ROUND_COUNT):
        loader = cluster.open_session(0, dbname="shop")
        for index in range(TABLE_COUNT):
            loader.run_query(f"CREATE TABLE IF NOT EXISTS table_{index} (id int)")
        loader.connection.close()
        time.sleep(0.3)
        future = administrator.start_query("DROP DATABASE shop")
        time.sleep(0.05)
        survivor = try_open_session(cluster)
        is_dropped = future.result() == "DROP DATABASE"
        if is_dropped:
            administrator.run_query("CREATE DATABASE shop")
        if survivor is None:
            continue
        if is_dropped:
            result = survivor.try_query(
                """
                CREATE SCHEMA sales;
                CREATE TABLE sales.orders (id int);
                INSERT INTO sales.orders VALUES (1)"""
            )
            reader = cluster.open_session(1, dbname="shop")
            rows = reader.try_query("SELECT * FROM sales.orders")
            lost_count += result == "INSERT 0 1" and rows != [(1,)]
            reader.connection.close()
        survivor.connection.close()
    administrator.try_query("DROP DATABASE shop")
    check_promise(
        lost_count == 0,
        f"{lost_count} of {ROUND_COUNT} rounds with a commit into the dropped database",
    )


def test_table_commits_in_dropped_schema(database):
    """DDL-2, BAK-6: a table that commits beside DROP SCHEMA is in pg_class, also if the schema is
    newer than its creator's snapshot.
    """
    creator, administrator = database.open_session(0), database.open_session(1)
    creator.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    administrator.run_query("CREATE SCHEMA tenant")
    creator.try_query("CREATE TABLE tenant.orders (id int); INSERT INTO tenant.orders VALUES (1)")
    future = administrator.start_query("DROP SCHEMA tenant")
    time.sleep(1)
    commit_result = creator.try_query("COMMIT")
    print(f"COMMIT returned {commit_result}, and DROP SCHEMA returned {future.result()}")
    entry_count = administrator.fetch_value(
        "SELECT count(*) FROM pg_class WHERE relname = 'orders'"
    )
    check_equal(entry_count, int(commit_result == "COMMIT"))

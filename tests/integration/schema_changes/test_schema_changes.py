"""Databases, temporary tables, and DDL under load, through two coordinators."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster

COUNT_TEMPORARY_TABLES = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'"


def test_databases_are_separate(shared_cluster: LocalCluster) -> None:
    with shared_cluster.open_connection(dbname="postgres") as admin:
        with pytest.raises(psycopg.OperationalError, match='"second" does not exist'):
            shared_cluster.open_connection(1, dbname="second")
        for name in ("first", "second"):
            admin.execute(f"CREATE DATABASE {name} ENCODING 'UTF8' TEMPLATE template0")
            with shared_cluster.open_connection(1, dbname=name) as connection:
                connection.execute("CREATE TABLE owner AS SELECT current_database()::text AS name")
                connection.execute("SELECT create_distributed_table('owner', 'name')")
                # The third execution comes from the plan cache.
                for _ in range(3):
                    assert connection.execute("TABLE owner").fetchall() == [(name,)]
        with pytest.raises(psycopg.errors.DuplicateDatabase):
            admin.execute("CREATE DATABASE first")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction), admin.transaction():
            admin.execute("DROP DATABASE first")
        with shared_cluster.open_connection(1, dbname="first") as connection:
            with pytest.raises(psycopg.errors.ObjectInUse):
                connection.execute("DROP DATABASE first")
            with pytest.raises(psycopg.errors.ObjectInUse):
                admin.execute("DROP DATABASE first")
            admin.execute("DROP DATABASE first WITH (FORCE)")
            with pytest.raises(psycopg.OperationalError):
                connection.execute("SELECT 1")
        admin.execute("ALTER DATABASE second RENAME TO first")
        with shared_cluster.open_connection(1, dbname="first") as connection:
            assert connection.execute("TABLE owner").fetchall() == [("second",)]
        with pytest.raises(psycopg.errors.InvalidCatalogName):
            admin.execute("DROP DATABASE second")


def test_create_table_as_takes_parameters(shared_cluster: LocalCluster) -> None:
    with shared_cluster.open_connection() as connection:
        connection.execute(
            "CREATE TEMP TABLE labels AS SELECT n, upper(%s) FROM generate_series(1, %s::int) n",
            ["label", 2],
        )
        rows = connection.execute("SELECT * FROM labels ORDER BY n").fetchall()
        assert rows == [(1, "LABEL"), (2, "LABEL")]


def test_temporary_tables_end_with_their_session_or_coordinator(cluster: LocalCluster) -> None:
    with cluster.open_connection(0) as monitor:
        monitor.execute("CREATE TEMP TABLE scratch AS SELECT 'monitor' AS owner")

        def count_tables() -> int:
            return monitor.execute(COUNT_TEMPORARY_TABLES).fetchall()[0][0]

        with cluster.open_connection(1) as connection:
            connection.execute("CREATE TEMP TABLE scratch (id int)")
            assert count_tables() == 2
        wait_until(lambda: count_tables() == 1)
        with cluster.open_connection(1) as connection:
            connection.execute("CREATE TEMP TABLE scratch (id int)")
            cluster.kill_nodes(cluster.get_nodes("coordinator")[1]["name"])
        cluster.start_nodes()
        wait_until(lambda: count_tables() == 1)
        assert monitor.execute("TABLE scratch").fetchall() == [("monitor",)]


def test_transfers_across_shards_wait_for_schema_changes(shared_cluster: LocalCluster) -> None:
    account_count = 200
    is_done = threading.Event()

    def run_transfers(index: int) -> int:
        generator = random.Random(index)
        transfer_count = 0
        with shared_cluster.open_connection(index % 2) as connection:
            while not is_done.is_set():
                # Ascending ids cannot deadlock with each other, so no error is expected.
                source, target = sorted(generator.sample(range(account_count), 2))
                with connection.transaction():
                    for account, amount in ((source, -1), (target, 1)):
                        connection.execute(
                            "UPDATE accounts SET balance = balance + %s, uses = uses + 1 "
                            "WHERE id = %s", [amount, account],
                        )
                transfer_count += 1
        return transfer_count

    with shared_cluster.open_connection() as connection, ThreadPoolExecutor(6) as executor:
        connection.execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY, balance int, uses int);
            SELECT create_distributed_table('accounts', 'id');
            INSERT INTO accounts SELECT n, 0, 0 FROM generate_series(0, {account_count - 1}) n
        """)
        futures = [executor.submit(run_transfers, index) for index in range(6)]
        try:
            for number in range(10):
                connection.execute(f"ALTER TABLE accounts ADD extra int DEFAULT {number}")
                connection.execute("ALTER TABLE accounts ALTER balance TYPE numeric")
                rows = connection.execute("SELECT DISTINCT extra FROM accounts", prepare=False)
                assert rows.fetchall() == [(number,)]
                connection.execute("ALTER TABLE accounts ALTER balance TYPE int, DROP extra")
        finally:
            is_done.set()
        transfer_count = sum(future.result() for future in futures)
        totals = connection.execute("SELECT sum(balance), sum(uses) FROM accounts").fetchall()
        assert totals == [(0, 2 * transfer_count)]

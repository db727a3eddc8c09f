"""A backup ends, and one that exits with 0 has every table, database and role."""

import time

import pytest

from harness.concurrency import wait_until
from harness.programs import TESSERA_BINARY, run_program
from harness.promises import check_equal, check_promise
from harness.statements import fetch_value, run_statement, try_statement


def test_backup_deadlocks_with_migration(start_cluster, tmp_path):
    """LOCK-1, BAK-1: a lock cycle through two sessions of one backup is avoided or detected."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(
        """
        CREATE TYPE status AS ENUM ('paid');
        CREATE TABLE orders (id int PRIMARY KEY, status status);
        CREATE TABLE payments (id int PRIMARY KEY);"""
    )
    migration, monitor = cluster.open_connection(), cluster.open_connection()
    migration.execute("SET lock_timeout = '15s'; BEGIN; ALTER TYPE status ADD VALUE 'refunded'")
    backup = cluster.start_tool("backup", tmp_path / "backup")
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: backup.poll() is not None or fetch_value(monitor, query), 120)
    sqlstate = try_statement(migration, "ALTER TABLE payments ADD refunded_at date; COMMIT")
    migration.close()
    assert backup.wait(120) == 0
    check_promise(sqlstate in (None, "40P01"), f"the migration got {sqlstate}")


def test_schema_renamed_to_information_schema_is_lost(database):
    """DDL-2, BAK-1: a schema cannot take the name of a system schema, which hides its tables."""
    connection = database.open_connection()
    connection.execute("CREATE SCHEMA shop; CREATE TABLE shop.orders AS SELECT 1 AS id")
    sqlstate = try_statement(connection, "ALTER SCHEMA shop RENAME TO information_schema")
    check_equal((sqlstate, run_statement(connection, "TABLE shop.orders")), ("42P06", [(1,)]))


def test_backup_omits_renamed_database(start_cluster, tmp_path):
    """BAK-1: a backup has the rows of a database whose name is reused meanwhile."""
    source = start_cluster(workers=3, threads=1)
    source.run_script("CREATE DATABASE shop")
    source.run_script("CREATE TABLE orders AS SELECT 1 AS id", "shop")
    connection = source.open_connection(dbname="postgres")
    connection.execute("CREATE TABLE jobs (id int)")
    with connection.transaction():
        connection.execute("LOCK TABLE jobs")
        backup = source.start_tool("backup", tmp_path / "backup")
        time.sleep(3)
        source.run_script("ALTER DATABASE shop RENAME TO old; CREATE DATABASE shop", check=False)
    assert backup.wait(120) == 0
    target = start_cluster(workers=3, threads=1)
    target.run_tool("restore", tmp_path / "backup")
    results = [target.run_script("TABLE orders", name, check=False) for name in ("shop", "old")]
    check_promise("1" in results, f"no database has the row: {results}")


@pytest.mark.namespaces
def test_backup_truncates_roles_on_full_tmpdir(start_cluster, tmp_path):
    """BAK-2: a backup whose TMPDIR is smaller than its roles script fails, or has all roles."""
    source = start_cluster(workers=3, threads=1)
    source.open_connection().execute(
        "".join(f"CREATE USER clerk_{index} PASSWORD 'secret';" for index in range(100))
    )
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    backup = run_program(
        "unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=16k tmpfs "$TMPDIR" && exec "$@"',
        "sh", TESSERA_BINARY, "backup", tmp_path / "backup", check=False,
        environment=source.get_tool_environment() | {"TMPDIR": str(temporary_directory)},
    )
    if backup.returncode != 0:
        assert "No space left" in backup.stdout
        return
    target = start_cluster(workers=3, threads=1)
    target.run_tool("restore", tmp_path / "backup", check=False)
    query = "SELECT count(*) FROM pg_user"
    check_equal(target.run_script(query), source.run_script(query))


def test_concurrent_restores_duplicate_rows(start_cluster, tmp_path):
    """BAK-3, BAK-4: of several concurrent restores, one loads the rows and the others fail."""
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
    source.run_script("CREATE TABLE ledger AS SELECT 1000 cents")
    source.run_tool("backup", tmp_path / "backup")
    restores = [target.start_tool("restore", tmp_path / "backup") for _ in range(3)]
    check_equal(sorted(restore.wait(60) for restore in restores), [0, 1, 1])
    check_equal(target.run_script("SELECT sum(cents) FROM ledger"), "1000")

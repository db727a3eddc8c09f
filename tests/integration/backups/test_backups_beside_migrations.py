"""The schema and the rows of a backup come from one snapshot."""

from pathlib import Path

from harness.concurrency import poll_until
from harness.preload import build_preload_library
from harness.programs import run_tessera
from harness.promises import check_equal, check_promise

ATTEMPT_COUNT = 3
DUMP_SESSION_QUERY = (
    "SELECT 1 FROM pg_stat_activity WHERE application_name = 'pg_dump' AND datname = 'tessera'"
)


def create_backup_beside_migration(source, backup_directory):
    source.run_script(
        """
        DROP TABLE IF EXISTS buyers, orders;
        CREATE TABLE buyers (id int PRIMARY KEY, email text);
        SELECT create_distributed_table('buyers', 'id');
        INSERT INTO buyers VALUES (1, 'a@example.com'), (2, 'a@example.com');
        CREATE TABLE orders AS SELECT generate_series(1, 100) id;"""
    )
    with source.open_connection() as migration, source.open_connection() as monitor:
        migration.execute(
            "BEGIN; DELETE FROM buyers WHERE id = 2; CREATE UNIQUE INDEX ON buyers (email)"
        )
        with source.start_tool("backup", backup_directory) as backup:
            # A backup that waits for the migration's locks is correct too.
            assert poll_until(
                lambda: backup.poll() is not None
                or monitor.execute(DUMP_SESSION_QUERY).fetchall()
                or monitor.execute("TABLE tessera_lock_waits").fetchall(),
                timeout_seconds=30,
                interval_seconds=0,
            )
            migration.execute("COMMIT")
            assert backup.wait(timeout=60) == 0, "tessera backup failed"
    source.run_tool("restore", "--verify-only", backup_directory)


def test_backup_has_constraint_newer_than_rows(start_cluster, tmp_path):
    """BAK-1, BAK-2, BAK-3: a backup beside a transaction that deletes duplicates and creates a
    unique index can be restored.
    """
    source = start_cluster(workers=3, threads=1)
    for attempt_index in range(ATTEMPT_COUNT):
        backup_directory = tmp_path / f"backup-{attempt_index}"
        create_backup_beside_migration(source, backup_directory)
        target = start_cluster(workers=3, threads=1)
        restore = target.run_tool("restore", backup_directory, check=False)
        order_count = target.run_script("SELECT count(*) FROM orders", check=False)
        target.stop_nodes()
        print(restore.stdout)
        check_equal((restore.returncode, order_count), (0, "100"))


MIGRATION = (
    "ALTER TYPE order_state RENAME VALUE 'paid' TO 'settled';"
    "ALTER TYPE order_state RENAME VALUE 'authorized' TO 'paid'"
)
QUERY = "SELECT enum_range(NULL::order_state), (SELECT array_agg(state ORDER BY id) FROM orders)"


def test_backup_has_enum_labels_newer_than_schema(start_cluster, tmp_path):
    """BAK-1, BAK-2: a backup beside RENAME VALUE has the labels and rows of one point in time."""
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE TABLE events AS SELECT id, md5(id::text) FROM generate_series(1, 1000000) id;
        CREATE TYPE order_state AS ENUM ('open', 'authorized', 'paid');
        CREATE TABLE orders (id int PRIMARY KEY, state order_state);
        INSERT INTO orders VALUES (1, 'open'), (2, 'authorized');"""
    )
    valid_results = [source.run_script(QUERY)]
    directory = tmp_path / "backup"
    with source.open_connection() as migration:
        with source.start_tool("backup", "--jobs=1", directory) as backup:
            # Files 0 to 4 are the schemas of two databases and the roles.
            assert poll_until(
                lambda: backup.poll() is not None or (directory / "00000005.zst").exists(),
                timeout_seconds=30,
                interval_seconds=0.001,
            )
            migration.execute(MIGRATION)
            assert backup.wait(timeout=60) == 0, "tessera backup failed"
    valid_results.append(source.run_script(QUERY))
    source.stop_nodes()

    target = start_cluster(workers=3, threads=1)
    target.run_tool("restore", "--verify-only", directory)
    restore = target.run_tool("restore", directory, check=False)
    print(restore.stdout)
    result = target.run_script(QUERY, check=False)
    check_promise(
        restore.returncode == 0 and result in valid_results,
        f"expected exit status 0 and one of {valid_results}; got {restore.returncode} and {result}",
    )


def test_backup_fails_after_undistribution(start_cluster, tmp_path):
    """BAK-1: a backup starts again if a table that it reads by shard is undistributed meanwhile."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script("""
        CREATE TABLE a AS SELECT 'hook' AS body;
        CREATE TABLE b AS SELECT generate_series(1, 17000) AS id;
        SELECT create_distributed_table('b', 'id')""")
    environment = cluster.get_tool_environment() | {
        "LD_PRELOAD": build_preload_library(Path(__file__).with_name("copy_hook.c"), tmp_path),
        "COPY_HOOK_COMMAND": """psql -Xc "SELECT undistribute_table('b')" """,
    }
    backup = run_tessera("backup", "--jobs=1", tmp_path / "backup", env=environment, check=False)
    check_equal((backup.returncode, "Starting again" in backup.stderr), (0, True))

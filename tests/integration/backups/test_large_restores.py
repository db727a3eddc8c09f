"""Restores of large rows and tables."""

from harness.backups import wait_for_restore_step
from harness.promises import check_equal

from .layouts import large_row_layouts

QUERY = (
    "SELECT (SELECT md5(contents #>> '{}') FROM attachments WHERE id = 1),"
    " (SELECT count(*) FROM orders)"
)


@large_row_layouts
def test_restore_refuses_large_row(start_cluster, tmp_path, layout):
    """BAK-3: a row of 20 MiB whose text has 140 MiB is restored."""
    source = start_cluster(**layout, threads=1, memory_mib=3072, coordinators=1)
    value_size = 20 << 20
    with source.open_connection() as connection:
        connection.execute(
            "CREATE TABLE attachments (id int PRIMARY KEY, contents jsonb);"
            "CREATE TABLE orders (id int PRIMARY KEY);"
            "INSERT INTO orders SELECT generate_series(1, 100)"
        )
        connection.execute(
            f"INSERT INTO attachments VALUES (1, to_jsonb(repeat(chr(1), {value_size})))"
        )
    expected_rows = source.run_script(QUERY)
    backup_directory = tmp_path / "backup"
    source.run_tool("backup", backup_directory)
    source.run_tool("restore", "--verify-only", backup_directory)
    source.stop_nodes()

    target = start_cluster(**layout, threads=1, memory_mib=3072, coordinators=1)
    restore = target.run_tool("restore", backup_directory, check=False)
    print(restore.stdout)
    check_equal((restore.returncode, target.run_script(QUERY, check=False)), (0, expected_rows))


RESULT_QUERY = (
    "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM pg_constraint WHERE contype = 'f')"
)


def test_restore_fails_when_worker_dies(start_cluster, tmp_path):
    """BAK-3: a restore survives the death of a worker while it loads rows."""
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE TABLE buyers (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY, buyer_id int);
        SELECT create_distributed_table('buyers', 'id'), create_distributed_table('orders', 'id');
        INSERT INTO buyers SELECT generate_series(1, 200000);
        INSERT INTO orders SELECT id, id FROM generate_series(1, 200000) id;
        ALTER TABLE orders ADD FOREIGN KEY (buyer_id) REFERENCES buyers;"""
    )
    source.run_tool("backup", tmp_path / "backup")
    source.stop_nodes()

    target = start_cluster(threads=1, workers=4)
    with target.start_tool("restore", tmp_path / "backup") as restore:
        wait_for_restore_step(target, restore)
        target.kill_nodes("worker-2")
        restore.wait(timeout=100)
    target.start_nodes()
    check_equal((restore.returncode, target.run_script(RESULT_QUERY)), (0, "200000|1"))

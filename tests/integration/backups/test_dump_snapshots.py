"""pg_dump beside a transaction that copies a table's rows and drops the table."""

import random
import subprocess
import time

from harness.concurrency import poll_until
from harness.programs import run_program
from harness.promises import check_promise

DUMP_SESSION_QUERY = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'pg_dump'"


def count_dumped_orders(environment, migration, monitor, dump_path):
    """Returns None if pg_dump fails."""
    migration.execute(
        "DELETE FROM orders; CREATE TABLE old_orders AS"
        " SELECT generate_series(1, 100) id, 'order_row' note"
    )
    migration.execute("BEGIN; INSERT INTO orders TABLE old_orders; DROP TABLE old_orders")
    with subprocess.Popen(
        ["pg_dump", f"--file={dump_path}"], env=environment, stderr=subprocess.DEVNULL
    ) as dump:
        assert poll_until(
            lambda: monitor.execute(DUMP_SESSION_QUERY).fetchall() or dump.poll() is not None,
            timeout_seconds=30,
            interval_seconds=0,
        )
        time.sleep(random.uniform(0, 0.003))
        migration.execute("COMMIT")
        return dump_path.read_text().count("\torder_row\n") if dump.wait(timeout=60) == 0 else None


def test_pg_dump_loses_rows_of_dropped_table(start_cluster, tmp_path):
    """BAK-6, P2: if the transaction commits as pg_dump starts, the dump fails or has all rows."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    environment = cluster.get_tool_environment()
    deadline = time.monotonic() + 40
    attempt_count = 0
    with cluster.open_connection() as migration, cluster.open_connection() as monitor:
        while time.monotonic() < deadline:
            attempt_count += 1
            order_count = count_dumped_orders(
                environment, migration, monitor, tmp_path / "dump.sql"
            )
            check_promise(
                order_count in (None, 100),
                f"pg_dump {attempt_count} exited with 0 and has {order_count} orders",
            )
    print(f"{attempt_count} attempts")


MIGRATION = "BEGIN; INSERT INTO orders TABLE old_orders; DROP TABLE old_orders; COMMIT"


def test_pg_dump_snapshot_loses_rows_of_dropped_table(start_cluster):
    """BAK-6, P2: with an earlier --snapshot, the dump fails or has all rows."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(
        """
        CREATE TABLE orders (id int PRIMARY KEY, note text);
        SELECT create_distributed_table('orders', 'id');
        INSERT INTO orders SELECT generate_series(1, 10), 'order_row';
        CREATE TABLE old_orders AS SELECT generate_series(11, 110) id, 'order_row' note;"""
    )
    with cluster.open_connection() as exporter:
        exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        snapshot_id = exporter.execute("SELECT pg_export_snapshot()").fetchone()[0]
        cluster.run_script(MIGRATION)
        dump = run_program(
            "pg_dump",
            f"--snapshot={snapshot_id}",
            environment=cluster.get_tool_environment(),
            check=False,
        )
    order_count = dump.stdout.count("\torder_row\n")
    check_promise(
        dump.returncode != 0 or order_count == 110,
        f"pg_dump exited with 0, and its dump has {order_count} of 110 orders",
    )

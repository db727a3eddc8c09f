"""Backups and checks beside DROP statements."""

import subprocess

from harness.backups import suspend_backup
from harness.promises import check_equal


def test_backup_fails_on_dropped_sequence(start_cluster, tmp_path):
    """BAK-1: a backup succeeds if a sequence is dropped during it."""
    cluster = start_cluster(workers=3, threads=1)
    with cluster.open_connection() as connection:
        connection.execute("CREATE SEQUENCE numbers")
        with suspend_backup(cluster, tmp_path / "backup"):
            connection.execute("DROP SEQUENCE numbers")


DROP_ROLE = "DROP OWNED BY clerk; DROP ROLE clerk"


def test_backup_lacks_role_of_its_grants(start_cluster, tmp_path):
    """BAK-2, BAK-3: a backup beside DROP ROLE has every role that its grants name."""
    source = start_cluster(workers=3, threads=1)
    source.run_script("CREATE DATABASE shop; CREATE DATABASE staging; CREATE ROLE clerk;")
    source.run_script(
        "CREATE TABLE orders AS SELECT generate_series(1, 100) id;GRANT SELECT ON orders TO clerk;",
        "shop",
    )
    directory = tmp_path / "backup"
    with suspend_backup(source, directory):
        source.run_script(DROP_ROLE, "shop")
    source.stop_nodes()

    target = start_cluster(workers=3, threads=1)
    target.run_tool("restore", "--verify-only", directory)
    restore = target.run_tool("restore", directory, check=False)
    print(restore.stdout)
    order_count = target.run_script("SELECT count(*) FROM orders", "shop", check=False)
    check_equal((restore.returncode, order_count), (0, "100"))


def test_check_fails_on_dropped_table(start_cluster):
    """BAK-5: `tessera check` succeeds if a table is dropped during it."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(
        "CREATE TABLE orders AS SELECT generate_series(1, 1000000) id;"
        "CREATE TABLE staging (id int);"
    )
    with cluster.open_connection() as connection:
        with cluster.start_tool("check", "--jobs=1", stdout=subprocess.PIPE, text=True) as check:
            check.stdout.readline()
            connection.execute("DROP TABLE IF EXISTS staging")
            print(check.communicate(timeout=60)[0])
    check_equal(check.returncode, 0)

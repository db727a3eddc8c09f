"""Data and backups of release 0.1."""

import os
import shutil
import subprocess
from pathlib import Path
from unittest.mock import patch

import pytest

from harness.backups import write_text_backup
from harness.concurrency import wait_until
from harness.programs import TESSERA_BINARY, run_program, run_psql
from harness.promises import check_equal

ARCHIVE_DIRECTORY = Path(__file__).parent / "release_0_1"
ARCHIVED_PORT = 9708
RELEASE_0_1_BINARY = os.environ.get("TESSERA_0_1")

pytestmark = pytest.mark.xdist_group("archived_ports")


def extract_archive(cluster, archive_name):
    archive_path = ARCHIVE_DIRECTORY / f"{archive_name}.tar.xz"
    subprocess.run(["tar", "--extract", "--file", archive_path], cwd=cluster.directory, check=True)


def upgrade_archived_cluster(start_cluster, archive_name):
    """Starts the current binary on the data that release 0.1 stored for ARCHIVE_NAME.sql."""
    cluster = start_cluster(start=False, port=ARCHIVED_PORT, workers=3, threads=1)
    extract_archive(cluster, archive_name)
    cluster.start_nodes()
    return cluster


def test_upgrade_removes_temporary_objects(start_cluster):
    """UPG-4, DDL-10: the temporary objects of the earlier release's last sessions are dropped."""
    cluster = upgrade_archived_cluster(start_cluster, "temporary_objects")
    query = "SELECT count(*) FROM pg_class WHERE relname IN ('recent_orders', 'order_ids')"
    wait_until(lambda: cluster.run_script(query) == "0")
    cluster.run_script("DROP TABLE orders")


def test_redistribution_keeps_rows_with_equal_keys(start_cluster):
    """UPG-1: a rewrite keeps the generated keys of rows, which release 0.1 has repeated."""
    cluster = upgrade_archived_cluster(start_cluster, "equal_row_keys")
    cluster.run_script("SELECT undistribute_table('visits')")
    check_equal(cluster.run_script("SELECT count(DISTINCT user_id) FROM visits"), "200")


CONDITION = "(document @? '-$[*]')"


def test_upgrade_leaves_expression_index_stale(start_cluster):
    """UPG-1, IDX-1: an index agrees with its table although its expression's result has changed."""
    cluster = upgrade_archived_cluster(start_cluster, "jsonpath_index")
    scanned_count = cluster.run_script(f"SELECT count(*) FILTER (WHERE {CONDITION}) FROM events")
    selected_count = cluster.run_script(f"SELECT count(*) FROM events WHERE {CONDITION} = true")
    check = cluster.run_tool("check", check=False)
    check_equal((selected_count, check.returncode), (scanned_count, 0))


@pytest.mark.exclusive
@pytest.mark.namespaces
def test_full_disk_ends_index_upgrade(start_cluster):
    """DISK-3, UPG-1: the rebuild of an outdated index resumes once the disks have space."""
    cluster = start_cluster(start=False, port=ARCHIVED_PORT, workers=3, threads=1)
    directories = [cluster.directory / f"worker-{index}" for index in (1, 2, 3)]
    for path in directories:
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-osize=250m", "disk", path], check=True)
    try:
        extract_archive(cluster, "jsonpath_index")
        for path in directories:
            (path / "filler").write_bytes(bytes(shutil.disk_usage(path).free - (25 << 20)))
        cluster.run_command("start")
        logs = list(cluster.directory.glob("logs/coordinator*"))
        wait_until(lambda: all("no space left" in log.read_text() for log in logs))
        for path in directories:
            (path / "filler").unlink()
        cluster.start_nodes()
        check_equal(cluster.run_tool("check", check=False).returncode, 0)
    finally:
        cluster.run_command("stop")
        subprocess.run(["umount", "--lazy", *directories], check=True)


WRITES = r"""
    \set VERBOSITY sqlstate
    BEGIN; INSERT INTO buyers VALUES (2, 'Mrs Lee') RETURNING 'inserted'; ROLLBACK;
    BEGIN; UPDATE buyers SET name = 'Dr Smith' RETURNING 'updated'; ROLLBACK;
    BEGIN; DELETE FROM buyers RETURNING 'deleted'; ROLLBACK;"""


def test_upgrade_makes_regex_index_unwritable(start_cluster):
    """UPG-1, UPG-2: a table with an index on a regular expression stays writable."""
    cluster = upgrade_archived_cluster(start_cluster, "regex_index")
    check_equal(
        cluster.run_script(WRITES, check=False).splitlines(), ["inserted", "updated", "deleted"]
    )


def test_upgrade_takes_enum_for_citext(start_cluster, tmp_path):
    """UPG-1: an enum with a later built-in type's name keeps working, and a backup succeeds."""
    cluster = upgrade_archived_cluster(start_cluster, "citext_enum")
    script = "INSERT INTO notes DEFAULT VALUES RETURNING kind; TABLE kinds;"
    check_equal(cluster.run_script(script, check=False).splitlines(), ["a", "a"])
    check_equal(cluster.run_tool("backup", tmp_path / "backup", check=False).returncode, 0)
    # The first DDL converts the stored expressions.
    check_equal(
        cluster.run_script(f"CREATE TABLE other (); {script}", check=False).splitlines(), ["a", "a"]
    )


QUERY = "SELECT string_agg(command, '; ' ORDER BY command) FROM tessera_tables"


@pytest.mark.exclusive
@pytest.mark.skipif(not RELEASE_0_1_BINARY, reason="TESSERA_0_1 names no binary of release 0.1")
def test_backup_before_upgrade_loses_distribution(start_cluster, tmp_path):
    """BAK-2, UPG-2: a backup of a running 0.1 cluster is refused, or keeps distribution and escrow
    columns.
    """
    with patch("harness.programs.TESSERA_BINARY", RELEASE_0_1_BINARY):
        source = start_cluster(workers=3, threads=1)
        environment = source.get_tool_environment()
    run_psql(
        """
        CREATE TABLE balances (id int PRIMARY KEY, cents bigint NOT NULL);
        SELECT create_distributed_table('balances', 'id');
        ALTER TABLE balances ALTER COLUMN cents SET (escrow = true);
        INSERT INTO balances SELECT generate_series(1, 100), 5;""",
        environment,
    )
    expected_properties = run_psql(QUERY, environment)
    backup = run_program(
        TESSERA_BINARY, "backup", tmp_path / "backup", environment=environment, check=False
    )
    if backup.returncode != 0:
        print(backup.stdout)
        return
    source.kill_nodes()

    target = start_cluster(workers=3, threads=1)
    restore = target.run_tool("restore", tmp_path / "backup", check=False)
    print(restore.stdout)
    check_equal((restore.returncode, target.run_script(QUERY)), (0, expected_properties))


def test_old_release_refuses_current_data(start_cluster):
    """UPG-1: after an upgrade, each worker's log has a version that earlier releases refuse."""
    cluster = upgrade_archived_cluster(start_cluster, "jsonpath_index")
    cluster.run_command("stop")
    for node in cluster.get_nodes("worker"):
        command = ["grep", "-rqaP", r"TLOG\x05\x00", cluster.directory / node["name"]]
        check_equal(subprocess.run(command).returncode, 0)


def test_refused_view_leaves_no_placeholder(start_cluster, tmp_path):
    """BAK-2: a view that only an earlier release accepts is omitted, with the views on it."""
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
    source.run_script("""
        CREATE TABLE tickets (id int PRIMARY KEY, seat text);
        CREATE VIEW seats AS SELECT id, upper(seat) FROM tickets GROUP BY id;
        CREATE VIEW seat_ids AS SELECT id FROM seats;""")
    script = run_program("pg_dump", "--schema-only", environment=source.get_tool_environment())
    write_text_backup(tmp_path / "backup", script.stdout.replace("upper(", "removed_function("), {})
    assert target.run_tool("restore", tmp_path / "backup", check=False).returncode == 1
    query = "SELECT count(*) FROM pg_views WHERE schemaname = 'public'"
    check_equal(target.open_connection().execute(query).fetchone(), (0,))

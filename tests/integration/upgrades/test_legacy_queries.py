"""The views and unquoted bodies of release 0.5 keep the results that they had there.

released_data/legacy_queries/create_archive makes the archives and the expected output.
"""

import subprocess

import pytest

from harness.programs import run_program
from integration.upgrades.test_released_data import DIRECTORY, start_archived_cluster

pytestmark = pytest.mark.xdist_group("archived_ports")
QUERY_DIRECTORY = DIRECTORY / "legacy_queries"


def assert_results(database):
    output = database.run_script((QUERY_DIRECTORY / "checks.sql").read_text())
    assert output.splitlines() == (QUERY_DIRECTORY / "checks.out").read_text().splitlines()


def test_converted_catalog_keeps_results(create_cluster, tmp_path):
    """UPG-1, BAK-2: also after a restart, in a new backup and in a new dump."""
    source = start_archived_cluster(create_cluster, QUERY_DIRECTORY / "data.tar.xz")
    assert_results(source)
    log = source.read_log("coordinator-1")
    assert "verify public.slots" in log and "cannot convert" not in log
    source.kill_nodes()
    source.start_nodes()
    assert_results(source)
    source.run_tool("backup", tmp_path)
    dump = run_program("pg_dump", environment=source.get_tool_environment()).stdout
    source.kill_nodes()
    target = create_cluster()
    target.run_tool("restore", tmp_path)
    assert_results(target)
    copy = target.create_database()
    copy.run_script(dump)
    assert_results(copy)


def test_converted_backup_keeps_results(cluster, tmp_path):
    """BAK-2."""
    subprocess.run(["tar", "--extract", "--file", QUERY_DIRECTORY / "backup.tar.xz"], cwd=tmp_path,
                   check=True)
    cluster.run_tool("restore", tmp_path)
    assert_results(cluster)

"""Expressions that release 0.1 stored keep their constraints and survive a restore."""

import re

import pytest

from harness.promises import check_equal
from integration.upgrades.test_upgrades import upgrade_archived_cluster

# The archive has the same fixed ports as those of test_upgrades.py.
pytestmark = pytest.mark.namespaces


def compare_restored_rows(start_cluster, backup_directory, query):
    source = upgrade_archived_cluster(start_cluster, "outdated_expressions")
    expected_rows = source.run_script(query)
    source.run_tool("backup", backup_directory)
    target = start_cluster(workers=3, threads=1)
    print(target.run_tool("restore", backup_directory, check=False).stdout)
    check_equal(target.run_script(query, check=False), expected_rows)


def test_outdated_unique_index_accepts_duplicate(start_cluster):
    """CON-1, UPG-1: a unique index that has not been rebuilt refuses a copy of a stored row."""
    cluster = upgrade_archived_cluster(start_cluster, "outdated_expressions")
    script = r"""
        \set VERBOSITY sqlstate
        INSERT INTO buyers VALUES (4, 'Mrs Smith');
        INSERT INTO buyers VALUES (4, 'Mrs Smith') ON CONFLICT DO NOTHING;
        INSERT INTO buyers VALUES (4, 's Smith') ON CONFLICT DO NOTHING;
        UPDATE buyers SET name = 'Mrs Smith' WHERE id = 1;
        UPDATE buyers SET name = name;
        INSERT INTO buyers VALUES (5, NULL);
        DELETE FROM buyers WHERE id = 2;
        REINDEX TABLE buyers;
        INSERT INTO buyers VALUES (4, 'Mrs Smith');
        INSERT INTO buyers VALUES (4, 'Mrs Jones');"""
    sqlstates = re.findall(r"ERROR: +(\w+)", cluster.run_script(script, check=False))
    check_equal(sqlstates, ["40001"] * 4 + ["23505"])
    check_equal(cluster.run_script("SELECT count(*) FROM buyers WHERE name = 'Mrs Smith'"), "1")


def test_restore_recomputes_generated_values(start_cluster, tmp_path):
    """BAK-1, BAK-3: a restore keeps all rows although a generated key's function has changed."""
    compare_restored_rows(start_cluster, tmp_path / "backup", "TABLE sellers ORDER BY 1")


def test_copy_into_generated_column_needs_superuser(start_cluster):
    """CON-1: a role with INSERT cannot choose the value of a generated column."""
    script = r"""
        \set VERBOSITY sqlstate
        CREATE TABLE prices (net int, gross int GENERATED ALWAYS AS (net * 2) STORED);
        CREATE ROLE clerk;
        GRANT ALL ON prices TO clerk;
        COPY prices (net, gross) TO STDOUT (INCLUDE_GENERATED false);
        SET ROLE clerk;
        COPY prices (net, gross) FROM STDIN (INCLUDE_GENERATED);"""
    output = start_cluster(workers=3, threads=1).run_script(script, check=False)
    check_equal(re.findall(r"ERROR: +(\w+)", output), ["42601", "42501"])


def test_restore_omits_upgraded_regclass_view(start_cluster, tmp_path):
    """BAK-2, UPG-1: a view with a regclass literal is restored without DDL after the upgrade."""
    compare_restored_rows(start_cluster, tmp_path / "backup", "TABLE buyer_columns ORDER BY 1")

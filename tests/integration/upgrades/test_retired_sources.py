"""Releases 0.5 to 0.8 kept the source of a rewrite until all replicas had its result.

released_data/retired_sources/create_archive makes the archive.
"""

import re

import pytest

from harness.concurrency import wait_until
from integration.upgrades.test_released_data import DIRECTORY, start_archived_cluster

pytestmark = pytest.mark.xdist_group("archived_ports")
# One for each rewrite.
SOURCE_NAMES = ["distributed", "rekeyed", "retyped", "retyped"]


def list_removed_sources(cluster):
    pattern = r'removed the former rows of table \\"(\w+)'
    return sorted(re.findall(pattern, cluster.read_log("coordinator-1")))


def test_upgrade_removes_retired_sources(create_cluster):
    """UPG-1: the tables keep their rows and indexes."""
    cluster = start_archived_cluster(create_cluster, DIRECTORY / "retired_sources" / "data.tar.xz")
    wait_until(lambda: len(list_removed_sources(cluster)) >= len(SOURCE_NAMES), 60)
    assert list_removed_sources(cluster) == SOURCE_NAMES
    for name in set(SOURCE_NAMES):
        assert cluster.run_script(f"SELECT count(*), sum(amount) FROM {name}") == "100|5050"
    cluster.run_tool("check")


def test_upgrade_keeps_implicit_casts_of_lsns(create_cluster):
    """UPG-1: the archive also has a view and a body that read LSNs as text."""
    cluster = start_archived_cluster(create_cluster, DIRECTORY / "retired_sources" / "data.tar.xz")
    assert cluster.run_script("SELECT *, get_length() FROM lengths") == "3|1|3"

"""The data directory and the backups of every release open, whole.

released_data/create_archive makes them.
"""

import re
import subprocess
from pathlib import Path

import pytest

from local_cluster import run_tessera
from psql_script import run_script

DIRECTORY = Path(__file__).parent / "released_data"
ARCHIVED_PORT = 9700
TESSERA_ONLY_LINE = re.compile(r"^.*\\g /dev/null$", re.MULTILINE)
CHECKS = (DIRECTORY / "checks.sql").read_text()
ROLE_CHECKS = (DIRECTORY / "role_checks.sql").read_text()


@pytest.fixture(scope="module")
def expected_outputs(postgres):
    """PostgreSQL's output by script."""
    run_script("CREATE DATABASE released", postgres.get_environment())
    environment = {**postgres.get_environment(), "PGDATABASE": "released"}
    for name in ("schema.sql", "roles.sql", "last_writes.sql"):
        output = run_script(TESSERA_ONLY_LINE.sub("", (DIRECTORY / name).read_text()), environment)
        assert not [line for line in output if "ERROR" in line]
    outputs = {script: run_script(script, environment) for script in (ROLE_CHECKS, CHECKS)}
    run_script("DROP DATABASE released; DROP ROLE released_lead, released_clerk",
               postgres.get_environment())
    return outputs


def start_archived_cluster(create_cluster, path):
    cluster = create_cluster(
        start=False, port=ARCHIVED_PORT, workers=None, shards=None, threads=None, cache_mib=None
    )
    subprocess.run(["tar", "--extract", "--file", path], cwd=cluster.directory, check=True)
    cluster.start_nodes()
    return cluster


def assert_roles(cluster, expected_outputs):
    assert run_script(ROLE_CHECKS, cluster.get_environment()) == expected_outputs[ROLE_CHECKS]
    with cluster.open_connection(user="released_lead", password="secret") as connection:
        assert connection.execute("SELECT count(*) FROM currencies").fetchone() == (2,)


@pytest.mark.parametrize("path", sorted(DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def test_released_data_directory_opens(create_cluster, expected_outputs, path):
    cluster = start_archived_cluster(create_cluster, path)
    # The second start reads what the first one has migrated.
    cluster.kill_nodes()
    cluster.start_nodes()
    if path.name != "0.1.tar.xz":
        assert_roles(cluster, expected_outputs)
    assert run_script(CHECKS, cluster.get_environment()) == expected_outputs[CHECKS]


@pytest.mark.parametrize("path", sorted(DIRECTORY.glob("backups/*")), ids=lambda path: path.name)
def test_released_backup_restores(cluster, expected_outputs, path, tmp_path):
    subprocess.run(["tar", "--extract", "--file", path], cwd=tmp_path, check=True)
    environment = cluster.get_environment()
    run_tessera("restore", "--verify-only", tmp_path / "full")
    run_tessera("restore", tmp_path / "incremental", env=environment)
    run_script((DIRECTORY / "last_writes.sql").read_text(), environment)
    assert_roles(cluster, expected_outputs)
    assert run_script(CHECKS, environment) == expected_outputs[CHECKS]

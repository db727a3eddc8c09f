"""The data directory of every release opens, whole. released_data/create_archive makes one."""

import re
import subprocess
from pathlib import Path

import pytest

from psql_script import run_script

DIRECTORY = Path(__file__).parent / "released_data"
ARCHIVED_PORT = 9700
TESSERA_ONLY_LINE = re.compile(r"^.*\\g /dev/null$", re.MULTILINE)
CHECKS = (DIRECTORY / "checks.sql").read_text()


@pytest.fixture(scope="module")
def expected_output(postgres):
    run_script("CREATE DATABASE released", postgres.get_environment())
    environment = {**postgres.get_environment(), "PGDATABASE": "released"}
    for name in ("schema.sql", "last_writes.sql"):
        output = run_script(TESSERA_ONLY_LINE.sub("", (DIRECTORY / name).read_text()), environment)
        assert not [line for line in output if "ERROR" in line]
    return run_script(CHECKS, environment)


@pytest.mark.parametrize("path", sorted(DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def test_released_data_directory_opens(create_cluster, expected_output, path):
    cluster = create_cluster(
        start=False, port=ARCHIVED_PORT, workers=None, shards=None, threads=None, cache_mib=None
    )
    subprocess.run(["tar", "--extract", "--file", path], cwd=cluster.directory, check=True)
    cluster.start_nodes()
    # The second start reads what the first one has migrated.
    cluster.kill_nodes()
    cluster.start_nodes()
    assert run_script(CHECKS, cluster.get_environment()) == expected_output

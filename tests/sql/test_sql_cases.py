"""Runs each file of cases/ through psql on a cluster and on PostgreSQL, and compares the output."""

import difflib
import re
from functools import cache
from pathlib import Path

import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.psql_script import run_script

CASE_PATHS = sorted((Path(__file__).parent / "cases").glob("*.sql"))
DISTRIBUTION_LINE = re.compile(
    r"^SELECT create_(distributed|reference)_table\(.*\\g /dev/null$", re.MULTILINE
)
# A query or modification that starts a line, and ends one with its only semicolon.
PLANNED_STATEMENT = re.compile(
    r"(?<=;\n)(?:SELECT|INSERT|UPDATE|DELETE|MERGE|WITH)\b[^;\\]*;$", re.M
)


def read_case(path: Path, is_distributed: bool) -> str:
    """Hides the calls of create_distributed_table unless they fail, or removes them."""
    replacement = r"\\set ECHO none\n\g<0>\n\\set ECHO queries" if is_distributed else ""
    return DISTRIBUTION_LINE.sub(replacement, path.read_text())


@cache
def get_expected_output(path: Path, postgres: PostgresServer) -> list[str]:
    return run_script(read_case(path, is_distributed=False), postgres.get_environment())


def assert_equal_output(expected: list[str], actual: list[str]) -> None:
    difference = difflib.unified_diff(expected, actual, "PostgreSQL", "Tessera", lineterm="", n=2)
    if actual != expected:
        pytest.fail("\n".join(difference), pytrace=False)


@pytest.mark.parametrize("coordinator_index", [0, 1])
@pytest.mark.parametrize("is_distributed", [False, True], ids=["undistributed", "distributed"])
@pytest.mark.parametrize("path", CASE_PATHS, ids=lambda path: path.stem)
def test_output_equals_postgres(
    shared_cluster: LocalCluster,
    postgres: PostgresServer,
    path: Path,
    is_distributed: bool,
    coordinator_index: int,
) -> None:
    expected = get_expected_output(path, postgres)
    environment = shared_cluster.get_environment(coordinator_index)
    if coordinator_index == 1:
        environment = {**environment, "PGOPTIONS": "-c tessera.point_plans=off"}
    actual = run_script(read_case(path, is_distributed), environment)
    assert_equal_output(expected, actual)


@pytest.mark.parametrize(("stem", "notice"), [("do_blocks", "nested"), ("procedures", "other")])
def test_plpgsql_notices_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, stem: str, notice: str
):
    def list_notices(is_distributed: bool, environment: dict[str, str]) -> list[str]:
        script = read_case(CASE_PATHS[0].with_stem(stem), is_distributed)
        lines = run_script(script, environment, verbosity="terse")
        return [line for line in lines if line.startswith("NOTICE")]

    expected = list_notices(False, postgres.get_environment())
    assert f"NOTICE:  {notice}" in expected
    assert_equal_output(expected, list_notices(True, shared_cluster.get_environment()))


def add_cache_warmup(match: re.Match[str]) -> str:
    """Precedes a statement with two runs that are rolled back, so that it uses a cached shape."""
    script = match.string[:match.start()]
    is_in_block = re.findall(r"^(BEGIN|START|COMMIT|END|ROLLBACK)\b(?! TO)", script, re.M)[-1:] in (
        ["BEGIN"], ["START"]
    )
    start, end = (
        ("SAVEPOINT warmup;", "ROLLBACK TO warmup; RELEASE warmup;") if is_in_block
        else ("BEGIN;", "ROLLBACK;")
    )
    return f"{start}\n{match[0]}\n{end}\n" * 2 + match[0]


@pytest.mark.parametrize("path", CASE_PATHS, ids=lambda path: path.stem)
def test_output_of_cached_shapes_equals_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, path: Path
) -> None:
    script = PLANNED_STATEMENT.sub(add_cache_warmup, read_case(path, is_distributed=False))
    assert_equal_output(
        run_script(script, postgres.get_environment()),
        run_script(script, shared_cluster.get_environment()),
    )

"""Runs workload/ with unmodified psql and pgbench."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.local_cluster import LocalCluster
from harness.programs import REPOSITORY_ROOT

WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "workload"
SIZES = {"buyers": 2000, "listings": 500, "sellers": 50}
MIN_AUDIT_COUNT = 20
Environment = dict[str, str]


def run_psql(environment: Environment, *arguments: object) -> subprocess.CompletedProcess[str]:
    variables = [f"--set={name}={value}" for name, value in SIZES.items()]
    return subprocess.run(
        ["psql", "--no-psqlrc", "-At", "--set=ON_ERROR_STOP=1", *variables, *map(str, arguments)],
        env=environment, capture_output=True, text=True, timeout=120,
    )


def read_psql_output(environment: Environment, *arguments: object) -> str:
    result = run_psql(environment, *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip()


@pytest.fixture(scope="module")
def environments(shared_cluster: LocalCluster) -> list[Environment]:
    """Loads the data, and returns the environment for each coordinator."""
    sizes = {name.upper(): str(value) for name, value in SIZES.items()}
    environments = [{**shared_cluster.get_environment(index), **sizes} for index in range(2)]
    for index, name in enumerate(["schema.sql", "distribute.sql", "load.sql"]):
        read_psql_output(environments[index % 2], "--file", WORKLOAD_DIRECTORY / name)
    return environments


@pytest.mark.parametrize(
    ("protocol", "mix"),
    [("simple", "marketplace"), ("extended", "marketplace"), ("prepared", "marketplace"),
     ("prepared", "transfer")],
)
def test_audit_is_exact_during_the_mix(
    environments: list[Environment], protocol: str, mix: str
) -> None:
    count_arguments = ("--command", "SELECT count(*) FROM orders WHERE status = 'paid'")
    old_order_count = int(read_psql_output(environments[0], *count_arguments))
    audit_count = 0
    checkout_count = 0
    while audit_count < MIN_AUDIT_COUNT:
        # pgbench's counts for each script are exact only with one thread.
        processes = [
            subprocess.Popen(
                [WORKLOAD_DIRECTORY / "run", "--client=4", "--transactions=500", "-M", protocol],
                env={**environment, "MIX": mix}, stdout=subprocess.PIPE, text=True,
            )
            for environment in environments
        ]
        while any(process.poll() is None for process in processes):
            environment = environments[audit_count % 2]
            assert read_psql_output(environment, "-f", WORKLOAD_DIRECTORY / "audit.sql") == "0|0"
            audit_count += 1
        for process in processes:
            report = process.communicate()[0]
            assert process.returncode == 0, report
            assert re.search(r"actually processed: [1-9]", report), report
            assert "number of serialization failures: 0 " in report
            if match := re.search(r"checkout.pgbench\n.*\n - (\d+) transactions", report):
                checkout_count += int(match[1])
    assert (checkout_count > 0) == (mix == "marketplace")
    new_order_count = int(read_psql_output(environments[1], *count_arguments))
    assert new_order_count == old_order_count + checkout_count


@pytest.mark.parametrize("options", ["FORMAT text", "FORMAT csv, HEADER", "FORMAT binary"])
def test_psql_copies_a_table_through_a_file(
    environments: list[Environment], tmp_path: Path, options: str
) -> None:
    path = tmp_path / "orders"
    read_psql_output(
        environments[0],
        "-c", "DROP TABLE IF EXISTS order_copies",
        "-c", "CREATE TABLE order_copies (buyer_id bigint, order_id bigint, created_at timestamptz,"
              " details text, PRIMARY KEY (buyer_id, order_id))",
        "-c", "SELECT create_distributed_table('order_copies', 'buyer_id')",
        "-c", rf"\copy orders (buyer_id, order_id, created_at, details) TO '{path}' ({options})",
        "-c", rf"\copy order_copies FROM '{path}' ({options})",
    )
    query = "SELECT buyer_id, order_id, created_at, details FROM {} ORDER BY 1, 2"
    original_rows = read_psql_output(environments[1], "-c", query.format("orders")).splitlines()
    assert len(original_rows) >= 5 * SIZES["buyers"]
    copied_rows = read_psql_output(environments[1], "-c", query.format("order_copies")).splitlines()
    assert copied_rows == original_rows


def test_psql_reports_a_wrong_password(environments: list[Environment]) -> None:
    result = run_psql({**environments[0], "PGPASSWORD": "wrong"}, "-c", "SELECT 1")
    assert result.returncode == 2
    assert "password authentication failed" in result.stderr

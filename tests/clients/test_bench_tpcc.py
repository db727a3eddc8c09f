"""Tests `tessera bench tpcc` on a cluster and on PostgreSQL."""

import json
from typing import Any

import pytest

from harness.client_database import ClientDatabase
from harness.programs import run_tessera


def load_tables(database: ClientDatabase) -> None:
    run_tessera("bench", "tpcc", "load", "--warehouses", 3, "--items", 200, "--customers", 30,
                env=database.environment)


def run_workload(database: ClientDatabase, *options: object) -> dict[str, Any]:
    result = run_tessera("bench", "tpcc", "run", "-c", 6, "-j", 1, "-T", 1.5, "--warmup", 0,
                         "--json", *options, env=database.environment, check=False)
    assert result.stdout, result.stderr
    report: dict[str, Any] = json.loads(result.stdout)
    assert result.returncode == (0 if report["passed"] else 1)
    return report


@pytest.mark.parametrize("database", [True], indirect=True, ids=["distributed"])
def test_workload_passes_its_checks_on_a_cluster(database: ClientDatabase) -> None:
    load_tables(database)
    for protocol in ("simple", "prepared"):
        report = run_workload(database, "-M", protocol)
        assert report["passed"], report
        assert report["options"]["warehouses"] == 3
    assert database.fetch_rows("SELECT count(*) > 900 FROM tpcc_order") == [(True,)]


def test_checks_find_inconsistent_data(postgres_database: ClientDatabase) -> None:
    load_tables(postgres_database)
    postgres_database.run_psql(
        "UPDATE tpcc_stock SET s_ytd = 2 WHERE s_w_id = 1 AND s_i_id = 1;"
        "UPDATE tpcc_warehouse SET w_ytd = w_ytd + 1 WHERE w_id = 2"
    )
    report = run_workload(postgres_database)
    assert not report["passed"]
    assert not report["errors"]
    assert {name: value for name, value in report["checks"].items() if value != 0} == {
        "stock_supplied_the_orders": 2,
        "warehouse_total_equals_districts": 1,
        "customers_paid_the_warehouses": -100,
    }

"""Runs pgbench and sysbench with their built-in schemas and scripts."""

import re

import pytest

from harness.client_database import ClientDatabase

SYSBENCH_ROW_COUNT = 500
SYSBENCH_SCRIPTS = [
    "oltp_read_only", "oltp_read_write", "oltp_write_only", "oltp_point_select",
    "oltp_update_index", "oltp_update_non_index", "select_random_points", "select_random_ranges",
]


@pytest.mark.parametrize("steps", ["dtgvp", "dtGvpf"], ids=["copy", "foreign_keys"])
def test_pgbench_keeps_balances_consistent(database: ClientDatabase, steps: str) -> None:
    database.run_program("pgbench", "--initialize", f"--init-steps={steps[:2]}")
    database.distribute_tables(
        pgbench_accounts="aid", pgbench_branches="bid", pgbench_tellers="tid", pgbench_history="aid"
    )
    database.run_program("pgbench", "--initialize", f"--init-steps={steps[2:]}")

    def run_script(script: str, protocol: str) -> None:
        output = database.run_program(
            "pgbench", f"--builtin={script}", f"--protocol={protocol}", "--client=3",
            "--transactions=10", "--no-vacuum",
        )
        assert "number of transactions actually processed: 30/30" in output

    for protocol in ("simple", "extended", "prepared"):
        run_script("tpcb-like", protocol)
    (sums,) = database.fetch_rows(
        "SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(bbalance) FROM"
        " pgbench_branches), (SELECT sum(tbalance) FROM pgbench_tellers), sum(delta)"
        " FROM pgbench_history"
    )
    assert len(set(sums)) == 1
    for protocol in ("simple", "extended", "prepared"):
        run_script("simple-update", protocol)
        run_script("select-only", protocol)
    assert database.fetch_rows(
        "SELECT count(*), sum(abalance) - (SELECT sum(delta) FROM pgbench_history),"
        " (SELECT count(*) FROM pgbench_history) FROM pgbench_accounts"
    ) == [(100_000, 0, 180)]


def test_sysbench_completes_oltp_scripts(database: ClientDatabase) -> None:
    parameters = database.get_parameters()
    parameters["db"] = parameters.pop("dbname")

    def run_sysbench(script: str, command: str) -> str:
        return database.run_program(
            "sysbench", script, "--db-driver=pgsql", f"--table-size={SYSBENCH_ROW_COUNT}",
            "--events=20", "--time=0", "--rand-seed=1",
            *(f"--pgsql-{name}={value}" for name, value in parameters.items()), command,
        )

    def count_rows() -> int:
        (counts,) = database.fetch_rows(
            "SELECT count(*), (SELECT count(*) FROM sbtest1 WHERE k BETWEEN -1000 AND 100000)"
            " FROM sbtest1"
        )
        assert counts[0] == counts[1], "the index on k differs from the table"
        return int(counts[0])

    run_sysbench("oltp_read_write", "prepare")
    database.distribute_tables(sbtest1="id")
    for script in SYSBENCH_SCRIPTS:
        output = run_sysbench(script, "run")
        assert re.search(r"total number of events: +20\n", output), output
        assert re.search(r"ignored errors: +0 ", output), output
    assert count_rows() == SYSBENCH_ROW_COUNT
    run_sysbench("oltp_insert", "run")
    assert count_rows() == SYSBENCH_ROW_COUNT + 20
    run_sysbench("oltp_delete", "run")
    assert SYSBENCH_ROW_COUNT <= count_rows() < SYSBENCH_ROW_COUNT + 20
    run_sysbench("oltp_read_write", "cleanup")
    assert database.fetch_rows("SELECT to_regclass('sbtest1')") == [(None,)]

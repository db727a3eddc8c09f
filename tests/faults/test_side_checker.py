"""Records a short side history, and requires that the checker rejects falsified copies of it."""

import copy
import os
import subprocess
import sys
from collections.abc import Callable

import pytest
from psycopg.conninfo import make_conninfo

from faults.history import ABORTED, History, Statement
from faults.runner import run_cluster
from faults.side import workload
from faults.side.checker import check_side_history, find_committed, read_side_history
from harness.local_cluster import LocalCluster
from harness.programs import REPOSITORY_ROOT


@pytest.fixture(scope="module", name="recorded_history")
def record_history(tmp_path_factory: pytest.TempPathFactory) -> History:
    cluster = LocalCluster(tmp_path_factory.mktemp("side"), workers=3, threads=1)
    path = cluster.directory / "side_history.jsonl"
    with run_cluster(cluster):
        subprocess.run(
            [sys.executable, "-m", "faults.side.recorder", f"--history={path}", "--duration=8",
             "--bulk-mib=0", "-d", make_conninfo(**cluster.get_connection_parameters())],
            env={**os.environ, "PYTHONPATH": str(REPOSITORY_ROOT / "tests")}, check=True,
        )
    return read_side_history(path)


def find_last_statement(history: History, kind: str, sql: str) -> Statement:
    return [
        statement
        for transaction in find_committed(history, kind)
        for statement in transaction.find_statements(sql)
    ][-1]


def omit_row(history: History) -> None:
    find_last_statement(history, "final_read", workload.READ_BY_INDEX).rows.pop()


def return_initial_rows(history: History) -> None:
    statement = find_last_statement(history, "final_read", workload.READ_BY_INDEX)
    statement.rows = [[row_id, 0] for row_id in workload.list_initial_ids(*statement.parameters)]


def abort_last_write(history: History) -> None:
    find_committed(history, "write_group 0")[-1].outcome = ABORTED


def repeat_position(history: History) -> None:
    rows = find_last_statement(history, "final_read", workload.READ_MARKS).rows
    rows[0][2] += 1


def lose_mark(history: History) -> None:
    find_last_statement(history, "final_read", workload.READ_MARKS).rows.pop()


def keep_consumed_job(history: History) -> None:
    job_id = find_last_statement(history, "final_read", workload.READ_RESULTS).rows[0][1]
    find_last_statement(history, "final_read", workload.READ_JOBS).rows.append([job_id])


def change_second_generation(history: History) -> None:
    find_last_statement(history, "read_generation", workload.READ_GENERATION).rows = [[8, -1, -1]]


def repeat_bulk_update(history: History) -> None:
    [row] = find_last_statement(history, "final_read", workload.BULK_AUDITS["side_bulk"]).rows
    row[2:] = 2 * [row[2] + 1]


def test_recorded_history_has_no_violation(recorded_history: History) -> None:
    assert check_side_history(recorded_history) == []


@pytest.mark.parametrize(("falsify_history", "anomaly"), [
    (omit_row, "stale or partial read"),
    (return_initial_rows, "stale or partial read"),
    (abort_last_write, "stale or partial read"),
    (repeat_position, "no mutual exclusion"),
    (lose_mark, "lost commit"),
    (keep_consumed_job, "duplicate"),
    (change_second_generation, "lost ACCESS SHARE"),
    (repeat_bulk_update, "wrong audit"),
])
def test_falsified_history_is_rejected(
    recorded_history: History, falsify_history: Callable[[History], None], anomaly: str
) -> None:
    history = copy.deepcopy(recorded_history)
    falsify_history(history)
    assert anomaly in {violation.anomaly for violation in check_side_history(history)}

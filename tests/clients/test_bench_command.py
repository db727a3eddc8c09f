"""Tests `tessera bench` against a private PostgreSQL 15 server."""

import json
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.ports import reserve_ports
from harness.postgres_server import PostgresServer
from harness.programs import run_tessera

Report = dict[str, Any]


class BenchServer(PostgresServer):
    def execute_sql(self, text: str) -> Any:
        """Returns the first value of the result, if there is one."""
        with psycopg.connect(self.uri, autocommit=True) as connection:
            cursor = connection.execute(text)
            return cursor.fetchall()[0][0] if cursor.description else None

    def run_bench(self, *arguments: object) -> Report:
        result = run_tessera(
            "bench", "run", "-d", self.uri, "-c", 6, "-j", 2, "--warmup", 0.2, "--json", *arguments,
            check=False,
        )
        assert result.stdout, result.stderr
        report: Report = json.loads(result.stdout)
        assert result.returncode == (0 if report["passed"] else 1)
        return report

    def run_bench_with_fault(self, inject_fault: Callable[[], object], *options: object) -> Report:
        with ThreadPoolExecutor() as executor:
            report = executor.submit(self.run_bench, *options)
            wait_until(lambda: self.execute_sql("SELECT count(*) FROM orders WHERE order_id > 5"))
            inject_fault()
            return report.result()

    def add_insert_trigger(self, body: str) -> None:
        self.execute_sql(
            "CREATE OR REPLACE FUNCTION inject_fault() RETURNS trigger LANGUAGE plpgsql AS"
            f" $$ BEGIN {body}; RETURN NULL; END $$;"
            " CREATE TRIGGER fault AFTER INSERT ON orders FOR EACH ROW"
            " WHEN (NEW.status = 'cart' AND NEW.order_id % 4 = 0) EXECUTE FUNCTION inject_fault()"
        )


@pytest.fixture(scope="module")
def empty_server() -> Iterator[BenchServer]:
    with tempfile.TemporaryDirectory(prefix="tessera-bench-") as directory:
        server = BenchServer(Path(directory))
        server.start_server()
        yield server
        server.stop_server()


@pytest.fixture
def server(empty_server: BenchServer) -> BenchServer:
    run_tessera(
        "bench", "load", "-d", empty_server.uri, "--no-distribute", "--drop",
        "--buyers", 500, "--listings", 200, "--sellers", 20,
    )
    return empty_server


def test_run_replaces_only_changed_procedures(server: BenchServer) -> None:
    """A replacement resets the SET clauses of a procedure."""
    query = "SELECT count(proconfig) FROM pg_proc WHERE proname = 'transfer'"
    server.run_bench("-T", 0.1, "--mix", "procedures")
    server.execute_sql(f"ALTER PROCEDURE transfer SET work_mem = '8MB'; {query}")
    server.run_bench("-T", 0.1, "--mix", "procedures")
    assert server.execute_sql(query) == 1
    server.execute_sql(f"DROP PROCEDURE checkout; {query}")
    server.run_bench("-T", 0.1, "--mix", "procedures")
    assert server.execute_sql(query) == 0


@pytest.mark.parametrize("protocol", ["simple", "extended", "prepared"])
@pytest.mark.parametrize("mix", ["marketplace", "procedures"])
def test_mix_passes_its_checks(server: BenchServer, protocol: str, mix: str) -> None:
    report = server.run_bench("-T", 1, "-M", protocol, "--audit-interval", 0.1, "--mix", mix)
    assert report["options"]["mix"] == mix
    assert report["passed"]
    assert report["options"]["sellers"] == 20
    assert report["audits_during_run"]["exact"] > 0
    assert report["orders"]["checkout"]["acknowledged"] > 0
    assert report["orders"]["checkout"]["acknowledged"] == server.execute_sql(
        "SELECT count(*) FROM orders WHERE status = 'paid'"
    )


def test_load_repeats_a_statement_after_40001(server: BenchServer) -> None:
    server.execute_sql(
        "CREATE SEQUENCE attempts; CREATE FUNCTION fail_once() RETURNS event_trigger"
        " LANGUAGE plpgsql AS"
        " $$ BEGIN IF nextval('attempts') = 2 THEN RAISE serialization_failure; END IF; END $$;"
        " CREATE EVENT TRIGGER fault ON ddl_command_end EXECUTE FUNCTION fail_once()"
    )
    try:
        run_tessera(
            "bench", "load", "-d", server.uri, "--no-distribute", "--drop",
            "--buyers", 5, "--listings", 7, "--sellers", 2,
        )
    finally:
        server.execute_sql("DROP EVENT TRIGGER fault")
    assert server.execute_sql("SELECT last_value FROM attempts") > 2
    assert server.execute_sql("SELECT count(*) FROM inventory") == 7


def test_concurrent_runs_check_their_own_orders(server: BenchServer) -> None:
    with ThreadPoolExecutor() as executor:
        reports = list(executor.map(
            lambda index: server.run_bench("-T", 1, "--generators=2", "--generator-index", index),
            range(2),
        ))
    assert [report["passed"] for report in reports] == [True, True]
    assert sum(report["orders"]["checkout"]["stored"] for report in reports) == server.execute_sql(
        "SELECT count(*) FROM orders WHERE status = 'paid'"
    )


def test_deadlock_victims_are_retried(server: BenchServer) -> None:
    report = server.run_bench("-T", 1, "--mix", "transfer")
    assert report["passed"]
    assert report["total"]["retries"] > 0
    assert report["total"]["commits"] == report["transactions"]["transfer"]["commits"]


def test_fixed_rate_counts_latency_from_the_scheduled_start(server: BenchServer) -> None:
    # The lock delays 1.5 s of arrivals, but only as many running transactions as there are clients.
    report = server.run_bench_with_fault(
        lambda: server.execute_sql("DO $$ BEGIN LOCK orders; PERFORM pg_sleep(1.5); END $$"),
        "-T", 3, "--rate", 500,
    )
    assert report["passed"]
    assert report["total"]["commits"] < 2000
    assert report["total"]["p99_ms"] > 1000


def test_clients_reconnect_after_a_crash(server: BenchServer) -> None:
    report = server.run_bench_with_fault(
        lambda: server.run_program("pg_ctl", "restart", "--mode=immediate", "--log=server.log"),
        "-T", 5,
    )
    assert report["passed"]
    assert report["connections_lost"] >= 6
    assert report["timeline"][-1]["tps"] > 0


def test_commit_after_the_timeout_is_unknown_and_stored(server: BenchServer) -> None:
    server.add_insert_trigger("PERFORM pg_sleep(0.5)")
    report = server.run_bench("-T", 1, "--timeout", 0.4)
    assert report["orders"]["create_order"]["unknown_stored"] > 0


def test_unknown_outcomes_are_looked_up(server: BenchServer) -> None:
    server.add_insert_trigger("RAISE SQLSTATE '08007'")
    report = server.run_bench("-T", 1)
    assert report["passed"]
    assert report["orders"]["create_order"]["unknown"] > 0
    assert report["orders"]["create_order"]["unknown_stored"] == 0


@pytest.mark.parametrize(
    "trigger_body",
    [
        "DELETE FROM orders WHERE order_id = NEW.order_id",
        "UPDATE orders SET order_id = order_id + 1 WHERE order_id = NEW.order_id",
    ],
)
def test_lost_or_changed_order_fails_the_run(server: BenchServer, trigger_body: str) -> None:
    server.add_insert_trigger(trigger_body)
    report = server.run_bench("-T", 1)
    assert not report["passed"]
    assert not report["orders"]["create_order"]["exact"]


def test_inexact_audit_fails_the_run(server: BenchServer) -> None:
    server.execute_sql("UPDATE seller_balances SET balance_cents = balance_cents + 1")
    report = server.run_bench("-T", 0.5)
    assert not report["passed"]
    assert report["audit"] == {"money_difference": 20, "ticket_difference": 0}


def test_missing_rows_fail_the_run(server: BenchServer) -> None:
    report = server.run_bench("-T", 0.5, "--buyers", 1000)
    assert not report["passed"]
    assert "no row" in report["errors"]["P0002"]["message"]


def test_errors_name_their_cause(server: BenchServer) -> None:
    closed_uri = f"postgresql://127.0.0.1:{reserve_ports()[0]}"
    for arguments, expected_message in [
        (["run", "-d", server.uri, "-d", closed_uri], "Connection refused"),
        (["run", "-d", server.uri, "--rate", "nan"], "--rate"),
        (["load", "-d", server.uri], "already exists"),
    ]:
        result = run_tessera("bench", *arguments, check=False)
        assert result.returncode != 0
        assert expected_message in result.stderr

"""Escrow columns on real processes, with unmodified psql and pgbench."""

import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from itertools import pairwise

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster
from harness.programs import REPOSITORY_ROOT, run_tessera

WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "workload"
SIZES = {"buyers": 500, "listings": 20, "sellers": 10}
CLIENT_COUNT = 12


def load_workload(cluster: LocalCluster) -> dict[str, str]:
    """Returns the environment for workload/run."""
    sizes = {name.upper(): str(value) for name, value in SIZES.items()}
    environment = {**cluster.get_environment(), **sizes}
    size_flags = [f"--{name}={value}" for name, value in SIZES.items()]
    run_tessera("bench", "load", "--drop", "--escrow", *size_flags, env=environment)
    return environment


def run_audit(cluster: LocalCluster) -> tuple[int, ...]:
    text = (WORKLOAD_DIRECTORY / "audit.sql").read_text()
    with cluster.open_connection(1) as connection:
        return connection.execute(text.replace(":sellers", str(SIZES["sellers"]))).fetchall()[0]


def fetch_balances(cluster: LocalCluster) -> list[tuple[int]]:
    with cluster.open_connection(1) as connection:
        query = "SELECT balance_cents FROM seller_balances ORDER BY seller_id"
        return connection.execute(query).fetchall()


def run_mix_with_audits(cluster: LocalCluster, environment: dict[str, str], protocol: str) -> int:
    """Returns the number of audits that commits of this run both preceded and followed."""
    balance_history = [fetch_balances(cluster)]
    with subprocess.Popen(
        [WORKLOAD_DIRECTORY / "run", f"--client={CLIENT_COUNT}", "-t", "400", "-M", protocol],
        env=environment, stdout=subprocess.PIPE, text=True,
    ) as process:
        while process.poll() is None:
            assert run_audit(cluster) == (0, 0)
            balance_history.append(fetch_balances(cluster))
        report = process.communicate()[0]
    assert process.returncode == 0, report
    assert f"actually processed: {CLIENT_COUNT * 400}/" in report
    assert "total number of retries: 0\n" in report
    assert run_audit(cluster) == (0, 0)
    final_balances = fetch_balances(cluster)
    return sum(
        before != balance_history[0] and after != final_balances
        for before, after in pairwise(balance_history)
    )


@pytest.mark.parametrize(
    ("protocol", "mix"),
    [("simple", "marketplace"), ("prepared", "marketplace"), ("prepared", "transfer")],
)
def test_mix_has_no_deadlock_and_an_exact_audit(
    shared_cluster: LocalCluster, protocol: str, mix: str
) -> None:
    environment = {**load_workload(shared_cluster), "MIX": mix}
    concurrent_audit_count = 0
    while concurrent_audit_count == 0:
        concurrent_audit_count = run_mix_with_audits(shared_cluster, environment, protocol)


def test_checkouts_of_one_listing_survive_moves_and_a_crash(cluster: LocalCluster) -> None:
    environment = load_workload(cluster)
    with cluster.open_connection() as connection, ThreadPoolExecutor() as executor:
        run = executor.submit(
            run_tessera, "bench", "run", "--mix=checkout", "--listings=1", "-c", CLIENT_COUNT,
            "--warmup=0", "--duration=8", "--audit-interval=0.2", "--json", env=environment,
        )
        query = "SELECT 1 FROM inventory WHERE listing_id = 1 AND sold > 100"
        wait_until(lambda: connection.execute(query).fetchall())
        worker_names = [node["name"] for node in cluster.get_nodes("worker")]
        for name in worker_names:
            connection.execute(
                "SELECT tessera_move_shard("
                "get_shard_id_for_distribution_column('inventory', 1), %s)", [name],
            )
        cluster.kill_nodes(worker_names[-1])
        report = json.loads(run.result().stdout)
    assert report["passed"]
    assert report["audits_during_run"]["exact"] > 0


def test_sell_out_stops_at_exactly_zero(shared_cluster: LocalCluster) -> None:
    stock = 1000
    load_workload(shared_cluster)
    parameters = [shared_cluster.get_connection_parameters(index) for index in range(2)]

    def buy_until_sold_out(seed: int) -> int:
        """Returns the number of tickets bought when even a single one has been refused."""
        generator = random.Random(seed)
        ticket_count = 0
        with psycopg.connect(**parameters[seed % 2]) as buyer:
            while True:
                quantity = generator.randint(1, 4)
                try:
                    buyer.execute(
                        "UPDATE inventory SET available = available - %(n)s, sold = sold + %(n)s"
                        " WHERE listing_id = 1", {"n": quantity},
                    )
                except psycopg.errors.CheckViolation as error:
                    assert error.diag.constraint_name == "inventory_available_check"
                    buyer.rollback()
                    if quantity == 1:
                        return ticket_count
                    continue
                if generator.random() < 0.3:
                    buyer.rollback()
                else:
                    buyer.commit()
                    ticket_count += quantity

    with shared_cluster.open_connection() as connection:
        connection.execute("UPDATE inventory SET available = %s", [stock])
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            assert sum(executor.map(buy_until_sold_out, range(CLIENT_COUNT))) == stock
        query = "SELECT available, sold FROM inventory WHERE listing_id = 1"
        assert connection.execute(query).fetchall() == [(0, stock)]


def test_parameters_of_every_number_type_take_the_escrow_lock(shared_cluster: LocalCluster) -> None:
    update = "UPDATE counters SET small = small + %s, large = large - %s, price = price + %s"
    with shared_cluster.open_connection() as first, shared_cluster.open_connection(1) as second:
        first.execute(
            "CREATE TABLE counters (small smallint, large bigint, price numeric(8, 2));"
            " INSERT INTO counters VALUES (0, 0, 0);"
            " ALTER TABLE counters ALTER small SET (escrow = true), ALTER large SET (escrow = on),"
            " ALTER price SET (escrow)"
        )
        plan = first.execute("EXPLAIN UPDATE counters SET small = small + 1").fetchall()
        assert "Lock: escrow" in [line.strip() for line, in plan]
        second.execute("SET lock_timeout = '5s'")
        with first.transaction():
            first.execute(update, [1, 2**40, Decimal("0.25")])
            second.execute(update, ["2", 1, 3])
        rows = second.execute("SELECT * FROM counters").fetchall()
        assert rows == [(3, -(2**40) - 1, Decimal("3.25"))]

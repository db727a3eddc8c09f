"""The short, seeded version of the fault suite. faults.runner is the long one."""

import shutil
import signal
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.checker import count_sqlstates, format_report
from faults.history import COMMITTED, read_history
from faults.runner import FaultRunner, run_cluster
from faults.sales_workload import SETUP_BY_FORM
from harness.concurrency import wait_until
from harness.cluster import Cluster
from harness.local_cluster import LocalCluster
from harness.namespace_cluster import NamespaceCluster
from harness.seeds import list_seeds
from harness.slow_nodes import enable_hung_disks, hang_disk

# Each test keeps several cores busy, so they run one at a time.
pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("faults")]

SEED = list_seeds().start


def check_faults(
    cluster: Cluster, seed: int, fault_names: list[str], recorder_flags: Iterable[str] = ()
) -> FaultRunner:
    runner = FaultRunner(cluster, seed, recorder_flags)
    history, violations = runner.run_faults(fault_names, awaited_sqlstates=["40P01"])
    assert not violations, format_report(history, violations)
    assert len(history.faults) == len(fault_names)
    for kind in ("list_block", "list_append", "list_read", "transfer", "audit", "lookup"):
        outcomes = {transaction.outcome for transaction in history.find_transactions(kind)}
        assert COMMITTED in outcomes, f"no {kind} transaction committed"
    assert count_sqlstates(history)["40P01"] > 0, "the workload caused no deadlock"
    return runner


def test_crashes_pauses_and_lost_disks(cluster: Cluster) -> None:
    check_faults(cluster, seed=SEED, fault_names=[
        "back_up:worker:brief",
        "kill:coordinator:brief",
        "pause:worker",
        "restore:worker:brief",
        "kill:two_workers",
        "pause:coordinator",
        "wipe:worker:brief",
        "kill:all_controllers",
        "kill:all_etcd",
        "wipe:etcd_member:brief",
        "kill:all_nodes",
    ])


def test_moves_with_crashes(cluster: Cluster) -> None:
    runner = check_faults(cluster, seed=SEED + 2, fault_names=[
        "move:shards",
        "move:shards+kill:worker_and_coordinator+kill:all_controllers",
        "move:shards+wipe:all_etcd+pause:worker",
    ])
    assert runner.injector.shard_mover.completed_moves


def test_extended_workload(cluster: Cluster) -> None:
    runner = check_faults(cluster, seed=SEED + 3, recorder_flags=["--extended=8"], fault_names=[
        "kill:worker_and_coordinator",
        "pause:two_workers",
        "move:shards+wipe:worker",
    ])
    sqlstate_counts = count_sqlstates(read_history([runner.history_path]))
    assert sqlstate_counts["23505"] > 0 and sqlstate_counts["23503"] > 0


def test_schema_changes_beside_writes(cluster: Cluster) -> None:
    runner = FaultRunner(cluster, SEED + 5, ["--schema=5"])
    history, violations = runner.run_faults(
        ["pause:worker:brief", "kill:worker_and_coordinator:brief"]
    )
    assert not violations, format_report(history, violations)
    committed_kinds = {
        transaction.kind for transaction in history.transactions if transaction.outcome == COMMITTED
    }
    assert {"group_write", "sale", "schema_audit"} <= committed_kinds
    assert {"generation_change", "object_change"} & committed_kinds


@pytest.mark.parametrize("form", SETUP_BY_FORM)
def test_sales_on_hot_rows(cluster: Cluster, form: str) -> None:
    runner = FaultRunner(cluster, SEED + 6, [f"--sales={form}"])
    history, violations = runner.run_faults(
        ["pause:coordinator:brief", "move:shards+kill:worker_and_coordinator"]
    )
    assert not violations, format_report(history, violations)
    assert COMMITTED in {sale.outcome for sale in history.find_transactions("sale")}


def test_slow_workers(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path)
    with enable_hung_disks(), run_cluster(cluster):
        check_faults(cluster, seed=SEED + 4, fault_names=[
            "hang_disk:worker",
            "throttle:worker",
            "suspect:worker:brief",
        ])
    shutil.rmtree(tmp_path)


def test_workers_with_hung_disks_exit(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path)
    with enable_hung_disks(), run_cluster(cluster), ExitStack() as hung_disks:
        names = ["worker-1", "worker-2"]
        for name in names:
            hung_disks.enter_context(hang_disk(cluster.get_pids()[name]))
        cluster.signal_nodes(signal.SIGINT, *names)
        wait_until(lambda: "stopping after signal" in cluster.read_log(names[1]))
        cluster.signal_nodes(signal.SIGTERM, names[1])
        wait_until(lambda: cluster.get_pids().keys().isdisjoint(names))
        for name, seconds in zip(names, [10, 1]):
            assert f"still running {seconds} s after" in cluster.read_log(name)
    shutil.rmtree(tmp_path)


def test_partitions_with_skewed_clocks(tmp_path: Path) -> None:
    cluster = NamespaceCluster(tmp_path, seed=SEED + 1, clock_skew_ms=5000, threads=1)
    with run_cluster(cluster):
        check_faults(cluster, seed=SEED + 1, fault_names=[
            "isolate:worker",
            "drop_inbound:worker",
            "drop_outbound:coordinator",
            "isolate:two_workers",
            "cut_links:worker_and_control_plane",
            "cut_links:two_workers",
            "restore_to_stale_majority:three_workers",
            "cut_links:worker_and_peers",
            "cut_links:worker_and_all_coordinators",
        ])
    # The history of a failed test is kept.
    shutil.rmtree(tmp_path)

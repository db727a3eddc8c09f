"""Records a history on a local cluster while injecting faults, and checks it."""

import argparse
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from typing import IO

from psycopg.conninfo import make_conninfo

from faults.availability_checker import LEASE_EXPIRY_SECONDS, has_recovered, is_expectation_met
from faults.checker import check_history, format_report
from faults.history import (
    RECOVERY_TIMEOUT_SECONDS, Fault, History, Statement, Transaction, Violation, parse_record,
    read_history, write_record,
)
from faults.injector import FaultInjector
from faults.maintenance_checker import MAINTENANCE_FAULTS, check_maintenance
from faults.sales_workload import SETUP_BY_FORM
from faults.side.load import SideLoad
from harness.cluster import Cluster
from harness.local_cluster import LocalCluster
from harness.namespace_cluster import NamespaceCluster
from harness.programs import REPOSITORY_ROOT
from harness.slow_nodes import enable_hung_disks

PROCESS_FAULTS = [
    f"{action}:{target}"
    for action in ("kill", "pause")
    for target in (
        "worker", "coordinator", "controller", "etcd_member", "all_controllers", "all_etcd",
        "worker_and_coordinator", "worker_and_controller", "worker_and_control_plane",
        "two_workers", "all_workers", "all_nodes",
    )
] + ["terminate:worker", "terminate:coordinator", "terminate:all_workers"] + [
    "suspect:worker", "throttle:worker", "throttle:coordinator"
]
DISK_FAULTS = ["wipe:worker", "back_up:worker", "restore:worker", "wipe:coordinator"]
# These rely on `cluster start`, which replaces etcd members.
ETCD_DISK_FAULTS = ["wipe:etcd_member", "wipe:all_etcd"]
STALE_MAJORITY_FAULTS = [
    "wipe_to_stale_majority:three_workers", "restore_to_stale_majority:three_workers"
]
NETWORK_FAULTS = [
    f"{action}:{target}"
    for action in ("isolate", "drop_outbound", "drop_inbound")
    for target in ("worker", "coordinator", "controller", "worker_and_coordinator", "two_workers")
] + ["isolate:all_controllers", "isolate:all_etcd"] + [
    f"cut_links:{target}"
    for target in (
        "worker_and_coordinator", "worker_and_control_plane", "worker_and_peers", "two_workers",
        "worker_and_all_coordinators",
    )
]
CLOCK_FAULTS = ["step_clocks:worker", "step_clocks:all_nodes"]
NAMESPACE_FAULTS = NETWORK_FAULTS + STALE_MAJORITY_FAULTS + CLOCK_FAULTS
MOVE_FAULT = "move:shards"
CLUSTER_SETTINGS = {"workers": 4, "shards": 32, "threads": 2, "memory_mib": None, "port": None}
MAX_FAULT_SECONDS = 4.0
MAX_HEALTHY_SECONDS = 1.5
RECORDER_EXIT_TIMEOUT_SECONDS = 180
EVICTION_INTERVAL_SECONDS = 0.2
# A fault with this suffix is undone after a random time, without waiting for its expectation.
BRIEF_SUFFIX = ":brief"
SQLSTATE_PATTERN = re.compile(rb'"sqlstate":"(\w+)"')


class FaultRunner:
    """Writes history.jsonl and faults.jsonl to the cluster's directory."""

    def __init__(self, cluster: Cluster, seed: int, recorder_flags: Iterable[str] = ()):
        self.cluster = cluster
        self.recorder_flags = list(recorder_flags)
        self.command_prefix = (
            cluster.router.command_prefix if isinstance(cluster, NamespaceCluster) else []
        )
        self.seed = seed
        self.random = random.Random(seed)
        self.injector = FaultInjector(cluster, seed)
        self.endpoint_count = len(cluster.get_nodes("coordinator"))
        self.history_path = cluster.directory / "history.jsonl"
        self.faults_path = cluster.directory / "faults.jsonl"
        self.history_offset = 0
        self.probes: list[Transaction] = []
        self.placements: list[Statement] = []
        self.sqlstates: set[str] = set()
        self.healed_time = 0.0
        self.expects_failback = False
        self.violations: list[Violation] = []

    def list_connection_flags(self) -> list[str]:
        return [
            f"--connection={make_conninfo(**self.cluster.get_connection_parameters(index))}"
            for index in range(self.endpoint_count)
        ]

    @contextmanager
    def run_recorder(self, module: str, history_path: Path, flags: list[str]) -> Iterator[None]:
        command = [
            *self.command_prefix, sys.executable, "-m", module, f"--history={history_path}",
            f"--seed={self.seed}", "--duration=1e9", *flags, *self.list_connection_flags(),
        ]
        environment = {**os.environ, "PYTHONPATH": str(REPOSITORY_ROOT / "tests")}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as recorder:
            try:
                assert recorder.stdout and recorder.stdout.readline(), "the recorder did not start"
                yield
                recorder.terminate()
                assert recorder.wait(RECORDER_EXIT_TIMEOUT_SECONDS) == 0, "the recorder failed"
            finally:
                recorder.kill()

    def read_new_probes(self) -> None:
        with self.history_path.open("rb") as history_file:
            history_file.seek(self.history_offset)
            for line in history_file:
                if not line.endswith(b"\n"):
                    break
                self.history_offset += len(line)
                self.sqlstates.update(map(bytes.decode, SQLSTATE_PATTERN.findall(line)))
                if b'"kind":"probe"' in line or b'"kind":"placement"' in line:
                    record = parse_record(line.decode())
                    assert isinstance(record, Transaction)
                    if record.kind == "probe":
                        self.probes.append(record)
                    elif record.statements[0].rows:
                        self.placements.append(record.statements[0])

    def wait_for_probes(self, predicate: Callable[[], bool]) -> bool:
        """Returns False once the checker's limit has passed."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS + LEASE_EXPIRY_SECONDS
        while time.monotonic() < deadline:
            self.read_new_probes()
            if predicate():
                return True
            time.sleep(0.05)
        return False

    def wait_for_recovery(self, healed_time: float) -> bool:
        return self.wait_for_probes(
            lambda: has_recovered(healed_time, self.probes, self.endpoint_count)
        )

    def wait_for_failback(self) -> None:
        """Requires that the primaries return to the workers that had them at the start."""
        def has_initial_placement() -> bool:
            first, last = self.placements[0], self.placements[-1]
            is_current = last.start_time > self.healed_time + LEASE_EXPIRY_SECONDS
            return is_current and last.rows == first.rows

        if not self.wait_for_probes(lambda: bool(self.placements) and has_initial_placement()):
            description = f"the primary counts stay at {self.placements[-1].rows}"
            self.violations.append(Violation("P7", "no failback", description))

    def check_for_crashes(self) -> None:
        for name in self.injector.find_crashed_nodes():
            log_lines = self.cluster.read_log(name).splitlines()[-5:]
            self.violations.append(Violation("robustness", "crash", f"{name}: {log_lines}"))

    def wait_before_fault(self, fault_name: str) -> None:
        """Lets a fault interrupt a catch-up unless it has an expectation or loses a disk."""
        has_expectation = "+" not in fault_name and BRIEF_SUFFIX not in fault_name
        if has_expectation or "wipe" in fault_name or "restore" in fault_name:
            self.injector.wait_for_catch_up()
        if has_expectation and "worker" in fault_name:
            # Faults alternate between following a failback and racing with it.
            self.expects_failback = not self.expects_failback
            if self.expects_failback:
                self.wait_for_failback()

    def run_fault(self, fault_name: str, faults_file: IO[str]) -> bool:
        """Returns whether the cluster has recovered, which the next fault requires."""
        self.wait_before_fault(fault_name)
        time.sleep(self.random.uniform(0, MAX_HEALTHY_SECONDS))
        self.check_for_crashes()
        injection_time = time.monotonic()
        if "+" in fault_name:
            fault = self.injector.inject_overlapping_faults(fault_name.split("+"))
        else:
            fault = self.injector.inject_fault(fault_name.removesuffix(BRIEF_SUFFIX))
        fault.injection_time, fault.end_time = injection_time, float("inf")
        fault.start_time = time.monotonic()
        time.sleep(self.random.uniform(0, MAX_FAULT_SECONDS))
        if fault_name.endswith(BRIEF_SUFFIX):
            fault.expectation = ""
        self.wait_for_probes(lambda: is_expectation_met(fault, self.probes, self.endpoint_count))
        self.check_for_crashes()
        fault.end_time = time.monotonic()
        self.injector.heal_cluster()
        fault.healed_time = self.healed_time = time.monotonic()
        write_record(faults_file, fault)
        is_recovered = self.wait_for_recovery(fault.healed_time)
        print_fault(fault)
        try:
            self.injector.shard_mover.restore_placement()
        except AssertionError as error:
            # The recorders must still read the final state.
            self.violations.append(Violation("P4", "placement not restored", str(error)))
            return False
        return is_recovered

    def run_faults(
        self, fault_names: Iterable[str], awaited_sqlstates: Iterable[str] = ()
    ) -> tuple[History, list[Violation]]:
        """After the faults, the load continues until it has caused each of `awaited_sqlstates`."""
        with (
            self.faults_path.open("w") as faults_file,
            self.run_recorder("faults.recorder", self.history_path, self.recorder_flags),
        ):
            assert self.wait_for_recovery(time.monotonic()), "no progress before the first fault"
            try:
                for fault_name in fault_names:
                    if not self.run_fault(fault_name, faults_file):
                        break
                else:
                    self.injector.wait_for_catch_up()
                    self.wait_for_failback()
                    self.wait_for_probes(lambda: self.sqlstates.issuperset(awaited_sqlstates))
            finally:
                self.injector.shard_mover.stop_moves()
        self.check_for_crashes()
        history = read_history([self.history_path, self.faults_path])
        return history, self.violations + check_history(history)


def print_fault(fault: Fault) -> None:
    print(
        f"{time.strftime('%X')} {fault.name} {','.join(fault.nodes)}:"
        f" lasted {fault.end_time - fault.start_time:.1f} s,"
        f" recovered after {time.monotonic() - fault.end_time:.1f} s",
        flush=True,
    )


@contextmanager
def run_cluster(cluster: Cluster) -> Iterator[None]:
    try:
        cluster.start_nodes()
        yield
    finally:
        cluster.kill_nodes()
        if isinstance(cluster, NamespaceCluster):
            cluster.close_namespaces()


def evict_table_files(directory: Path) -> None:
    """Removes the table files of the workers in `directory` from the page cache, forever."""
    while True:
        with suppress(FileNotFoundError):
            for path in directory.glob("**/*.sst"):
                with path.open("rb") as table_file:
                    os.posix_fadvise(table_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(EVICTION_INTERVAL_SECONDS)


def draw_faults(
    fault_names: list[str], seed: int, duration_seconds: float, overlap_count: int
) -> Iterator[str]:
    """Yields `fault_names` in random orders. At most one of overlapping faults affects a disk."""
    disk_faults = DISK_FAULTS + ETCD_DISK_FAULTS + STALE_MAJORITY_FAULTS
    diskless_names = [name for name in fault_names if name not in disk_faults]
    generator = random.Random(seed)
    deadline = time.monotonic() + duration_seconds
    while True:
        for fault_name in generator.sample(fault_names, len(fault_names)):
            if time.monotonic() > deadline:
                return
            if overlap_count == 1:
                yield fault_name + generator.choice(["", BRIEF_SUFFIX])
            else:
                names = [fault_name, *generator.choices(diskless_names, k=overlap_count - 1)]
                yield "+".join(generator.sample(names, overlap_count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True,
                        help="new directory for the cluster and the history; kept on a violation")
    parser.add_argument("--duration", type=float, default=600, help="seconds of random faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--partitions", action="store_true",
                        help="run the nodes in namespaces, and add network and clock faults")
    parser.add_argument("--clock-skew-ms", type=int, default=5000,
                        help="largest offset of a node's wall clock with --partitions")
    parser.add_argument("--faults", nargs="+", metavar="ACTION:TARGET",
                        help="draw from these faults only, such as kill:worker")
    parser.add_argument("--overlap", type=int, default=1,
                        help="number of faults to inject before each wait for recovery")
    parser.add_argument("--moves", action="store_true", help="move shards during every fault")
    parser.add_argument("--extended", type=int, metavar="MIB",
                        help="use the extended workload, whose large table has this size")
    parser.add_argument("--schema", type=int, metavar="MIB",
                        help="use the schema workload, which rewrites a table of this size")
    parser.add_argument("--sales", choices=SETUP_BY_FORM,
                        help="use the sales workload in this form")
    parser.add_argument("--side", type=int, metavar="MIB",
                        help="also run the side recorder, whose largest update has this size")
    parser.add_argument("--maintenance", action="store_true",
                        help="only move shards and restart workers, and permit no resulting error")
    parser.add_argument("--evict", action="store_true",
                        help="keep the cluster's table files out of the page cache")
    for setting, default in CLUSTER_SETTINGS.items():
        parser.add_argument(f"--{setting.replace('_', '-')}", type=int, default=default)
    arguments = parser.parse_args()
    if arguments.maintenance:
        arguments.faults = arguments.faults or MAINTENANCE_FAULTS
    fault_names = arguments.faults or [
        *PROCESS_FAULTS, MOVE_FAULT, *2 * DISK_FAULTS,
        *(NAMESPACE_FAULTS if arguments.partitions else ETCD_DISK_FAULTS),
    ]
    if not arguments.faults and not arguments.partitions:
        fault_names.append("hang_disk:worker")
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    settings = {name: getattr(arguments, name) for name in CLUSTER_SETTINGS}
    if arguments.memory_mib:
        settings["cache_mib"] = None
    cluster = (
        NamespaceCluster(directory, arguments.seed, arguments.clock_skew_ms, **settings)
        if arguments.partitions
        else LocalCluster(directory, **settings)
    )
    faults = draw_faults(fault_names, arguments.seed, arguments.duration, arguments.overlap)
    if arguments.moves:
        faults = (f"{MOVE_FAULT}+{name.removesuffix(BRIEF_SUFFIX)}" for name in faults)
    if arguments.evict:
        threading.Thread(target=evict_table_files, args=[directory], daemon=True).start()
    recorder_flags = []
    if arguments.sales:
        recorder_flags = [f"--sales={arguments.sales}"]
    elif arguments.schema:
        recorder_flags = [f"--schema={arguments.schema}"]
    elif arguments.extended:
        recorder_flags = [f"--extended={arguments.extended}", "--clients=12"]
    if arguments.maintenance:
        recorder_flags.append("--sampling-clients=0")
    with enable_hung_disks(), run_cluster(cluster):
        runner = FaultRunner(cluster, arguments.seed, recorder_flags)
        side_load = SideLoad(runner, arguments.side) if arguments.side is not None else None
        with side_load.run_load(arguments.duration) if side_load else nullcontext():
            history, violations = runner.run_faults(faults)
    if arguments.maintenance:
        violations += check_maintenance(history)
    print(format_report(history, violations))
    if side_load:
        violations += side_load.check_load()
    if not violations:
        shutil.rmtree(directory)
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()

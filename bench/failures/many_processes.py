"""Runs hundreds of workers on this machine: idle, and then under the mix with moves and kills."""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from psycopg.conninfo import make_conninfo

from faults.checker import format_report
from faults.runner import MOVE_FAULT, FaultRunner, draw_faults
from harness.local_cluster import LocalCluster
from harness.programs import TESSERA_BINARY, run_tessera

# Leases and timestamp ceilings are renewed less often after 10 s without a request.
SETTLING_SECONDS = 15
IDLE_SECONDS = 10
FAULTS = ["kill:worker", "kill:two_workers", "kill:worker_and_coordinator", "kill:controller"]


def read_cpu_seconds(pid: int) -> float:
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_resident_mb(pid: int) -> float:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 / 1e6


def report_idle_cost(cluster: LocalCluster) -> None:
    time.sleep(SETTLING_SECONDS)
    nodes = cluster.get_nodes()
    start_seconds = {node["pid"]: read_cpu_seconds(node["pid"]) for node in nodes}
    time.sleep(IDLE_SECONDS)
    for role in ("etcd", "controller", "coordinator", "worker"):
        pids = [node["pid"] for node in nodes if node["role"] == role]
        core_count = sum(read_cpu_seconds(pid) - start_seconds[pid] for pid in pids) / IDLE_SECONDS
        print(f"idle, {len(pids)} x {role}: {core_count:.2f} cores in all,"
              f" at most {max(map(read_resident_mb, pids)):.0f} MB each", flush=True)


def run_load_with_faults(cluster: LocalCluster, arguments: argparse.Namespace) -> bool:
    endpoints = [f"--connection={make_conninfo(**cluster.get_connection_parameters(index))}"
                 for index in range(arguments.coordinators)]
    run_tessera("bench", "load", endpoints[0], "--buyers=100000", "--listings=100000",
                "--sellers=10000", "--escrow")
    command = [str(TESSERA_BINARY), "bench", "run", *endpoints, "--progress=0", "--max-tries=1000",
               f"--duration={arguments.seconds}", f"--rate={arguments.rate}"]
    faults = draw_faults(FAULTS, arguments.seed, arguments.seconds, overlap_count=1)
    with subprocess.Popen(command) as load:
        history, violations = FaultRunner(cluster, arguments.seed).run_faults(
            f"{MOVE_FAULT}+{name.removesuffix(':brief')}" for name in faults)
    print(format_report(history, violations))
    return load.returncode == 0 and not violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default, description in (
        ("--workers", 300, "worker processes"),
        ("--coordinators", 8, "coordinator processes"),
        ("--rate", 2000, "offered transactions per second"),
        ("--seconds", 90, "duration of the load; 0: only measure the idle cluster"),
        ("--seed", 1, "selects the faults"),
    ):
        parser.add_argument(flag, type=int, default=default, help=f"{description} ({default})")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory), workers=arguments.workers, shards=None,
                               coordinators=arguments.coordinators, threads=None, cache_mib=None)
        try:
            start_time = time.monotonic()
            cluster.start_nodes()
            print(f"ready after {time.monotonic() - start_time:.1f} s", flush=True)
            report_idle_cost(cluster)
            has_passed = arguments.seconds == 0 or run_load_with_faults(cluster, arguments)
        finally:
            cluster.kill_nodes()
    sys.exit(not has_passed)


if __name__ == "__main__":
    main()

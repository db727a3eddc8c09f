"""Runs the training workloads of profile-guided optimization on a new local cluster.

`make execution-profile` calls it with an instrumented $TESSERA_BINARY. Each process writes its
counters to $LLVM_PROFILE_FILE when it exits.
"""

import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.programs import REPOSITORY_ROOT, TESSERA_BINARY

BENCH = [str(TESSERA_BINARY), "bench"]
MIX = [*BENCH, "run", "--warmup=0", "--progress=0", "--clients=128"]
PGBENCH = ["pgbench", "--no-vacuum", "--client=16", "--jobs=2", "--time=5"]


def build_sql_benchmark(name: str, *flags: str) -> list[str]:
    return [str(REPOSITORY_ROOT / "bench/run"), f"sql/{name}", "", "--repeats=1", *flags]


# Each list runs in a database of its own, beside the others.
WORKLOADS = {
    "marketplace": [
        [*BENCH, "load", "--buyers=50000", "--speculate"],
        [*MIX, "--duration=20", "--uniform"],
        [*MIX, "--duration=8"],
        [*MIX, "--duration=4", "--uniform", "--protocol=simple"],
        [*MIX, "--duration=4", "--uniform", "--protocol=extended"],
    ],
    "default_tables": [
        [*BENCH, "load", "--buyers=50000"],
        [*MIX, "--duration=15", "--mix=procedures"],
        [*MIX, "--duration=10"],
    ],
    "escrow": [[*BENCH, "load", "--buyers=10000", "--escrow"], [*MIX, "--duration=8"]],
    "pgbench": [
        ["pgbench", "--initialize", "--scale=2", "--quiet"],
        PGBENCH,
        [*PGBENCH, "--protocol=prepared", "--builtin=simple-update"],
        [*PGBENCH, "--protocol=prepared", "--builtin=select-only"],
    ],
    "reports": [
        build_sql_benchmark("bulk_operations", "--rows=300000", "--settle-seconds=0"),
        build_sql_benchmark("arrays_and_json", "--rows=20000"),
    ],
    "indexes": [build_sql_benchmark("indexes", "--rows=50000", "--seconds=1", "--clients=4")],
}


def run_workload(name: str, environment: dict[str, str]) -> None:
    for command in WORKLOADS[name]:
        subprocess.run(command, env={**environment, "PGDATABASE": name}, check=True,
                       stdout=subprocess.DEVNULL)
    print(f"finished workload {name}", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="tessera-training-") as directory:
        cluster = LocalCluster(Path(directory), shards=512, cache_mib=None, memory_mib=1024)
        try:
            cluster.start_nodes()
            with cluster.open_connection() as connection:
                for name in WORKLOADS:
                    connection.execute(f"CREATE DATABASE {name}")
            environment = cluster.get_shared_environment()
            with ThreadPoolExecutor(len(WORKLOADS)) as pool:
                for future in [pool.submit(run_workload, name, environment) for name in WORKLOADS]:
                    future.result()
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()

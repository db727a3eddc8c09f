"""Runs the uniform marketplace mix on many times more data than memory, page cache included.

With --total-memory-mib it occupies the rest of the machine's memory, so run nothing else there.
"""

import argparse
import json
import os
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from common.cluster_setup import add_core_arguments, get_endpoints, run_default_cluster, use_cores
from harness.postgres_server import run_postgres_server
from harness.programs import TESSERA_BINARY, run_tessera
from marketplace.large_orders import ORDERS_PER_BUYER, ORDER_SIZE, load_orders
from marketplace.memory_balloon import MIB, limit_available_memory

SECTOR_SIZE = 512
INTERVAL_SECONDS = 5


def read_disk_counters() -> Counter[str]:
    counters: Counter[str] = Counter()
    for device in Path("/sys/block").glob("*/device"):
        fields = [int(word) for word in (device.parent / "stat").read_text().split()]
        counters.update(reads=fields[0], read_bytes=fields[2] * SECTOR_SIZE,
                        written_bytes=fields[6] * SECTOR_SIZE)
    return counters


def wait_for_idle_disk() -> None:
    previous_size = -10 * MIB
    while (size := read_disk_counters()["written_bytes"]) >= previous_size + 10 * MIB:
        previous_size = size
        time.sleep(2)


def load_data(environment: Mapping[str, str], buyer_count: int, *flags: str) -> None:
    start_time, start_counters = time.monotonic(), read_disk_counters()
    run_tessera("bench", "load", "--buyers=1", "--listings=1", *flags, env=environment)
    load_orders(environment, buyer_count)
    seconds = time.monotonic() - start_time
    wait_for_idle_disk()
    order_count = buyer_count * ORDERS_PER_BUYER
    print(f"loaded {order_count * ORDER_SIZE / 1e9:.1f} GB in {seconds:.0f} s,"
          f" idle after {time.monotonic() - start_time:.0f} s,"
          f" {(read_disk_counters() - start_counters)['written_bytes'] // order_count} B"
          " written per order", flush=True)


def run_mix(label: str, endpoints: list[str], arguments: argparse.Namespace, client_count: int,
            inject_fault: Callable[[], None] = lambda: None) -> None:
    """Prints one line. `inject_fault` is called after the first interval."""
    command = [
        str(TESSERA_BINARY), "bench", "run", *(f"--connection={name}" for name in endpoints),
        "--json", "--uniform", "--warmup=0", f"--buyers={arguments.buyers}", "--timeout=1800",
        f"--clients={client_count}", f"--duration={arguments.seconds}",
        f"--progress={INTERVAL_SECONDS}",
    ]
    samples: list[Counter[str]] = []
    with (subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                           text=True) as bench, ThreadPoolExecutor(1) as executor):
        assert bench.stdout and bench.stderr
        output = executor.submit(bench.stdout.read)
        for line in bench.stderr:
            if " tps" not in line:
                print(line, end="")
                continue
            samples.append(read_disk_counters())
            if len(samples) == 1:
                inject_fault()
        report = json.loads(output.result())
    total = report["total"]
    rates = [sample["tps"] for sample in report["timeline"]]
    count = sum(rates[1:]) * INTERVAL_SECONDS
    change = samples[-1] - samples[0]
    print(f"{label}, {client_count} clients: {total['tps']:.0f} tps, p99 {total['p99_ms']} ms,"
          f" {total['failed']} failed; each {change['reads'] / count:.2f} reads,"
          f" {change['read_bytes'] / count:.0f} B read, {change['written_bytes'] / count:.0f} B"
          f" written; thousands: {' '.join(f'{rate / 1000:.0f}' for rate in rates)}", flush=True)
    assert report["passed"], report


def measure_tessera(arguments: argparse.Namespace) -> None:
    with run_default_cluster(arguments, memory_mib=arguments.memory_mib) as cluster:
        load_data(cluster.get_environment(), arguments.buyers)
        endpoints = get_endpoints(cluster)
        for client_count in arguments.clients:
            run_mix("tessera", endpoints, arguments, client_count)
        if arguments.failover:
            run_mix("killed worker", endpoints, arguments, arguments.clients[-1],
                    lambda: cluster.kill_nodes("worker-1"))


def measure_postgres(arguments: argparse.Namespace) -> None:
    os.sched_setaffinity(0, arguments.client_cores)
    settings = {"fsync": "on", "shared_buffers": f"{arguments.memory_mib}MB", "jit": "off",
                "max_wal_size": "12GB", "max_connections": "300"}
    with run_postgres_server() as server:
        with server.open_connection() as connection:
            for name, value in settings.items():
                connection.execute(f"ALTER SYSTEM SET {name} = '{value}'")
        with use_cores(arguments.server_cores):
            server.run_program("pg_ctl", "restart", "--log=server.log")
        load_data(server.get_environment(), arguments.buyers, "--no-distribute")
        with server.open_connection() as connection:
            connection.execute("VACUUM ANALYZE")
            connection.execute("CHECKPOINT")
        for client_count in arguments.clients:
            run_mix("postgres", [server.uri], arguments, client_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--postgres", action="store_true", help="measure PostgreSQL instead")
    parser.add_argument("--buyers", type=int, default=6_000_000, help="each has five orders")
    parser.add_argument("--memory-mib", type=int, default=384,
                        help="the budget of each of the 4 workers, or shared_buffers")
    parser.add_argument("--total-memory-mib", type=int,
                        help="for all servers, the load generator and the page cache")
    parser.add_argument("--clients", type=int, nargs="+", default=[128], help="one run for each")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--failover", action="store_true", help="add a run that kills a worker")
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        if arguments.total_memory_mib:
            cleanup.enter_context(limit_available_memory(arguments.total_memory_mib))
        (measure_postgres if arguments.postgres else measure_tessera)(arguments)


if __name__ == "__main__":
    main()

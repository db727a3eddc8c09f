#!/usr/bin/python3
"""Runs the marketplace mix on many times more data than the workers' memory budget.

It prints throughput, latency, memory, disk use and I/O over time, and then the time of a restart.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness import TESSERA_BINARY, LocalCluster, run_tessera

MIB = 1 << 20
REPLICA_COUNT = 3
ORDERS_PER_BUYER = 5
# The uncompressed key and value of one version of an order.
ORDER_SIZE = 210
BUYERS_PER_STATEMENT = 4000
LOADER_COUNT = 4
PROGRESS_PATTERN = re.compile(r"([0-9.]+) tps")
# Four different hashes, so that the rows compress less than those of workload/load.sql.
LOAD_STATEMENT = """
INSERT INTO orders (buyer_id, order_id, listing_id, quantity, amount_cents, status, details)
SELECT 1 + id / 5, 1 + id % 5, 1 + id % 1000000, 1, 0, 'expired',
       md5(id::text) || md5(id || 'a') || md5(id || 'b') || md5(id || 'c')
FROM generate_series({}::bigint, {}::bigint) AS id"""


class Workers:
    """Reads the resource use of a cluster's workers."""

    def __init__(self, cluster: LocalCluster):
        self.nodes = cluster.get_nodes("worker")

    def read_counters(self) -> Counter[str]:
        """Returns the sums of the fields of /proc/PID/io, and the log threads' "log_bytes"."""
        counters: Counter[str] = Counter()
        for node in self.nodes:
            counters.update(read_fields(Path(f"/proc/{node['pid']}/io")))
            for thread in Path(f"/proc/{node['pid']}/task").iterdir():
                if (thread / "comm").read_text().startswith("pool-log"):
                    counters["log_bytes"] += read_fields(thread / "io")["wchar"]
        return counters

    def get_max_memory_mib(self, field: str) -> int:
        return max(read_fields(Path(f"/proc/{n['pid']}/status"))[field] for n in self.nodes) >> 10

    def list_table_files(self) -> list[Path]:
        return [path for node in self.nodes for path in Path(node["data_dir"]).glob("*/*.sst")]

    def get_table_byte_count(self) -> int:
        byte_count = 0
        for path in self.list_table_files():
            try:
                byte_count += path.stat().st_size
            except FileNotFoundError:
                continue
        return byte_count

    def wait_for_compactions(self) -> None:
        previous_size = -MIB
        while (size := get_table_write_size(self.read_counters())) >= previous_size + MIB:
            previous_size = size
            time.sleep(2)

    def evict_table_files(self, interval_seconds: float) -> None:
        """Removes the table files from the page cache, again and again."""
        while True:
            for path in self.list_table_files():
                try:
                    with path.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                except FileNotFoundError:
                    continue
            time.sleep(interval_seconds)


def read_fields(path: Path) -> dict[str, int]:
    lines = (line.split() for line in path.read_text().splitlines())
    return {w[0].rstrip(":"): int(w[1]) for w in lines if len(w) > 1 and w[1].isdigit()}


def load_orders(cluster: LocalCluster, buyer_count: int) -> None:
    run_tessera("bench", "load", "--buyers=1", "--listings=1", env=cluster.get_environment())
    parameters = cluster.get_connection_parameters()
    step = BUYERS_PER_STATEMENT * ORDERS_PER_BUYER
    statements = [
        "INSERT INTO inventory (listing_id, seller_id, price_cents, available)"
        " SELECT id, 1 + (id::bigint * 7919) % 100000, 500 + id % 20000, 1000000000"
        f" FROM generate_series({max(first, 2)}, {first + step - 1}) AS id"
        for first in range(1, 1000000, step)
    ]
    end = buyer_count * ORDERS_PER_BUYER
    statements += [
        LOAD_STATEMENT.format(first, min(first + step, end) - 1)
        for first in range(ORDERS_PER_BUYER, end, step)
    ]

    def run_statements(first_index: int) -> None:
        with psycopg.connect(autocommit=True, **parameters) as connection:
            for statement in statements[first_index::LOADER_COUNT]:
                connection.execute(statement)

    with ThreadPoolExecutor(LOADER_COUNT) as executor:
        list(executor.map(run_statements, range(LOADER_COUNT)))


def run_mix(cluster: LocalCluster, workers: Workers, arguments: argparse.Namespace,
            buyer_count: int) -> bool:
    ports = [f"--connection=port={node['port']}" for node in cluster.get_nodes("coordinator")]
    command = [
        str(TESSERA_BINARY), "bench", "run", *ports, "--json", "--uniform", "--warmup=0",
        f"--buyers={buyer_count}", f"--clients={arguments.clients}", f"--rate={arguments.rate}",
        f"--duration={arguments.seconds}", f"--progress={arguments.interval}", "--timeout=1800",
    ]
    print("Per transaction, all workers: bytes read from the disk, and written to logs and tables.")
    print("RSS MiB  tables MiB   read B    log B  table B  progress")
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                             env=cluster.get_environment())
    assert bench.stdout and bench.stderr
    output = ThreadPoolExecutor(1).submit(bench.stdout.read)
    first = previous = last = None
    for line in bench.stderr:
        match = PROGRESS_PATTERN.search(line)
        if not match:
            print(line, end="")
            continue
        last = workers.read_counters()
        first = first or last
        if previous:
            change = last - previous
            count = max(1.0, float(match[1]) * arguments.interval)
            print(f"{workers.get_max_memory_mib('VmRSS'):7}"
                  f" {workers.get_table_byte_count() >> 20:11}"
                  f" {change['read_bytes'] / count:8.0f} {change['log_bytes'] / count:8.0f}"
                  f" {get_table_write_size(change) / count:8.0f}  {line.strip()}", flush=True)
        previous = last
    result = json.loads(output.result())
    total = result["total"]
    print(f"total: {total['tps']:.0f} tps, p99 {total['p99_ms']} ms, max {total['max_ms']} ms,"
          f" {total['failed']} failed, checks {'exact' if result['passed'] else 'FAILED'}")
    if first and last and last != first:
        rates = {name: values["tps"] for name, values in result["transactions"].items()}
        order_rate = rates["checkout"] + rates["create_order"] + rates["update_order"]
        size = order_rate * (arguments.seconds - arguments.interval) * ORDER_SIZE * REPLICA_COUNT
        print(f"table bytes written per byte of new order versions:"
              f" {get_table_write_size(last - first) / size:.1f}")
    return bool(result["passed"])


def get_table_write_size(counters: Counter[str]) -> int:
    return max(0, counters["write_bytes"] - counters["log_bytes"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--threads", type=int, help="event loops per node")
    parser.add_argument("--port", type=int)
    parser.add_argument("--memory-mib", type=int, default=512, help="the budget of each worker")
    parser.add_argument("--data-ratio", type=float, default=10,
                        help="uncompressed orders on all replicas, per byte of all budgets")
    parser.add_argument("--seconds", type=int, default=1800)
    parser.add_argument("--interval", type=int, default=10, help="seconds per output line")
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--rate", type=int, default=0, help="offered tps; 0 is a closed loop")
    parser.add_argument("--eviction-interval", type=float, default=1,
                        help="seconds between evictions of the table files from the page cache,"
                        " which otherwise extends the budget; 0 disables them")
    parser.add_argument("--directory", help="parent of the cluster's temporary directory")
    arguments = parser.parse_args()
    data_size = arguments.data_ratio * arguments.workers * arguments.memory_mib * MIB
    buyer_count = int(data_size / REPLICA_COUNT / ORDER_SIZE / ORDERS_PER_BUYER)
    order_count = buyer_count * ORDERS_PER_BUYER

    with tempfile.TemporaryDirectory(prefix="tessera-large-", dir=arguments.directory) as directory:
        cluster = LocalCluster(Path(directory), workers=arguments.workers, shards=None,
                               threads=arguments.threads, cache_mib=None, port=arguments.port,
                               memory_mib=arguments.memory_mib)
        try:
            cluster.start_nodes()
            workers = Workers(cluster)
            start_time = time.monotonic()
            load_orders(cluster, buyer_count)
            seconds = time.monotonic() - start_time
            workers.wait_for_compactions()
            table_size = workers.get_table_byte_count()
            print(f"loaded {order_count} orders in {seconds:.0f} s,"
                  f" compacted after {time.monotonic() - start_time:.0f} s,"
                  f" peak RSS {workers.get_max_memory_mib('VmHWM')} MiB,"
                  f" {table_size / order_count / REPLICA_COUNT:.0f} bytes per row and replica,"
                  f" {get_table_write_size(workers.read_counters()) / table_size:.1f} bytes written"
                  " per table byte", flush=True)
            if arguments.eviction_interval > 0:
                threading.Thread(target=workers.evict_table_files, daemon=True,
                                 args=[arguments.eviction_interval]).start()
            has_passed = run_mix(cluster, workers, arguments, buyer_count)
            print(f"peak RSS {workers.get_max_memory_mib('VmHWM')} MiB")
            cluster.kill_nodes(*(node["name"] for node in workers.nodes))
            start_time = time.monotonic()
            cluster.start_nodes()
            print(f"all workers were killed, and every shard accepts writes after"
                  f" {time.monotonic() - start_time:.1f} s,"
                  f" peak RSS {Workers(cluster).get_max_memory_mib('VmHWM')} MiB")
        finally:
            cluster.stop_nodes()
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()

"""Measures the CPU time and the written bytes of bulk operations on Tessera or PostgreSQL.

The figures cover all server processes, and the compactions or the checkpoint that follow.
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from common.cluster_setup import add_core_arguments, run_default_cluster, use_cores
from harness.postgres_server import run_postgres_server
from marketplace.large_orders import ORDERS_STATEMENT

IDLE_CORE_COUNT = 0.3
# Longer than the time for which a worker defers its compactions after a bulk write.
IDLE_SECONDS = 16
BATCH_ROW_COUNT = 50_000
CREATE_ORDERS = """
    CREATE TABLE orders (
        buyer_id bigint, order_id bigint, listing_id bigint, quantity integer, amount_cents bigint,
        status text, created_at timestamptz DEFAULT now(), details text,
        PRIMARY KEY (buyer_id, order_id))"""
COPY_ORDERS = r"\copy orders FROM '{path}'"
LOAD_NAMES = ["insert-batches", "insert-select", "copy", "truncate-copy", "shuffled-copy"]
OTHER_OPERATIONS = {
    "index": ["CREATE INDEX by_listing ON orders (listing_id)"],
    "concurrent-index": ["CREATE INDEX CONCURRENTLY by_listing ON orders (listing_id)"],
    "rewrite": ["ALTER TABLE orders ALTER quantity TYPE bigint USING quantity + 0"],
    "delete": ["DELETE FROM orders WHERE listing_id % 2 = 0"],
    "vacuum": ["VACUUM orders"],
}


@dataclass
class Server:
    environment: dict[str, str]
    pids: list[int]
    is_postgres: bool

    def run_commands(self, *commands: str) -> str:
        arguments = [f"--command={command}" for command in commands]
        return subprocess.check_output(
            ["psql", "-XqAt", "--set=ON_ERROR_STOP=1", *arguments], env=self.environment, text=True)

    def read_usage(self) -> tuple[float, int]:
        """Returns the CPU seconds and the written bytes of `pids` and their children."""
        tick_count = byte_count = 0
        for parent in self.pids:
            children = Path(f"/proc/{parent}/task/{parent}/children").read_text().split()
            for pid in [str(parent), *children]:
                with suppress(OSError):
                    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                    tick_count += sum(map(int, fields[11:15]))
                    counters = Path(f"/proc/{pid}/io").read_text().split()
                    byte_count += int(counters[counters.index("write_bytes:") + 1])
        return tick_count / os.sysconf("SC_CLK_TCK"), byte_count

    def wait_until_idle(self, idle_seconds: int = IDLE_SECONDS) -> tuple[float, int]:
        """Returns the usage before `idle_seconds` consecutive idle seconds."""
        if self.is_postgres:
            self.run_commands("CHECKPOINT")
            return self.read_usage()
        samples = [self.read_usage()]
        while len(samples) <= idle_seconds:
            time.sleep(1)
            samples.append(self.read_usage())
            if samples[-1][0] - samples[-2][0] >= IDLE_CORE_COUNT:
                del samples[:-1]
        return samples[0]


@contextmanager
def run_server(arguments: argparse.Namespace) -> Iterator[Server]:
    if arguments.postgres:
        with use_cores(arguments.server_cores), run_postgres_server() as postgres:
            server = Server(postgres.get_environment(), [], is_postgres=True)
            settings = ["shared_buffers = '1GB'", "fsync = on", "full_page_writes = on"]
            server.run_commands(*(f"ALTER SYSTEM SET {setting}" for setting in settings))
            postgres.run_program("pg_ctl", "restart", "--log=server.log")
            pid_file = postgres.directory / "data/postmaster.pid"
            server.pids.append(int(pid_file.read_text().split()[0]))
            yield server
        return
    with run_default_cluster(arguments, workers=3, coordinators=1, threads=1,
                             shards=arguments.shards, memory_mib=arguments.memory_mib) as cluster:
        yield Server(cluster.get_environment(), [*cluster.get_pids().values()], is_postgres=False)


def prepare_load(server: Server, name: str, row_count: int, path: Path) -> list[str]:
    """Creates an empty table, and returns the commands that fill it."""
    insertion = ORDERS_STATEMENT.format(1, row_count)
    server.run_commands("SET client_min_messages = warning", "DROP TABLE IF EXISTS orders")
    if "copy" in name and not path.exists():
        query = insertion[insertion.index("SELECT"):].replace("'expired',", "'expired', now(),")
        server.run_commands(rf"\copy ({' '.join(query.split())}) TO '{path}'")
    shuffled_path = path.with_suffix(".shuffled")
    if name == "shuffled-copy":
        subprocess.run(["shuf", f"--output={shuffled_path}", path], check=True)
    server.run_commands(CREATE_ORDERS)
    if not server.is_postgres:
        server.run_commands("SELECT create_distributed_table('orders', 'buyer_id')")
    return {
        "insert-batches": [
            ORDERS_STATEMENT.format(first, min(first + BATCH_ROW_COUNT - 1, row_count))
            for first in range(1, row_count + 1, BATCH_ROW_COUNT)],
        "insert-select": [insertion],
        "copy": [COPY_ORDERS.format(path=path)],
        "shuffled-copy": [COPY_ORDERS.format(path=shuffled_path)],
        "truncate-copy": ["BEGIN", "TRUNCATE orders", COPY_ORDERS.format(path=path), "COMMIT"],
    }[name]


def measure_operation(server: Server, name: str, row_count: int, path: Path) -> None:
    commands = OTHER_OPERATIONS.get(name) or prepare_load(server, name, row_count, path)
    if "index" in name:
        server.run_commands("SET client_min_messages = warning", "DROP INDEX IF EXISTS by_listing")
    if name in LOAD_NAMES or "index" in name:
        server.wait_until_idle(idle_seconds=5)
    start_cpu_seconds, start_byte_count = server.read_usage()
    start_time = time.perf_counter()
    server.run_commands(*commands)
    seconds = time.perf_counter() - start_time
    cpu_seconds, byte_count = server.wait_until_idle()
    print(f"{name:<17} {row_count:>9} rows {seconds:6.1f} s"
          f" {cpu_seconds - start_cpu_seconds:6.1f} CPU s"
          f" {(byte_count - start_byte_count) / 1e6:6.0f} MB written", flush=True)
    expected_count = row_count // 2 if name in ("delete", "vacuum") else row_count
    actual_count = int(server.run_commands("SELECT count(*) FROM orders"))
    if actual_count != expected_count:
        raise RuntimeError(f"expected {expected_count} rows after {name}; got {actual_count}")


def main() -> None:
    names = [*LOAD_NAMES, *OTHER_OPERATIONS]
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--postgres", action="store_true")
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000_000, 4_000_000])
    parser.add_argument("--shards", type=int, default=2048)
    parser.add_argument("--memory-mib", type=int, default=1024)
    parser.add_argument("--operations", nargs="+", choices=names, default=names,
                        help="a load must come first, and vacuum needs delete")
    arguments = parser.parse_args()
    for row_count in arguments.rows:
        with run_server(arguments) as server, tempfile.TemporaryDirectory() as directory:
            for name in arguments.operations:
                measure_operation(server, name, row_count, Path(directory, "orders.tsv"))


if __name__ == "__main__":
    main()

"""Runs the TPC-C-like workload and sysbench on running servers in turn, and prints the ratios of
the first server to the others. Start each server on the same cores.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

import psycopg
from common.cluster_setup import parse_cores
from harness.programs import TESSERA_BINARY
from psycopg.conninfo import conninfo_to_dict

WORKLOADS = ["tpcc", "oltp_point_select", "oltp_write_only", "oltp_read_write"]
SYSBENCH_OPTIONS = {"host": "host", "port": "port", "user": "user", "password": "password",
                    "dbname": "db"}


@dataclass
class Server:
    name: str
    endpoint: str


def run_program(*command: object) -> str:
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True,
                            env={"PGSSLMODE": "disable", **os.environ})
    if result.returncode != 0:
        raise RuntimeError(f"{command[0]} failed:\n{result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


def load_sysbench_table(server: Server, row_count: int) -> None:
    """Creates the table of `sysbench prepare`, which would load it before it is distributed."""
    with psycopg.connect(server.endpoint, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS sbtest1")
        connection.execute(
            "CREATE TABLE sbtest1 (id int PRIMARY KEY, k int NOT NULL DEFAULT 0,"
            " c char(120) NOT NULL DEFAULT '', pad char(60) NOT NULL DEFAULT '')")
        with suppress(psycopg.errors.UndefinedFunction):
            connection.execute("SELECT create_distributed_table('sbtest1', 'id')")
        connection.execute(
            f"INSERT INTO sbtest1 SELECT id, 1 + floor(random() * {row_count}),"
            " left(repeat(md5(id::text), 4), 119), left(repeat(md5((-id)::text), 2), 59)"
            f" FROM generate_series(1, {row_count}) AS id")
        connection.execute("CREATE INDEX k_1 ON sbtest1 (k)")
        connection.execute("ANALYZE sbtest1")


def load_server(server: Server, arguments: argparse.Namespace) -> None:
    if "tpcc" in arguments.workloads:
        run_program(TESSERA_BINARY, "bench", "tpcc", "load", "--drop", "-d", server.endpoint,
                    "--warehouses", arguments.warehouses)
    if set(arguments.workloads) != {"tpcc"}:
        load_sysbench_table(server, arguments.rows)


def run_tpcc(server: Server, seconds: int, arguments: argparse.Namespace) -> tuple[float, float]:
    total = json.loads(run_program(
        TESSERA_BINARY, "bench", "tpcc", "run", "-d", server.endpoint, "-c", arguments.tpcc_clients,
        "-j", 8, "-T", seconds, "--warmup", 1, "-P", 0, "--json"))["total"]
    return total["tps"], total["p99_ms"]


def run_sysbench(server: Server, workload: str, seconds: int,
                 arguments: argparse.Namespace) -> tuple[float, float]:
    flags = [f"--pgsql-{SYSBENCH_OPTIONS[name]}={value}"
             for name, value in conninfo_to_dict(server.endpoint).items()
             if name in SYSBENCH_OPTIONS]
    client_count = arguments.range_clients if workload == "oltp_read_write" else arguments.clients
    output = run_program(
        "sysbench", workload, "--db-driver=pgsql", *flags, f"--table-size={arguments.rows}",
        f"--threads={client_count}", f"--time={seconds}", "--percentile=99", "run")
    match = re.search(r"transactions:.*?\(([\d.]+) per sec.*99th percentile: +([\d.]+)", output,
                      re.DOTALL)
    assert match, output
    return float(match[1]), float(match[2])


def measure_rate(server: Server, workload: str, seconds: int,
                 arguments: argparse.Namespace) -> float:
    rate, p99_latency = (run_tpcc(server, seconds, arguments) if workload == "tpcc"
                         else run_sysbench(server, workload, seconds, arguments))
    print(f"  {workload} on {server.name}: {rate:.0f} tps, p99 {p99_latency:.1f} ms", flush=True)
    return rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server", action="append", nargs=2, required=True,
                        metavar=("NAME", "CONNECTION_STRING"))
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--no-load", action="store_true", help="use the tables of an earlier run")
    parser.add_argument("--warehouses", type=int, default=27)
    parser.add_argument("--rows", type=int, default=1_000_000, help="of sysbench's table")
    parser.add_argument("--tpcc-clients", type=int, default=64)
    parser.add_argument("--clients", type=int, default=128, help="of sysbench")
    parser.add_argument("--range-clients", type=int, default=64,
                        help="of oltp_read_write, for which Citus opens many more connections")
    parser.add_argument("--client-cores", type=parse_cores, default="16-31")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--warmup", type=int, default=3, help="seconds per server and workload")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, arguments.client_cores)
    servers = [Server(*fields) for fields in arguments.server]
    if not arguments.no_load:
        with ThreadPoolExecutor(len(servers)) as pool:
            list(pool.map(lambda server: load_server(server, arguments), servers))
    summary = []
    for workload in arguments.workloads:
        print("Warm-up")
        for server in servers:
            measure_rate(server, workload, arguments.warmup, arguments)
        print("Rounds")
        rounds = [[measure_rate(server, workload, arguments.seconds, arguments)
                   for server in servers] for _ in range(arguments.rounds)]
        for index, server in enumerate(servers):
            line = f"{workload} on {server.name}: " + " ".join(f"{r[index]:.0f}" for r in rounds)
            if index > 0:
                ratios = [rates[0] / rates[index] for rates in rounds]
                line += f"; median ratio of {servers[0].name} {statistics.median(ratios):.2f}"
            summary.append(line)
    print(*summary, sep="\n")


if __name__ == "__main__":
    main()

"""Measures online shard moves on a local cluster: errors, write pauses and throughput."""

import argparse
import hashlib
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psycopg

from common.cluster_setup import Move, get_endpoints, list_workers, move_to_new_replica
from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster
from harness.ports import reserve_ports
from harness.programs import TESSERA_BINARY, run_tessera
from harness.relay import Relay

HOT_TENANT = 1
OTHER_TENANT_COUNT = 1000
PAYLOAD_SIZE = 400
# The key, the integer columns, the payload and its digest.
ROW_SIZE = 24 + PAYLOAD_SIZE + 32
COPY_ROW_COUNT = 100000
MAX_COPY_TRY_COUNT = 5
LOADER_COUNT = 4
WARMUP_SECONDS = 3
PAUSE_TARGET_MS = 100
THROUGHPUT_TARGET = 0.9
SLOW_WORKER = "slow-worker"

UPDATE_STATEMENT = f"UPDATE ledger SET value = value + 1 WHERE tenant = {HOT_TENANT} AND id = :id;"
SCRIPTS = {
    "insert": (
        "\\set sequence :sequence + 1\n\\set id (:client_id + 1) * 1000000000 + :sequence\n"
        f"INSERT INTO ledger VALUES ({HOT_TENANT}, :id, 0, '{'p' * PAYLOAD_SIZE}',"
        f" '{hashlib.md5(b'p' * PAYLOAD_SIZE).hexdigest()}');\n"
    ),
    "update": f"\\set id random(1, :row_count)\n{UPDATE_STATEMENT}\n",
    "transfer": (
        f"\\set id random(1, :row_count)\n\\set tenant random(2, {OTHER_TENANT_COUNT + 1})\n"
        f"BEGIN;\n{UPDATE_STATEMENT}\n"
        "UPDATE ledger SET value = value - 1 WHERE tenant = :tenant AND id = 1;\nCOMMIT;\n"
    ),
}


def copy_rows(endpoint: str, tenants: range, ids: range) -> None:
    lines = []
    for tenant, row_id in itertools.product(tenants, ids):
        payload = os.urandom(PAYLOAD_SIZE // 2).hex().encode()
        digest = hashlib.md5(payload).hexdigest().encode()
        lines.append(b"%d\t%d\t0\t%s\t%s\n" % (tenant, row_id, payload, digest))
    with psycopg.connect(endpoint, autocommit=True) as connection:
        for _ in range(MAX_COPY_TRY_COUNT):
            try:
                with connection.cursor().copy("COPY ledger FROM STDIN") as copy:
                    copy.write(b"".join(lines))
                return
            except psycopg.errors.SerializationFailure as error:
                print(f"loading ids {ids} again: {error.diag.message_primary}", flush=True)
    raise RuntimeError(f"could not load ids {ids} in {MAX_COPY_TRY_COUNT} tries")


class HotShardBenchmark:
    """Loads one large shard, and moves it while pgbench writes to it."""

    def __init__(self, endpoints: list[str], arguments: argparse.Namespace, shard_mb: int):
        self.arguments = arguments
        self.endpoints = endpoints
        self.connection = psycopg.connect(self.endpoints[-1], autocommit=True)
        self.connection.execute("DROP TABLE IF EXISTS ledger")
        self.row_count = shard_mb * 10**6 // ROW_SIZE
        self.connection.execute(
            "CREATE TABLE ledger (tenant bigint, id bigint, value bigint, payload text,"
            " digest text, PRIMARY KEY (tenant, id))"
        )
        self.connection.execute("SELECT create_distributed_table('ledger', 'tenant')")
        self.shard_id = self.query_row(
            f"SELECT get_shard_id_for_distribution_column('ledger', {HOT_TENANT})"
        )[0]
        start_time = time.monotonic()
        copy_rows(self.endpoints[0], range(2, OTHER_TENANT_COUNT + 2), range(1, 2))
        ids = range(1, self.row_count + 1)
        with ProcessPoolExecutor(LOADER_COUNT) as pool:
            list(pool.map(
                copy_rows, itertools.repeat(self.endpoints[0]),
                itertools.repeat(range(HOT_TENANT, HOT_TENANT + 1)),
                (ids[first:first + COPY_ROW_COUNT] for first in range(0, len(ids), COPY_ROW_COUNT)),
            ))
        size = self.query_row(
            f"SELECT size_bytes FROM tessera_shards WHERE shard_id = {self.shard_id}"
        )[0]
        print(f"loaded {self.row_count} rows in {time.monotonic() - start_time:.0f} s;"
              f" the shard takes {size / 1e9:.2f} GB", flush=True)

    def query_row(self, query: str) -> Any:
        return self.connection.execute(query).fetchall()[0]

    def run_moves(self, workers: list[str], move_count: int, weights: dict[str, int]) -> None:
        log_directory = tempfile.TemporaryDirectory()
        directory = Path(log_directory.name)
        command = [
            "pgbench", "--no-vacuum", "--protocol=prepared", "--jobs=4", "--time=86400", "--log",
            f"--log-prefix={directory}/writes", f"--client={self.arguments.clients}",
            f"--rate={self.arguments.rate}", f"--define=row_count={self.row_count}",
            "--define=sequence=0", self.endpoints[0],
        ]
        for name, weight in weights.items():
            (directory / name).write_text(SCRIPTS[name])
            command.append(f"--file={directory / name}@{weight}")
        moves = []
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as load:
            try:
                time.sleep(WARMUP_SECONDS)
                for _ in range(move_count):
                    moves.append(move_to_new_replica(self.connection, self.shard_id, workers))
                    time.sleep(1)
                    print(f"moved to {moves[-1].target}", flush=True)
            finally:
                # pgbench then finishes its open transactions, as at the end of --time.
                load.send_signal(signal.SIGALRM)
        assert load.returncode == 0, "a client of pgbench got an error"
        self.check_rows(self.report_log(directory, moves, list(weights)))

    def report_log(self, directory: Path, moves: list[Move],
                   script_names: list[str]) -> dict[str, int]:
        """Prints the pauses, and returns the number of commits of each script."""
        commit_counts = dict.fromkeys(SCRIPTS, 0)
        error_count = 0
        # The end time and the latency, without the wait for a free client, in seconds.
        commits = []
        for path in directory.glob("writes.*"):
            for line in path.open():
                _, _, latency, script, seconds, microseconds, lag = line.split()
                if not latency.isdigit():
                    error_count += 1
                    continue
                commit_counts[script_names[int(script)]] += 1
                commits.append((int(seconds) + int(microseconds) / 1e6,
                                (int(latency) - int(lag)) / 1e6))
        commits.sort()
        longest_pause = 0.0
        for move in moves:
            window = [commit for commit in commits
                      if move.start_time <= commit[0] <= move.end_time + 1]
            pause, pause_time = max(
                (later[0] - earlier[0], later[0]) for earlier, later in zip(window, window[1:])
            )
            latencies = sorted(latency for _, latency in window)
            duration = move.end_time - move.start_time
            longest_pause = max(longest_pause, pause)
            print(f"{move.target}: {duration:.1f} s, {len(window) / (duration + 1):.0f} writes/s,"
                  f" longest pause {pause * 1000:.0f} ms at {pause_time - move.start_time:.1f} s,"
                  f" latency p99 {latencies[len(latencies) * 99 // 100] * 1000:.1f} ms,"
                  f" max {latencies[-1] * 1000:.0f} ms")
        verdict = "met" if longest_pause * 1000 < PAUSE_TARGET_MS else "MISSED"
        print(f"longest write pause: {longest_pause * 1000:.0f} ms"
              f" (target {PAUSE_TARGET_MS} ms, {verdict}); {error_count} client errors", flush=True)
        assert error_count == 0
        return commit_counts

    def check_rows(self, commit_counts: dict[str, int]) -> None:
        loaded_id = f"CASE WHEN id <= {self.row_count} THEN id ELSE 0 END"
        actual = self.query_row(
            "SELECT count(*), sum(CASE WHEN md5(payload) = digest THEN 0 ELSE 1 END),"
            f" sum({loaded_id}), sum(value) FROM ledger WHERE tenant = {HOT_TENANT}"
        ) + self.query_row(
            "SELECT sum(value) FROM ledger WHERE id = 1 AND tenant IN"
            f" ({', '.join(map(str, range(2, OTHER_TENANT_COUNT + 2)))})"
        )
        expected = (
            self.row_count + commit_counts["insert"], 0, self.row_count * (self.row_count + 1) // 2,
            commit_counts["update"] + commit_counts["transfer"], -commit_counts["transfer"],
        )
        assert actual == expected, f"found {actual}; expected {expected}"
        print(f"{actual[0]} rows; counts, sums and payload digests are exact", flush=True)


@contextmanager
def run_slow_worker(cluster: LocalCluster, mib_per_second: int) -> Iterator[None]:
    """Adds a worker that receives log entries, and copies, at `mib_per_second` each."""
    rpc_port, http_port = reserve_ports(2)
    relay = Relay(("127.0.0.1", rpc_port))
    link_lock = threading.Lock()

    def delay_data(data: bytes) -> bytes:
        with link_lock:
            time.sleep(len(data) / (mib_per_second << 20))
        return data

    relay.requests.filter_data = delay_data
    cluster_name = json.loads((cluster.directory / "cluster.json").read_text())["cluster_name"]
    controllers = [f"127.0.0.1:{node['port']}" for node in cluster.get_nodes("controller")]
    command = [
        str(TESSERA_BINARY), "worker", f"--name={SLOW_WORKER}", "--threads=2", "--cache-mib=1024",
        f"--cluster-name={cluster_name}", "--log-level=warning",
        f"--tls-dir={cluster.tls_directory}",
        f"--data-dir={cluster.directory / SLOW_WORKER}", f"--listen=127.0.0.1:{rpc_port}",
        f"--advertise=127.0.0.1:{relay.port}", f"--http-listen=127.0.0.1:{http_port}",
        f"--copy-mib-per-second={mib_per_second}", f"--controllers={','.join(controllers)}",
    ]
    with subprocess.Popen(command) as worker, cluster.open_connection() as connection:
        try:
            wait_until(lambda: connection.execute(
                "SELECT 1 FROM tessera_nodes WHERE name = %s", [SLOW_WORKER]
            ).fetchall())
            time.sleep(1)
            yield
        finally:
            worker.kill()
            relay.close()


def get_write_weights(transfer_percent: int) -> dict[str, int]:
    weight = (100 - transfer_percent) // 2
    return {"insert": weight, "update": weight, "transfer": transfer_percent}


def measure_hot_shard(endpoints: list[str], arguments: argparse.Namespace) -> None:
    benchmark = HotShardBenchmark(endpoints, arguments, arguments.shard_mb or 4400)
    benchmark.run_moves(arguments.targets or list_workers(endpoints[0]), arguments.moves,
                        get_write_weights(arguments.transfer_percent))


def measure_slow_target(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    benchmark = HotShardBenchmark(get_endpoints(cluster), arguments, arguments.shard_mb or 50)
    with run_slow_worker(cluster, arguments.slow_mib):
        benchmark.run_moves([SLOW_WORKER], 1, get_write_weights(20))


def measure_main_job(endpoints: list[str], arguments: argparse.Namespace) -> None:
    workers = list_workers(endpoints[0])
    size = arguments.buyers
    run_tessera("bench", "load", "--drop", "-d", endpoints[0], f"--buyers={size}",
                f"--listings={size}", f"--sellers={size // 10}")

    def move_shards(is_finished: threading.Event) -> int:
        move_count = 0
        with psycopg.connect(endpoints[0], autocommit=True) as connection:
            while not is_finished.is_set():
                move_to_new_replica(connection, random.randrange(arguments.shards), workers)
                move_count += 1
        return move_count

    def run_mix(has_moves: bool) -> float:
        is_finished = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            mover = pool.submit(move_shards, is_finished) if has_moves else None
            try:
                report = json.loads(run_tessera(
                    "bench", "run", "--json", "--progress=0", f"--duration={arguments.seconds}",
                    f"--clients={arguments.clients}", *arguments.bench_flags.split(),
                    *(f"--connection={endpoint}" for endpoint in endpoints),
                ).stdout)
            finally:
                is_finished.set()
        print(f"{mover.result() if mover else 0} moves: {report['total']}, errors"
              f" {report['errors']}, load average {os.getloadavg()[0]:.0f}", flush=True)
        return float(report["total"]["tps"])

    # The first run overlaps with the compactions of the load, and would lower the first baseline.
    run_mix(has_moves=False)
    ratios = []
    for _ in range(arguments.repeats):
        baseline = run_mix(has_moves=False)
        ratios.append(run_mix(has_moves=True) / baseline)
    verdict = "met" if statistics.median(ratios) >= THROUGHPUT_TARGET else "MISSED"
    print(f"throughput with moves: {', '.join(f'{ratio:.0%}' for ratio in ratios)}"
          f" (target {THROUGHPUT_TARGET:.0%} for the median, {verdict})")


def print_warnings(cluster: LocalCluster) -> None:
    for node in cluster.get_nodes("worker") + cluster.get_nodes("controller"):
        for line in cluster.read_log(node["name"]).splitlines():
            if '"level":"warning"' in line or '"level":"error"' in line:
                print(line)


def main() -> None:
    endpoint_scenarios = {"hot-shard": measure_hot_shard, "main-job": measure_main_job}
    scenarios = [*endpoint_scenarios, "slow-target"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=scenarios, default=scenarios)
    parser.add_argument("-d", "--connection", action="append",
                        help="a coordinator of a running cluster; default: start a local cluster")
    parser.add_argument("--targets", nargs="+", help="workers that hot-shard may move to (all)")
    parser.add_argument("--bench-flags", default="", help="further flags of main-job's load")
    for flag, default, description in (
        ("--shard-mb", 0, "size of the moved shard; 0: 4400, or 50 for slow-target"),
        ("--moves", 10, "moves of hot-shard"),
        ("--rate", 8000, "writes per second on the moved shard"),
        ("--transfer-percent", 0, "two-shard transactions among the writes of hot-shard"),
        ("--slow-mib", 3, "MiB per second that the slow target receives"),
        ("--clients", 64, "connections of the load"),
        ("--shards", 2048, "shard count"),
        ("--threads", 2, "event loops per node"),
        ("--buyers", 1000000, "buyers and listings of main-job; a tenth as many sellers"),
        ("--seconds", 20, "duration of each run of main-job"),
        ("--repeats", 3, "pairs of runs of main-job"),
    ):
        parser.add_argument(flag, type=int, default=default, help=f"{description} ({default})")
    arguments = parser.parse_args()
    for scenario in arguments.scenarios:
        print(f"{scenario}, at a load average of {os.getloadavg()[0]:.0f}", flush=True)
        if arguments.connection and scenario in endpoint_scenarios:
            endpoint_scenarios[scenario](arguments.connection, arguments)
            continue
        with tempfile.TemporaryDirectory() as directory:
            cluster = LocalCluster(
                Path(directory), shards=arguments.shards, threads=arguments.threads, cache_mib=1024
            )
            try:
                cluster.start_nodes()
                if scenario in endpoint_scenarios:
                    endpoint_scenarios[scenario](get_endpoints(cluster), arguments)
                else:
                    measure_slow_target(cluster, arguments)
            finally:
                cluster.kill_nodes()
                print_warnings(cluster)
        print(f"load average at the end: {os.getloadavg()[0]:.0f}", flush=True)


if __name__ == "__main__":
    main()

"""Measures recovery times on a local cluster while `tessera bench` runs the marketplace mix."""

import argparse
import itertools
import json
import os
import resource
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any, TypeVar

import psycopg
from psycopg import pq
from psycopg.conninfo import make_conninfo

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster
from harness.ports import reserve_ports
from harness.programs import TESSERA_BINARY, run_tessera
from harness.relay import Relay, TlsRelay

PREPARED_COUNT = 3000
RESTART_TRANSACTION_COUNT = 500
ROW_COUNT = 20000
LOAD_WARMUP_SECONDS = 3
HARD_LIMIT_SECONDS = 30
# The address for which the certificates of a local cluster are valid.
LOCAL_HOST = "127.0.0.1"
Result = TypeVar("Result")


def retry_until_success(action: Callable[[], Result]) -> Result:
    deadline = time.monotonic() + HARD_LIMIT_SECONDS
    while True:
        try:
            return action()
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.005)


def format_id_list(ids: list[int]) -> str:
    return f"({', '.join(map(str, ids))})"


def print_result(description: str, seconds: float, target_seconds: float) -> None:
    verdict = "met" if seconds <= target_seconds else "MISSED"
    print(f"{description}: {seconds:.3f} s (target {target_seconds} s, {verdict})", flush=True)


class OpenTransaction:
    """A transaction that has incremented `keys` in order, and has not sent COMMIT."""

    def __init__(self, endpoint: str, keys: tuple[int, int]):
        self.keys = keys
        self.connection = pq.PGconn.connect(endpoint.encode())
        updates = "".join(f"UPDATE targets SET value = value + 1 WHERE id = {key};" for key in keys)
        result = self.connection.exec_(f"BEGIN; {updates} SELECT txid_current()".encode())
        assert result.status == pq.ExecStatus.TUPLES_OK, self.connection.error_message
        self.id = int(result.get_value(0, 0) or 0)

    def send_commit(self) -> None:
        self.connection.send_query(b"COMMIT")

    def is_acknowledged(self) -> bool:
        result = self.connection.get_result()
        return result is not None and result.command_status == b"COMMIT"

    def close(self) -> None:
        self.connection.finish()


class FaultBenchmark:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace):
        self.cluster = cluster
        self.arguments = arguments
        self.endpoints = [
            make_conninfo(**cluster.get_connection_parameters(index)) for index in (0, 1)
        ]
        self.workers = [node["name"] for node in cluster.get_nodes("worker")]
        self.connection = psycopg.connect(self.endpoints[0], autocommit=True)
        size = arguments.buyers
        run_tessera("bench", "load", "-d", self.endpoints[0], f"--buyers={size}",
                    f"--listings={size}", f"--sellers={size // 10}")
        self.run_query("CREATE TABLE targets (id bigint PRIMARY KEY, value int)")
        self.run_query("SELECT create_distributed_table('targets', 'id')")
        self.run_query(f"INSERT INTO targets SELECT generate_series(1, {ROW_COUNT}), 0")
        self.key_shards = dict(self.run_query(
            "SELECT id, get_shard_id_for_distribution_column('targets', id)"
            f" FROM generate_series(1, {ROW_COUNT}) AS id"
        ))
        self.primaries = self.get_primaries()

    def run_query(self, query: str) -> list[Any]:
        """Retries after a transient error or a lost connection, so `query` must be idempotent."""
        def execute_query() -> list[Any]:
            if self.connection.closed:
                self.connection = psycopg.connect(self.endpoints[0], autocommit=True)
            cursor = self.connection.execute(query)
            return cursor.fetchall() if cursor.description else []

        return retry_until_success(execute_query)

    def get_primaries(self) -> dict[int, str]:
        return dict(self.run_query("SELECT shard_id, primary_worker FROM tessera_shards"))

    def find_keys(self, worker: str) -> list[int]:
        return [key for key, shard in self.key_shards.items() if self.primaries[shard] == worker]

    def reset_cluster(self) -> None:
        self.cluster.start_nodes()
        wait_until(lambda: self.get_primaries() == self.primaries)
        self.run_query("UPDATE targets SET value = 0")

    @contextmanager
    def run_load(self) -> Iterator[None]:
        """Runs the mix around the body, and requires an exact audit afterwards."""
        command = [
            str(TESSERA_BINARY), "bench", "run", "--json", "--progress=1", "--warmup=0",
            f"--duration={self.arguments.load_seconds}", f"--clients={self.arguments.clients}",
            f"--rate={self.arguments.rate}", "-d", self.endpoints[0], "-d", self.endpoints[1],
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as load:
            # The load prints one progress line per second, once its initial checks are done.
            assert load.stderr is not None
            progress_lines = (line for line in load.stderr if b" tps " in line)
            last_line = list(itertools.islice(progress_lines, LOAD_WARMUP_SECONDS))[-1]
            end_time = time.monotonic() + self.arguments.load_seconds - LOAD_WARMUP_SECONDS
            yield
            assert time.monotonic() < end_time, "the load ended early; raise --load-seconds"
            report = json.loads(load.communicate()[0])
        assert report["passed"], {key: report[key] for key in ("errors", "audit", "orders")}
        print(f"  load before the fault: {last_line.decode().strip()}; audit exact", flush=True)

    def open_transactions(
        self, stack: ExitStack, endpoint: str, home_worker: str, other_worker: str, count: int
    ) -> list[OpenTransaction]:
        key_pairs = list(zip(self.find_keys(home_worker), self.find_keys(other_worker)))[:count]
        with ThreadPoolExecutor(8) as executor:
            transactions = list(executor.map(OpenTransaction, [endpoint] * count, key_pairs))
        return [stack.enter_context(closing(transaction)) for transaction in transactions]

    def check_rows(self, transactions: list[OpenTransaction], committed_ids: set[int]) -> None:
        values = dict(self.run_query("SELECT id, value FROM targets"))
        for transaction in transactions:
            row_values = [values[key] for key in transaction.keys]
            expected_values = [int(transaction.id in committed_ids)] * 2
            assert row_values == expected_values, f"{transaction.id} left {row_values}"

    def start_relayed_coordinator(
        self, stack: ExitStack
    ) -> tuple[subprocess.Popen[bytes], str, dict[str, Relay]]:
        """Starts a third coordinator, which reaches the other nodes only through relays.

        The relays to the controllers replace the workers' addresses in the shard map with addresses
        of equal length, so the traffic of all other nodes stays direct.
        """
        nodes = self.cluster.get_nodes("worker") + self.cluster.get_nodes("controller")
        relays: dict[str, Relay] = {}
        for node in nodes:
            addresses = (LOCAL_HOST, node["port"]), (LOCAL_HOST, 0)
            relays[node["name"]] = stack.enter_context(closing(
                Relay(*addresses) if node["role"] == "worker"
                else TlsRelay(*addresses, self.cluster.tls_directory)
            ))

        def rewrite_addresses(data: bytes) -> bytes:
            for worker in self.workers:
                ports = relays[worker].target_address[1], relays[worker].port
                address, relay_address = (f"{LOCAL_HOST}:{port}".encode() for port in ports)
                assert len(address) == len(relay_address), f"the ports {ports} differ in length"
                data = data.replace(address, relay_address)
            return data

        controller_relays = [relay for name, relay in relays.items() if name not in self.workers]
        for relay in controller_relays:
            relay.replies.filter_data = rewrite_addresses
        directory = self.cluster.directory
        cluster_name = json.loads((directory / "cluster.json").read_text())["cluster_name"]
        sql_port, rpc_port, http_port = reserve_ports(3)
        process = stack.enter_context(subprocess.Popen(
            [
                TESSERA_BINARY, "coordinator", "--name=relayed", f"--cluster-name={cluster_name}",
                f"--threads={self.arguments.threads}", f"--password-file={directory / 'password'}",
                f"--data-dir={directory / 'relayed'}", f"--tls-dir={self.cluster.tls_directory}",
                f"--sql-listen=127.0.0.1:{sql_port}", f"--listen=127.0.0.1:{rpc_port}",
                f"--http-listen=127.0.0.1:{http_port}", "--log-level=error", "--controllers",
                ",".join(f"{LOCAL_HOST}:{relay.port}" for relay in controller_relays),
            ],
        ))
        stack.callback(process.kill)
        endpoint = make_conninfo(self.endpoints[0], port=sql_port)
        retry_until_success(lambda: psycopg.connect(endpoint)).close()
        return process, endpoint, relays

    def count_prepared(self, transactions: list[OpenTransaction]) -> int:
        rows = self.run_query("SELECT xact_id FROM tessera_prepared_xacts")
        prepared_ids = {row[0] for row in rows}
        return sum(transaction.id in prepared_ids for transaction in transactions)

    def measure_coordinator_failure(self, signal_number: signal.Signals) -> None:
        """Half of the transactions lose their commit request, and half their second phase."""
        with ExitStack() as stack:
            process, endpoint, relays = self.start_relayed_coordinator(stack)
            undecided_home, decided_home, *participants = self.workers
            undecided, decided = (
                self.open_transactions(stack, endpoint, home, participant, PREPARED_COUNT // 2)
                for home, participant in zip((undecided_home, decided_home), participants)
            )
            transactions = undecided + decided
            key_list = format_id_list([key for entry in transactions for key in entry.keys])
            with self.run_load():
                # Workers settle a decided transaction by themselves 1 s after its prepare, so the
                # undecided ones go first.
                silence_time = time.monotonic()
                for home, group in ((undecided_home, undecided), (decided_home, decided)):
                    relays[home].requests.is_open.clear()
                    for transaction in group:
                        transaction.send_commit()
                wait_until(lambda: self.count_prepared(transactions) == PREPARED_COUNT, 2)
                for participant in participants:
                    relays[participant].requests.is_open.clear()
                relays[decided_home].requests.is_open.set()
                assert all(transaction.is_acknowledged() for transaction in decided)
                prepared_count = self.count_prepared(transactions)
                assert prepared_count == PREPARED_COUNT, f"{prepared_count} are still prepared"

                failure_time = time.monotonic()
                process.send_signal(signal_number)
                if signal_number == signal.SIGKILL:
                    for relay in relays.values():
                        relay.close()
                self.run_query(f"UPDATE targets SET value = value WHERE id IN {key_list}")
                wait_until(lambda: self.count_prepared(transactions) == 0, HARD_LIMIT_SECONDS)
                end_time = time.monotonic()
                description = (
                    f"{signal_number.name} of a coordinator with {prepared_count} prepared"
                    f" ({len(decided)} decided), until all rows are written again"
                )
                if signal_number == signal.SIGKILL:
                    print_result(description, end_time - failure_time, 1)
                else:
                    # The workers' timers start when the first relay holds back its data.
                    print_result(description, end_time - silence_time, 5)
            self.check_rows(transactions, {transaction.id for transaction in decided})

    def measure_worker_failure(self) -> None:
        worker = self.workers[0]
        key_by_shard = {self.key_shards[key]: key for key in self.find_keys(worker)}
        key_list = format_id_list(list(key_by_shard.values()))
        with self.run_load():
            failure_time = time.monotonic()
            self.cluster.kill_nodes(worker)
            self.run_query(f"UPDATE targets SET value = 1 WHERE id IN {key_list}")
            description = f"SIGKILL of a worker, until its {len(key_by_shard)} shards are written"
            print_result(description, time.monotonic() - failure_time, 3)

    def measure_cluster_restart(self) -> None:
        with ExitStack() as stack:
            transactions = self.open_transactions(
                stack, self.endpoints[1], self.workers[0], self.workers[1],
                RESTART_TRANSACTION_COUNT,
            )
            verdict_query = "SELECT " + ", ".join(
                f"txid_status({transaction.id})" for transaction in transactions
            )
            pids = self.cluster.get_pids()
            with self.run_load(), ThreadPoolExecutor(1) as executor:
                # The other transactions are still open at the crash.
                for transaction in transactions[:RESTART_TRANSACTION_COUNT * 4 // 5]:
                    transaction.send_commit()
                transactions[0].is_acknowledged()
                for pid in pids.values():
                    os.kill(pid, signal.SIGKILL)
                wait_until(lambda: not self.cluster.get_pids())
                restart_time = time.monotonic()
                restart = executor.submit(self.cluster.start_nodes)
                self.run_query("SELECT 1")
                reachable_time = time.monotonic()
                while "in progress" in (verdicts := self.run_query(verdict_query)[0]):
                    assert time.monotonic() < reachable_time + HARD_LIMIT_SECONDS
                end_time = time.monotonic()
                restart.result()
                print_result(
                    f"Restart after SIGKILL of all nodes, from the first answered query"
                    f" ({reachable_time - restart_time:.3f} s after the start) until"
                    f" {len(verdicts)} verdicts ({verdicts.count('committed')} committed)",
                    end_time - reachable_time, 5,
                )
            assert set(verdicts) <= {"committed", "aborted"}, set(verdicts)
            self.check_rows(transactions, {
                transaction.id
                for transaction, verdict in zip(transactions, verdicts)
                if verdict == "committed"
            })


def main() -> None:
    scenarios: dict[str, Callable[[FaultBenchmark], None]] = {
        "kill-coordinator": lambda run: run.measure_coordinator_failure(signal.SIGKILL),
        "pause-coordinator": lambda run: run.measure_coordinator_failure(signal.SIGSTOP),
        "kill-worker": FaultBenchmark.measure_worker_failure,
        "restart-cluster": FaultBenchmark.measure_cluster_restart,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=scenarios, default=list(scenarios))
    for flag, default, description in (
        ("--repeats", 3, "runs of each scenario"),
        ("--shards", 2048, "shard count"),
        ("--threads", 2, "event loops per node"),
        ("--buyers", 1000000, "buyers and listings; a tenth as many sellers"),
        ("--clients", 64, "connections of the load"),
        ("--rate", 0, "offered transactions per second; 0: closed loop"),
        ("--load-seconds", 20, "duration of the load around each fault"),
    ):
        parser.add_argument(flag, type=int, default=default, help=f"{description} ({default})")
    arguments = parser.parse_args()
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(
            Path(directory), shards=arguments.shards, threads=arguments.threads, cache_mib=1024
        )
        try:
            cluster.start_nodes()
            benchmark = FaultBenchmark(cluster, arguments)
            for scenario in arguments.scenarios * arguments.repeats:
                benchmark.reset_cluster()
                scenarios[scenario](benchmark)
        finally:
            cluster.kill_nodes()


if __name__ == "__main__":
    main()

"""Moves shards through SQL while other faults occur, and restores the placement afterwards."""

import random
import subprocess
import threading
from concurrent.futures import Future, ThreadPoolExecutor

from harness.concurrency import wait_until
from harness.cluster import Cluster
from harness.namespace_cluster import NamespaceCluster

CLIENT_COUNT = 4
STATEMENT_TIMEOUT_SECONDS = 10
RESTORE_TIMEOUT_SECONDS = 120
PLACEMENT_QUERY = "SELECT primary_worker, replica_workers FROM tessera_shards ORDER BY shard_id"


class ShardMover:
    def __init__(self, cluster: Cluster, seed: int):
        self.random = random.Random(seed)
        self.workers = [node["name"] for node in cluster.get_nodes("worker")]
        self.environments = [
            cluster.get_environment(index) for index in range(len(cluster.get_nodes("coordinator")))
        ]
        self.prefix = cluster.router.command_prefix if isinstance(cluster, NamespaceCluster) else []
        self.executor = ThreadPoolExecutor(2 * CLIENT_COUNT)
        self.clients: list[Future[None]] = []
        self.is_stopping = threading.Event()
        self.initial_placement = self.get_placement()
        self.completed_moves: list[str] = []

    def run_query(self, query: str, coordinator_index: int = 0) -> list[str] | None:
        """Returns the output lines, or None after an error or a timeout."""
        try:
            result = subprocess.run(
                [*self.prefix, "psql", "-XAtc", query], env=self.environments[coordinator_index],
                capture_output=True, text=True, timeout=STATEMENT_TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired:
            return None
        return result.stdout.splitlines() if result.returncode == 0 else None

    def get_placement(self) -> list[tuple[str, list[str]]]:
        """Returns each shard's primary, and its replicas with the preferred primary first."""
        rows = [line.split("|") for line in self.run_query(PLACEMENT_QUERY) or []]
        return [(primary, replicas.strip("{}").split(",")) for primary, replicas in rows]

    def start_moves(self) -> None:
        if not self.clients:
            self.is_stopping.clear()
            self.clients = [
                self.executor.submit(self.run_client, random.Random(self.random.random()))
                for _ in range(CLIENT_COUNT)
            ]

    def run_client(self, generator: random.Random) -> None:
        while not self.is_stopping.wait(generator.uniform(0, 0.1)):
            shard_id = generator.randrange(len(self.initial_placement))
            worker = generator.choice(self.workers)
            [call] = generator.choices(
                [
                    f"tessera_move_shard({shard_id}, '{worker}')", "tessera_cancel_all_moves()",
                    "tessera_rebalance()", f"tessera_drain_worker('{worker}')",
                    "tessera_activate_worker(name) FROM tessera_nodes WHERE is_draining",
                ],
                weights=[20, 1, 1, 1, 3],
            )
            result = self.run_query("SELECT " + call, generator.randrange(len(self.environments)))
            if result is not None and call.startswith("tessera_move_shard"):
                self.completed_moves.append(call)

    def stop_moves(self) -> None:
        self.is_stopping.set()
        for client in self.clients:
            client.result()
        self.clients = []

    def restore_placement(self) -> None:
        """Requires a healed cluster. The checks of other faults rely on the initial placement."""
        if self.clients:
            self.stop_moves()
            wait_until(self.run_restoring_moves, RESTORE_TIMEOUT_SECONDS)

    def run_restoring_moves(self) -> bool:
        """Takes one step for each shard, and returns True if none was needed."""
        self.run_query("SELECT tessera_activate_worker(name) FROM tessera_nodes WHERE is_draining")
        if self.run_query(
            "SELECT 1 FROM tessera_moves WHERE finished_at IS NULL"
        ) != [] or self.run_query("SELECT 1 FROM tessera_nodes WHERE is_draining") != []:
            return False
        placement = self.get_placement()
        queries = []
        for shard_id, (primary, replicas) in enumerate(placement):
            initial_replicas = self.initial_placement[shard_id][1]
            if surplus := set(replicas) - set(initial_replicas):
                # A move to a worker without a replica removes the primary's.
                missing = set(initial_replicas) - set(replicas)
                target = min(missing if primary in surplus else surplus)
            elif replicas[0] != initial_replicas[0]:
                target = initial_replicas[0]
            else:
                continue
            queries.append(f"SELECT tessera_move_shard({shard_id}, '{target}')")
        list(self.executor.map(self.run_query, queries))
        return bool(placement) and not queries

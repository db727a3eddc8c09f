"""Starts the cluster of a benchmark on its cores, and moves its shards."""

import argparse
import os
import random
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo

from faults.runner import run_cluster
from harness.cluster import Cluster
from harness.local_cluster import LocalCluster
from harness.namespace_cluster import NamespaceCluster

MOVES_PER_SECOND = 5
APPLICATION_ROLE = "application"


@dataclass
class Move:
    target: str
    start_time: float
    end_time: float


def parse_cores(text: str) -> set[int]:
    first, last = text.split("-")
    return set(range(int(first), int(last) + 1))


@contextmanager
def use_cores(cores: set[int]) -> Iterator[None]:
    """Restricts the processes that the calling thread starts to `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def get_endpoints(cluster: Cluster) -> list[str]:
    return [
        make_conninfo(sslmode="disable", **cluster.get_connection_parameters(index))
        for index in (0, 1)
    ]


def create_application_role(endpoints: list[str]) -> list[str]:
    """Returns the superuser's `endpoints` for a new role that may read and write all tables.

    The role may also create the procedures of `bench run --mix=procedures`.
    """
    with psycopg.connect(endpoints[0], autocommit=True) as connection:
        connection.execute(f"""
            CREATE ROLE {APPLICATION_ROLE} LOGIN PASSWORD '{APPLICATION_ROLE}';
            GRANT CREATE ON SCHEMA public TO {APPLICATION_ROLE};
            GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public
                TO {APPLICATION_ROLE}""")
    return [make_conninfo(endpoint, user=APPLICATION_ROLE, password=APPLICATION_ROLE)
            for endpoint in endpoints]


def list_workers(endpoint: str) -> list[str]:
    with psycopg.connect(endpoint) as connection:
        return [name for (name,) in connection.execute(
            "SELECT name FROM tessera_nodes WHERE role = 'worker' ORDER BY name")]


def move_to_new_replica(connection: psycopg.Connection[Any], shard_id: int,
                        workers: list[str]) -> Move:
    """Moves the shard to the first of `workers` that has no replica of it."""
    deadline = time.monotonic() + 60
    while True:
        replicas = connection.execute(
            "SELECT replica_workers::text FROM tessera_shards WHERE shard_id = %s", [shard_id]
        ).fetchall()[0][0]
        if target := next((worker for worker in workers if worker not in replicas), None):
            break
        assert time.monotonic() < deadline, f"all of {workers} have a replica of shard {shard_id}"
        time.sleep(0.01)
    start_time = time.time()
    connection.execute("SELECT tessera_move_shard(%s, %s)", [shard_id, target])
    return Move(target, start_time, time.time())


@contextmanager
def move_shards_continuously(endpoint: str) -> Iterator[None]:
    """Moves up to MOVES_PER_SECOND random shards in turn. A move to a killed worker is refused."""
    is_finished = threading.Event()
    workers = list_workers(endpoint)

    def move_shards() -> str:
        move_count = refused_count = 0
        with psycopg.connect(endpoint, autocommit=True) as connection:
            shard_ids = connection.execute("SELECT shard_id FROM tessera_shards").fetchall()
            start_time = time.monotonic()
            while not is_finished.wait(
                start_time + move_count / MOVES_PER_SECOND - time.monotonic()
            ):
                try:
                    move_to_new_replica(connection, random.choice(shard_ids)[0], workers)
                    move_count += 1
                except psycopg.Error:
                    refused_count += 1
                    is_finished.wait(0.1)
        return f"  {move_count} moves, {refused_count} refused"

    with ThreadPoolExecutor(1) as pool:
        mover = pool.submit(move_shards)
        try:
            yield
        finally:
            is_finished.set()
    print(mover.result(), flush=True)


def add_core_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--server-cores", type=parse_cores, default="0-15")
    parser.add_argument("--client-cores", type=parse_cores, default="16-31")


@contextmanager
def run_default_cluster(arguments: argparse.Namespace, uses_namespaces: bool = False, /,
                        **settings: int) -> Iterator[Cluster]:
    """Runs a new cluster on the server cores, and moves this thread to the client cores."""
    os.sched_setaffinity(0, arguments.client_cores)
    flags: dict[str, int | None] = {"shards": None, "threads": None, "cache_mib": None, **settings}
    with tempfile.TemporaryDirectory(prefix="tessera-mix-") as directory:
        cluster: Cluster
        if uses_namespaces:
            # Each of the 4 workers and 2 coordinators would otherwise take all cores.
            flags["threads"] = max(1, len(arguments.server_cores) // 5)
            cluster = NamespaceCluster(Path(directory), seed=0, clock_skew_ms=0, **flags)
        else:
            cluster = LocalCluster(Path(directory), **flags)
        with ExitStack() as cleanup:
            with use_cores(arguments.server_cores):
                cleanup.enter_context(run_cluster(cluster))
            yield cluster

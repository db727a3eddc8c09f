"""Measures how a worker catches up after missing part of a load, and after losing its disk."""

import argparse
import time

from common.cluster_setup import add_core_arguments, run_default_cluster
from harness.local_cluster import LocalCluster
from harness.programs import run_tessera
from maintenance.bulk_costs import Server, prepare_load
from marketplace.large_orders import ORDERS_STATEMENT


def connect_server(cluster: LocalCluster) -> Server:
    return Server(cluster.get_environment(), [*cluster.get_pids().values()], is_postgres=False)


def measure_catch_up(cluster: LocalCluster, worker: str, name: str) -> None:
    """Starts the stopped worker, and prints the cost of all nodes until it has caught up."""
    start_cpu_seconds, start_byte_count = connect_server(cluster).wait_until_idle()
    start_size_mib = cluster.measure_table_files_mib(worker)
    start_time = time.perf_counter()
    cluster.start_node(worker)
    if not cluster.wait_for_catch_up(timeout_seconds=600):
        raise RuntimeError(f"{worker} has not caught up within 600 s")
    seconds = time.perf_counter() - start_time
    cpu_seconds, byte_count = connect_server(cluster).wait_until_idle()
    megabytes = (cluster.measure_table_files_mib(worker) - start_size_mib) * 2**20 / 1e6
    print(f"{name:<11} {seconds:6.1f} s {cpu_seconds - start_cpu_seconds:6.1f} CPU s"
          f" {(byte_count - start_byte_count) / 1e6:6.0f} MB written"
          f" {megabytes / seconds:5.0f} MB/s of table files"
          f" {cluster.read_metric(worker, 'shard_copies_total'):5.0f} copies", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--missed-rows", type=int, default=1_500_000)
    parser.add_argument("--shards", type=int, default=16)
    arguments = parser.parse_args()
    with run_default_cluster(arguments, workers=3, coordinators=1, threads=1,
                             shards=arguments.shards, memory_mib=1024) as cluster:
        assert isinstance(cluster, LocalCluster)
        server = connect_server(cluster)
        commands = prepare_load(server, "insert-select", arguments.rows, cluster.directory)
        server.run_commands(*commands)
        server.wait_until_idle(idle_seconds=5)
        worker = cluster.list_nodes("worker")[-1]
        cluster.kill_nodes(worker)
        row_count = arguments.rows + arguments.missed_rows
        server.run_commands("SELECT count(*) FROM orders",
                            ORDERS_STATEMENT.format(arguments.rows + 1, row_count))
        measure_catch_up(cluster, worker, "missed-load")
        cluster.kill_nodes(worker)
        cluster.wipe_node(worker)
        measure_catch_up(cluster, worker, "empty-disk")
        run_tessera("check", env=cluster.get_environment())


if __name__ == "__main__":
    main()

"""Times lookups with each kind of snapshot, and a write beside a reader and beside a slot."""

import argparse
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from common.cluster_setup import add_core_arguments, run_default_cluster
from common.delayed_links import delay_links
from harness.cluster import Cluster
from harness.local_cluster import LocalCluster
from harness.namespace_cluster import NamespaceCluster

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, code int, label int, note text);
SELECT create_distributed_table('items', 'id');
CREATE UNIQUE INDEX ON items (code);
CREATE INDEX ON items (label);
INSERT INTO items SELECT id, id, id FROM generate_series(1, 10000) AS id
"""
LOOKUP = "SELECT * FROM items WHERE id = :key;"
SNAPSHOT_LOOKUP = f"BEGIN ISOLATION LEVEL REPEATABLE READ;\n{LOOKUP}\nCOMMIT;"
WRITE = "UPDATE items SET note = 'a' WHERE id = :key;"
SCRIPTS = {
    "by key": LOOKUP,
    "READ COMMITTED block": f"BEGIN;\n{LOOKUP}\nCOMMIT;",
    "REPEATABLE READ block": SNAPSHOT_LOOKUP,
    "two keys": "SELECT * FROM items WHERE id IN (:key, :key + 1);",
    "global index": "SELECT * FROM items WHERE code = :key;",
    "all shards": "SELECT * FROM items WHERE label = :key;",
    "write": WRITE,
}


def run_client(cluster: Cluster, *command: str, input_text: str = "") -> str:
    prefix = cluster.router.command_prefix if isinstance(cluster, NamespaceCluster) else []
    return subprocess.check_output([*prefix, *command], input=input_text, text=True,
                                   env=cluster.get_environment())


def count_repeated_reads(cluster: LocalCluster) -> float:
    return float(sum(cluster.read_metric(name, "repeated_reads_total")
                     for name in cluster.list_nodes("coordinator")))


def measure_script(cluster: Cluster, text: str, client_count: int, seconds: int) -> str:
    initial_count = count_repeated_reads(cluster) if isinstance(cluster, LocalCluster) else 0
    output = run_client(
        cluster, "pgbench", "--no-vacuum", "--protocol=prepared", "--file=-", f"--time={seconds}",
        f"--client={client_count}", input_text=f"\\set key random(1, 9999)\n{text}\n")
    (latency,) = re.findall(r"latency average = ([\d.]+)", output)
    if not isinstance(cluster, LocalCluster):
        return f"{latency} ms"
    (transaction_count,) = re.findall(r"actually processed: (\d+)", output)
    repeated_share = (count_repeated_reads(cluster) - initial_count) / int(transaction_count)
    return f"{latency} ms, {repeated_share:.1%} repeated"


def measure_scripts(cluster: Cluster, client_count: int, seconds: int) -> dict[str, str]:
    results = {name: measure_script(cluster, text, client_count, seconds)
               for name, text in SCRIPTS.items()}
    with ThreadPoolExecutor(1) as executor:
        reader = executor.submit(measure_script, cluster, SNAPSHOT_LOOKUP, 1, seconds)
        results["write beside a reader"] = measure_script(cluster, WRITE, client_count, seconds)
        reader.result()
    run_client(cluster, "psql", "-c", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    results["write beside a slot"] = measure_script(cluster, WRITE, client_count, seconds)
    run_client(cluster, "psql", "-c", "SELECT pg_drop_replication_slot('s')")
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--clients", type=int, nargs="*", default=[1, 64])
    parser.add_argument("--round-trip-ms", type=float, default=0, help="added between the nodes")
    arguments = parser.parse_args()
    has_delay = arguments.round_trip_ms > 0
    with run_default_cluster(arguments, has_delay) as cluster, ExitStack() as stack:
        run_client(cluster, "psql", "--set=ON_ERROR_STOP=1", input_text=SCHEMA)
        if isinstance(cluster, NamespaceCluster):
            stack.enter_context(delay_links(cluster, arguments.round_trip_ms / 1000))
        for client_count in arguments.clients * arguments.repeats:
            for name, result in measure_scripts(cluster, client_count, arguments.seconds).items():
                print(f"{client_count} clients, {name}: {result}", flush=True)


if __name__ == "__main__":
    main()

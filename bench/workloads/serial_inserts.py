"""Compares the rate of inserts with a bigserial key and with a given one.

An ordinary role runs the two alternately, as prepared autocommit statements. Each pair of runs has
a new sequence. Without a warmup, its run includes the time in which the ranges grow.
"""

import argparse
import re
import statistics
import subprocess
import tempfile
from contextlib import nullcontext
from pathlib import Path

from common.cluster_setup import APPLICATION_ROLE
from common.delayed_links import delay_links
from faults.runner import run_cluster
from harness.namespace_cluster import NamespaceCluster

SCRIPTS = {
    "given": "\\set id random(1e15, 1e18)\nINSERT INTO events VALUES (:id, 1)",
    "serial": "INSERT INTO events (amount) VALUES (1)",
}
TABLE = f"""
    DROP TABLE IF EXISTS events;
    CREATE TABLE events (id bigserial PRIMARY KEY, amount int);
    SELECT create_distributed_table('events', 'id');
    GRANT ALL ON events, events_id_seq TO {APPLICATION_ROLE}"""


def run_client(cluster: NamespaceCluster, *command: str, script: str = "", **variables: str) -> str:
    return subprocess.run([*cluster.router.command_prefix, *command], check=True, input=script,
                          env=cluster.get_environment() | variables, stdout=subprocess.PIPE,
                          text=True).stdout


def measure_rate(cluster: NamespaceCluster, script: str, client_count: int, seconds: int) -> float:
    output = run_client(
        cluster, "pgbench", "--no-vacuum", "--protocol=prepared", "--file=-",
        f"--client={client_count}", f"--jobs={(client_count + 3) // 4}", f"--time={seconds}",
        script=script, PGUSER=APPLICATION_ROLE, PGPASSWORD=APPLICATION_ROLE)
    return float(re.findall(r"tps = ([\d.]+)", output)[0])


def compare_rates(cluster: NamespaceCluster, arguments: argparse.Namespace) -> None:
    ratios = []
    for index in range(arguments.repeats):
        run_client(cluster, "psql", "-c", "SET client_min_messages = warning", "-c", TABLE)
        rates = {}
        for name in sorted(SCRIPTS, reverse=index % 2 == 1):
            if arguments.warmup_seconds:
                measure_rate(cluster, SCRIPTS[name], arguments.clients, arguments.warmup_seconds)
            rates[name] = measure_rate(cluster, SCRIPTS[name], arguments.clients, arguments.seconds)
        ratios.append(rates["serial"] / rates["given"])
        print(f"given {rates['given']:.0f}/s, serial {rates['serial']:.0f}/s: {ratios[-1]:.2f}",
              flush=True)
    print(f"median ratio {statistics.median(ratios):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=64)
    parser.add_argument("--round-trip-ms", type=float, default=0, help="added between the nodes")
    parser.add_argument("--seconds", type=int, default=10, help="of each run")
    parser.add_argument("--warmup-seconds", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=4)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tessera-serial-") as directory:
        cluster = NamespaceCluster(Path(directory), seed=0, clock_skew_ms=0, workers=3,
                                   coordinators=1, shards=16, threads=2)
        with run_cluster(cluster):
            run_client(cluster, "psql", "-c",
                       f"CREATE ROLE {APPLICATION_ROLE} LOGIN PASSWORD '{APPLICATION_ROLE}'")
            delay_seconds = arguments.round_trip_ms / 1000
            with delay_links(cluster, delay_seconds) if delay_seconds else nullcontext():
                compare_rates(cluster, arguments)


if __name__ == "__main__":
    main()

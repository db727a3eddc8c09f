"""Runs the uniform mix alone, with an unread slot, and with pg_recvlogical on that slot."""

import argparse
import random
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from common.cluster_setup import add_core_arguments, run_default_cluster
from harness.local_cluster import LocalCluster
from harness.postgres_server import POSTGRES_BINARY_DIRECTORY
from harness.programs import run_tessera
from marketplace.mix_cpu import measure_run

CLIENT = [str(POSTGRES_BINARY_DIRECTORY / "pg_recvlogical"), "--dbname=tessera", "--slot=feed"]
STREAM_FLAGS = ["--start", "--no-loop", "--file=-", "--status-interval=1", "--fsync-interval=1",
                "--option=proto_version=1", "--option=publication_names=feed"]
PROBE_TEXT = "change feed probe"
PROBE_FILTER = ["grep", "--text", "--only-matching", "--line-buffered", PROBE_TEXT]
# The client confirms once per second, and so does the slot save its position.
CURRENT_SLOT_LAG_SECONDS = 2.5


def measure_feed(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    environment, flags = cluster.get_environment(), arguments.flags.split()
    connection = cluster.open_connection()

    def fetch_lag_seconds() -> float:
        query = "SELECT extract(epoch FROM now() - confirmed_flush_time) FROM pg_replication_slots"
        time.sleep(0.1)
        return float(connection.execute(query).fetchall()[0][0])

    print(f"alone: {measure_run(cluster, arguments, flags)}", flush=True)
    subprocess.run([*CLIENT, "--create-slot", "--plugin=pgoutput"], env=environment, check=True)
    print(f"unread slot: {measure_run(cluster, arguments, flags)}", flush=True)
    backlog_seconds, start_time = fetch_lag_seconds(), time.monotonic()
    command = [*CLIENT, *STREAM_FLAGS]
    with (
        subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as client,
        subprocess.Popen(PROBE_FILTER, stdin=client.stdout, stdout=subprocess.PIPE) as probes,
        ThreadPoolExecutor(1) as pool,
    ):
        while fetch_lag_seconds() > CURRENT_SLOT_LAG_SECONDS:
            assert client.poll() is None, "pg_recvlogical has exited"
        print(f"backlog of {backlog_seconds:.1f} s sent in {time.monotonic() - start_time:.1f} s")
        run, lags_ms = pool.submit(measure_run, cluster, arguments, flags), []
        while not run.done():
            time.sleep(random.uniform(0, 0.1))
            connection.execute("INSERT INTO probes VALUES (%s)", [PROBE_TEXT])
            commit_time = time.monotonic()
            assert probes.stdout and probes.stdout.readline(), "pg_recvlogical has exited"
            lags_ms.append(1000 * (time.monotonic() - commit_time))
        client.terminate()
    print(f"streaming: {run.result()}; lag of {len(lags_ms)} probes:"
          f" p50 {statistics.median(lags_ms):.0f}, max {max(lags_ms):.0f} ms", flush=True)
    cluster.open_connection(replication="database").execute("DROP_REPLICATION_SLOT feed WAIT")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--buyers", type=int, default=1000000)
    parser.add_argument("--flags", default=" -c 512 -j 6 --uniform", help="of `bench run`")
    parser.set_defaults(interval=0, one_address=False)
    arguments = parser.parse_args()
    with run_default_cluster(arguments) as cluster:
        assert isinstance(cluster, LocalCluster)
        run_tessera("bench", "load", "--buyers", arguments.buyers, env=cluster.get_environment())
        cluster.open_connection().execute(
            "CREATE TABLE probes (note text); CREATE PUBLICATION feed FOR ALL TABLES")
        for _ in range(arguments.repeats):
            measure_feed(cluster, arguments)


if __name__ == "__main__":
    main()

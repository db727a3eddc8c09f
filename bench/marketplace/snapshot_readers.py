"""Runs the uniform mix alone, and beside one session that takes snapshots in a loop."""

import argparse
import re
import subprocess
import tempfile

from common.cluster_setup import add_core_arguments, run_default_cluster
from harness.local_cluster import LocalCluster
from harness.programs import run_tessera
from marketplace.mix_cpu import WARMUP_SECONDS, measure_run

READER_SCRIPTS = {
    "repeatable-read": "BEGIN ISOLATION LEVEL REPEATABLE READ;\n"
    "SELECT * FROM inventory WHERE listing_id = 1;\nCOMMIT;\n",
    "in-list": "SELECT * FROM inventory WHERE listing_id IN (1, 2, 3, 4, 5, 6, 7, 8);\n",
}


def measure_with_reader(cluster: LocalCluster, arguments: argparse.Namespace, reader: str) -> str:
    with tempfile.NamedTemporaryFile("w", buffering=1) as script:
        script.write(READER_SCRIPTS[reader])
        command = ["pgbench", "--no-vacuum", "--protocol=prepared", f"--file={script.name}",
                   f"--time={arguments.seconds + WARMUP_SECONDS + 1}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True,
                              env=cluster.get_environment()) as pgbench:
            result = measure_run(cluster, arguments, arguments.flags.split())
            (reader_rate,) = re.findall(r"tps = (\d+)", pgbench.communicate()[0])
    return f"{result}, reader {reader_rate} tps"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--buyers", type=int, default=1000000)
    parser.add_argument("--readers", nargs="*", choices=READER_SCRIPTS, default=READER_SCRIPTS)
    parser.add_argument("--flags", default=" -c 512 -j 6 --uniform", help="of `bench run`")
    parser.set_defaults(interval=0, one_address=False)
    arguments = parser.parse_args()
    with run_default_cluster(arguments) as cluster:
        assert isinstance(cluster, LocalCluster)
        run_tessera("bench", "load", "--buyers", arguments.buyers, env=cluster.get_environment())
        for _ in range(arguments.repeats):
            print(f"alone: {measure_run(cluster, arguments, arguments.flags.split())}", flush=True)
            for reader in arguments.readers:
                print(f"{reader}: {measure_with_reader(cluster, arguments, reader)}", flush=True)


if __name__ == "__main__":
    main()

"""Runs the uniform mix alone, as an ordinary role, beside a snapshot reader, and with a slot."""

import argparse
import re
import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from common.cluster_setup import (
    add_core_arguments, create_application_role, get_endpoints, run_default_cluster,
)
from harness.programs import run_program, run_tessera
from marketplace.change_feed import CLIENT
from marketplace.main_job import WARMUP_SECONDS
from marketplace.mix_targets import PEAK_FLAGS, run_mix
from marketplace.snapshot_readers import READER_SCRIPTS

# "alone" is repeated because the rate drifts.
RUNS = ["alone", "role", "reader", "alone", "slot", "role+reader+slot", "alone"]


@contextmanager
def run_reader(environment: dict[str, str]) -> Iterator[None]:
    with tempfile.NamedTemporaryFile("w", buffering=1) as script:
        script.write(READER_SCRIPTS["repeatable-read"])
        command = ["pgbench", "--no-vacuum", "--protocol=prepared", f"--file={script.name}",
                   "--time=86400", "--progress=1"]
        with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL,
                              stderr=subprocess.PIPE, text=True) as pgbench:
            try:
                yield
            finally:
                pgbench.terminate()
            rates = re.findall(r"([\d.]+) tps", pgbench.communicate()[1])
    print(f"  reader: {statistics.median(map(float, rates)):.0f} tps", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Latencies are in ms.")
    add_core_arguments(parser)
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--buyers", type=int, default=200000)
    arguments = parser.parse_args()
    with run_default_cluster(arguments) as cluster:
        endpoints, environment = get_endpoints(cluster), cluster.get_environment()
        run_tessera("bench", "load", "-d", endpoints[0], f"--buyers={arguments.buyers}")
        role_endpoints = create_application_role(endpoints)
        run_mix(endpoints, "warm-up", PEAK_FLAGS, WARMUP_SECONDS)
        for name in RUNS:
            with ExitStack() as cleanup:
                if "slot" in name:
                    run_program(*CLIENT, "--create-slot", "--plugin=pgoutput",
                                environment=environment)
                    cleanup.callback(run_program, *CLIENT, "--drop-slot", environment=environment)
                if "reader" in name:
                    cleanup.enter_context(run_reader(environment))
                run_mix(role_endpoints if "role" in name else endpoints, name, PEAK_FLAGS,
                        arguments.seconds)


if __name__ == "__main__":
    main()

"""Measures a backup, the cost of an archive for the mix, and restores after a total loss.

Arguments that this script does not know are flags of `tessera cluster start`, as --name=number.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path

from harness.local_cluster import LocalCluster
from maintenance.operations import parse_settings


@contextmanager
def run_cluster(directory: Path, settings: dict[str, int]) -> Iterator[LocalCluster]:
    cluster = LocalCluster(directory, **settings)
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.kill_nodes()


def time_tool(cluster: LocalCluster, *arguments: object) -> str:
    """Prints the duration and the output, and returns the output's last line."""
    start_time = time.monotonic()
    lines = cluster.run_tool(*arguments).stdout.splitlines()
    last_lines = {line.split()[0]: line for line in lines}
    print(f"{arguments[0]}: {time.monotonic() - start_time:.2f} s;", "; ".join(last_lines.values()))
    return str(lines[-1])


def measure_cpu_seconds(cluster: LocalCluster) -> float:
    names = cluster.list_nodes("worker") + cluster.list_nodes("coordinator")
    return float(sum(cluster.read_metric(name, "process_cpu_seconds_total") for name in names))


def run_mix(cluster: LocalCluster, label: str, seconds: int) -> None:
    start_seconds = measure_cpu_seconds(cluster)
    output = cluster.run_tool("bench", "run", "--uniform", "--threads=1", "--clients=64", "--json",
                              "--progress=0", "--warmup=0", f"--duration={seconds}").stdout
    rate = json.loads(output[output.index("{"):])["total"]["tps"]
    cost = (measure_cpu_seconds(cluster) - start_seconds) / (rate * seconds) * 1e6
    print(f"mix {label}: {rate:.0f} tps, {cost:.0f} us of CPU per transaction")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--buyers", type=int, default=200_000)
    parser.add_argument("--seconds", type=int, default=8, help="of each run of the mix")
    arguments, flags = parser.parse_known_args()
    settings = parse_settings(flags)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with run_cluster(directory / "source", settings) as source:
            source.run_tool("bench", "load", f"--buyers={arguments.buyers}")
            time_tool(source, "backup", directory / "backup")
            for index in range(3):
                run_mix(source, "alone", arguments.seconds)
                source.run_tool("archive", "start", directory / f"archive-{index}")
                run_mix(source, "with an archive", arguments.seconds)
                if index < 2:
                    source.run_tool("archive", "stop")
            with source.start_tool("bench", "run", "--progress=0", "--threads=1") as load:
                time.sleep(arguments.seconds / 2)
                loss_time = time.time()
                source.kill_nodes()
                load.kill()
        for location in ("backup", "archive-2"):
            with run_cluster(directory / f"restored-{location}", settings) as target:
                last_line = time_tool(target, "restore", directory / location)
        restored_time = datetime.fromisoformat(last_line.split(" to ")[1] + ":00").timestamp()
        print(f"lost commits: {loss_time - restored_time:.1f} s")


if __name__ == "__main__":
    main()

"""Appends one JSON line per second with this machine's counters, for fleet/time_table."""

import argparse
import gzip
import json
import random
import re
import socket
import threading
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100
SECTOR_BYTES = 512
KERNEL_THREAD_FLAG = 0x200000
PROBES_PER_SECOND = 10


def read_cpu_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {name: int(value) / TICKS_PER_SECOND for name, value in zip(CPU_FIELDS, ticks)}


def read_disk_counters(device: str) -> dict[str, float]:
    fields = [int(value) for value in Path(f"/sys/block/{device}/stat").read_text().split()]
    return {"read_bytes": fields[2] * SECTOR_BYTES, "written_bytes": fields[6] * SECTOR_BYTES,
            "busy_seconds": fields[9] / 1000}


def read_network_counters(interface: str) -> dict[str, float]:
    directory = Path(f"/sys/class/net/{interface}/statistics")
    return {name: int((directory / name).read_text()) for name in ("tx_bytes", "tx_packets")}


def read_thread_seconds() -> dict[str, float]:
    """Returns the user, system and run queue time by "PID/PROGRAM/THREAD/KIND"."""
    seconds: dict[str, float] = defaultdict(float)
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # A process or thread can exit at any time.
            arguments = (process / "cmdline").read_text().split("\0")
            program = Path(arguments[0]).name
            if program == "tessera":
                program = arguments[1]
            for thread in (process / "task").iterdir():
                name, _, remainder = (thread / "stat").read_text().partition("(")[2].rpartition(")")
                fields = remainder.split()
                if int(fields[6]) & KERNEL_THREAD_FLAG or int(fields[11]) + int(fields[12]) < 10:
                    continue
                prefix = f"{process.name}/{program}/{re.sub(r'-?[0-9]+$', '', name)}"
                seconds[f"{prefix}/user"] += int(fields[11]) / TICKS_PER_SECOND
                seconds[f"{prefix}/system"] += int(fields[12]) / TICKS_PER_SECOND
                queued_nanoseconds = int((thread / "schedstat").read_text().split()[1])
                seconds[f"{prefix}/queued"] += queued_nanoseconds / 1e9
    return {name: round(value, 2) for name, value in seconds.items()}


def read_metrics(url: str) -> dict[str, float]:
    """Sums each metric over its threads, and returns none while the node is down."""
    metrics: dict[str, float] = defaultdict(float)
    with suppress(OSError), urllib.request.urlopen(url, timeout=0.5) as response:
        for line in response.read().decode().splitlines():
            if not line.startswith("#") and "_bucket" not in line:
                name, value = line.rsplit(" ", 1)
                metrics[re.sub(r'^tessera_|\{thread="\d+"\}', "", name)] += float(value)
    return {name: round(value, 3) for name, value in metrics.items()}


def measure_round_trips(peers: list[str], round_trips_ms: list[float]) -> None:
    """Times TCP handshakes, which the peer's kernel answers without the node's event loops."""
    while True:
        host, port = random.choice(peers).rsplit(":", 1)
        start_time = time.monotonic()
        with suppress(OSError), socket.create_connection((host, int(port)), timeout=1):
            round_trips_ms.append(round((time.monotonic() - start_time) * 1000, 2))
        time.sleep(1 / PROBES_PER_SECOND)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="such as samples.jsonl.gz")
    parser.add_argument("--role", required=True, choices=("controller", "coordinator", "worker"))
    parser.add_argument("--metrics-url", required=True)
    parser.add_argument("--disk", required=True, help="the data's block device, such as sda")
    parser.add_argument("--interface", required=True, help="the interface to the other machines")
    parser.add_argument("--peers", nargs="*", default=[], metavar="HOST:HTTP_PORT",
                        help="the nodes to which round trips are measured")
    arguments = parser.parse_args()
    round_trips_ms: list[float] = []
    if arguments.peers:
        threading.Thread(target=measure_round_trips, args=(arguments.peers, round_trips_ms),
                         daemon=True).start()
    while True:
        sample: dict[str, Any] = {
            "time": round(time.time(), 3), "role": arguments.role, "cpu": read_cpu_seconds(),
            "disk": read_disk_counters(arguments.disk),
            "network": read_network_counters(arguments.interface),
            "threads": read_thread_seconds(), "metrics": read_metrics(arguments.metrics_url),
            "round_trips_ms": [round_trips_ms.pop() for _ in range(len(round_trips_ms))]}
        # Each sample is a complete gzip member, so the file is readable after a kill.
        with gzip.open(arguments.output, "at") as output:
            print(json.dumps(sample, separators=(",", ":")), file=output)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()

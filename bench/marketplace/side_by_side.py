"""Runs the marketplace mix on running servers in turn, and prints the first one's ratios.

Start each server on the same cores, and load it with `tessera bench load`.
"""

import argparse
import os
import statistics
from dataclasses import dataclass

from common.cluster_setup import parse_cores
from marketplace.mix_targets import run_mix

KEY_FLAGS = {"uniform": "--uniform", "skewed": ""}


@dataclass
class Server:
    name: str
    client_counts: dict[str, int]
    endpoints: list[str]


def parse_server(fields: list[str]) -> Server:
    name, uniform_count, skewed_count, *endpoints = fields
    return Server(name, {"uniform": int(uniform_count), "skewed": int(skewed_count)}, endpoints)


def measure_rate(server: Server, keys: str, seconds: int) -> float:
    flags = f"{KEY_FLAGS[keys]} -c {server.client_counts[keys]}"
    return float(run_mix(server.endpoints, f"{server.name} {keys}", flags, seconds)["total"]["tps"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Latencies are in ms.")
    parser.add_argument("--server", action="append", nargs="+", required=True, metavar="FIELD",
                        help="NAME UNIFORM_CLIENTS SKEWED_CLIENTS CONNECTION_STRING...")
    parser.add_argument("--keys", nargs="+", choices=KEY_FLAGS, default=list(KEY_FLAGS))
    parser.add_argument("--client-cores", type=parse_cores, default="16-31")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=20)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, arguments.client_cores)
    servers = [parse_server(fields) for fields in arguments.server]
    print("Warm-up")
    for server in servers:
        measure_rate(server, "uniform", seconds=5)
    for keys in arguments.keys:
        print(f"Rounds with {keys} keys")
        rounds = [[measure_rate(server, keys, arguments.seconds) for server in servers]
                  for _ in range(arguments.rounds)]
        for index, peer in enumerate(servers[1:], start=1):
            ratios = [rates[0] / rates[index] for rates in rounds]
            print(f"{servers[0].name} / {peer.name}: median {statistics.median(ratios):.2f} of",
                  *(f"{ratio:.2f}" for ratio in ratios))


if __name__ == "__main__":
    main()

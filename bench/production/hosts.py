"""The nodes of the cluster, from a hosts file or on loopback addresses."""

import ipaddress
import os
import random
from dataclasses import dataclass
from pathlib import Path

ROLES = ("etcd", "controller", "coordinator", "worker")
ZONES = ("a", "b", "c")


@dataclass(frozen=True)
class Host:
    """One node, and the machine that runs it."""

    role: str
    address: str
    zone: str

    def get_name(self) -> str:
        return f"{self.role}-{self.address}"


def create_loopback_hosts(host_counts: dict[str, int]) -> list[Host]:
    """Returns `host_counts[role]` hosts for each role, in a random network of this machine."""
    network = f"127.{random.SystemRandom().randint(1, 250)}.{os.getpid() % 250}"
    addresses = (f"{network}.{index}" for index in range(1, 255))
    return [Host(role, next(addresses), ZONES[index % len(ZONES)])
            for role, host_count in host_counts.items() for index in range(host_count)]


def read_hosts(path: Path) -> list[Host]:
    """Parses lines of the form `ROLE ADDRESS ZONE`. Raises ValueError for any other line."""
    hosts: list[Host] = []
    for line_number, line in enumerate(path.read_text("utf-8-sig").lower().splitlines(), 1):
        match line.partition("#")[0].split():
            case []:
                continue
            case [role, address, zone] if role in ROLES and zone in ZONES:
                host = Host(role, str(ipaddress.IPv4Address(address)), zone)
            case _:
                raise ValueError(f"{path}:{line_number}: expected one of {ROLES}, an IPv4 address"
                                 f" and one of {ZONES}; got {line!r}")
        if any(other.address == address and (other.role == role or other.zone != zone)
               for other in hosts):
            raise ValueError(f"{path}:{line_number}: {address} already has a node of this role,"
                             " or another zone")
        hosts.append(host)
    return hosts


def split_spare_hosts(hosts: list[Host], spare_count: int) -> tuple[list[Host], list[Host]]:
    """Returns the initial hosts, and the last `spare_count` workers.

    Raises ValueError if the initial hosts cannot survive the loss of the first zone.
    """
    spare_hosts = [host for host in hosts if host.role == "worker"][-spare_count:]
    initial_hosts = [host for host in hosts if host not in spare_hosts]
    zones = {role: [host.zone for host in initial_hosts if host.role == role] for role in ROLES}
    if set(zones["worker"]) != set(ZONES) or sorted(zones["etcd"]) != list(ZONES):
        raise ValueError("each zone needs one etcd member, and a worker other than the last"
                         f" {spare_count}, which --new-workers reserves")
    if any(len(set(zones[role])) < 2 for role in ("controller", "coordinator")):
        raise ValueError("the controllers and the coordinators each need at least two zones")
    return initial_hosts, spare_hosts

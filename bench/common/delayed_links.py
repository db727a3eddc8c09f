"""Delays the packets between the nodes of a NamespaceCluster, also on a kernel without netem."""

import collections
import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from harness.namespace_cluster import DROP_RULE_PRIORITY, NamespaceCluster

DEVICE_NAME = "delay0"
ROUTING_TABLE = 100
# From linux/if_tun.h. The flags are IFF_TUN and IFF_NO_PI.
TUNSETIFF, TUN_FLAGS = 0x400454CA, 0x1001
MAX_PACKET_SIZE = 65535
MAX_READ_COUNT = 64


def forward_packets(delay_seconds: float) -> None:
    """Creates the device, and writes each of its packets back after `delay_seconds`."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), TUN_FLAGS))
    print("ready", flush=True)
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(0.0, packets[0][0] - time.monotonic()) if packets else None
        select.select([descriptor], [], [], timeout)
        with suppress(BlockingIOError):
            for _ in range(MAX_READ_COUNT):
                packet = os.read(descriptor, MAX_PACKET_SIZE)
                packets.append((time.monotonic() + delay_seconds, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


@contextmanager
def delay_links(cluster: NamespaceCluster, round_trip_seconds: float) -> Iterator[None]:
    """Adds `round_trip_seconds` to each round trip between nodes. Clients get no delay."""
    program = f"from {__name__} import forward_packets; forward_packets({round_trip_seconds / 2})"
    command = [*cluster.router.command_prefix, sys.executable, "-c", program]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as forwarder:
        try:
            if forwarder.stdout is None or forwarder.stdout.readline() != "ready\n":
                raise RuntimeError(f"could not create the device {DEVICE_NAME} with /dev/net/tun")
            commands = [f"link set {DEVICE_NAME} up mtu {MAX_PACKET_SIZE} txqueuelen 10000",
                        f"route add default dev {DEVICE_NAME} table {ROUTING_TABLE}"]
            for index, namespace in enumerate(cluster.namespaces.values()):
                namespace.run_ip_commands([f"link set eth0 mtu {MAX_PACKET_SIZE}"])
                commands += [
                    f"link set veth{index} mtu {MAX_PACKET_SIZE}",
                    f"rule add priority {DROP_RULE_PRIORITY + 1} iif veth{index}"
                    f" table {ROUTING_TABLE}",
                ]
            cluster.router.run_ip_commands(commands)
            yield
        finally:
            forwarder.terminate()

"""A small version of the benchmark production/day, without limits on latency."""

import os
import subprocess

import pytest

from harness.programs import REPOSITORY_ROOT
from harness.promises import check_promise

FLAGS = """
    --rate=100 --seconds=2 --clients=8 --client-threads=1 --report-interval=2 --buyers=1000
    --listings=1000 --sellers=100 --workers=3 --new-workers=1 --coordinators=2 --shards=16
    --threads=1 --memory-mib=512"""
# Takes the arguments of ssh, and runs the command here with a new environment and directory.
REMOTE_SHELL = """sh -c 'cd / && exec env -i PATH="$PATH" sh -c "$1"'"""
# The addresses are the last byte of a loopback address. The last worker is the new one.
NODES = """
    etcd 1 a, etcd 2 b, etcd 3 c, controller 1 a, controller 2 b, coordinator 1 a, coordinator 3 c,
    worker 4 a, worker 5 b, worker 6 c, worker 7 a"""


def write_host_flags(directory, nodes):
    """Writes a hosts file, and returns the flags that select it."""
    # The benchmark's own loopback networks end with 127.250.
    network = f"127.251.{os.getpid() % 250}"
    (directory / "hosts").write_text("".join(
        f"{role} {network}.{index} {zone}\n"
        for role, index, zone in map(str.split, nodes.split(","))))
    return [f"--hosts={directory}/hosts", f"--remote-shell={REMOTE_SHELL}",
            f"--archive={directory}/archive"]


def run_benchmark(*flags):
    command = [REPOSITORY_ROOT / "bench/run", "production/day", *FLAGS.split(), *flags]
    # After SIGINT, the benchmark stops its nodes. The timeout of subprocess.run would leak them.
    return subprocess.run(
        ["timeout", "--foreground", "--signal=INT", "600", *command], capture_output=True, text=True
    )


@pytest.mark.slow
@pytest.mark.parametrize("uses_hosts_file", [False, True])
def test_production_day(tmp_path, uses_hosts_file):
    """The audits, the acknowledged orders, the feed's copy and the restored archive are exact."""
    result = run_benchmark(*(write_host_flags(tmp_path, NODES) if uses_hosts_file else []))
    check_promise(
        result.returncode == 0,
        f"expected exit status 0; got {result.returncode}:\n{result.stdout}{result.stderr}",
    )


@pytest.mark.parametrize("valid_node, invalid_node, message", [
    ("worker 4 a", "worker 4 d", "hosts:8: expected one of"),
    ("worker 4 a", "worker 2 a", "already has a node of this role, or another zone"),
    ("worker 6 c", "worker 6 b", "each zone needs"),
    ("coordinator 3 c", "coordinator 8 a", "at least two zones"),
])
def test_invalid_hosts_file(tmp_path, valid_node, invalid_node, message):
    result = run_benchmark(*write_host_flags(tmp_path, NODES.replace(valid_node, invalid_node)))
    assert result.returncode == 1 and message in result.stderr, result.stderr

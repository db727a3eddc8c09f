"""A small version of the benchmark production/day, without limits on latency."""

import subprocess

import pytest

from harness.programs import REPOSITORY_ROOT
from harness.promises import check_promise

FLAGS = """
    --rate=100 --seconds=2 --clients=8 --client-threads=1 --report-interval=2 --buyers=1000
    --listings=1000 --sellers=100 --workers=3 --new-workers=1 --coordinators=2 --shards=16
    --threads=1 --memory-mib=512"""


@pytest.mark.slow
def test_production_day():
    """The audits, the acknowledged orders and the feed's copy are exact through all phases."""
    command = [REPOSITORY_ROOT / "bench/run", "production/day", *FLAGS.split()]
    # After SIGINT, the benchmark stops its nodes. The timeout of subprocess.run would leak them.
    result = subprocess.run(
        ["timeout", "--foreground", "--signal=INT", "600", *command], capture_output=True, text=True
    )
    check_promise(
        result.returncode == 0,
        f"expected exit status 0; got {result.returncode}:\n{result.stdout}{result.stderr}",
    )

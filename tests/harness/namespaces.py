"""Runs a test in a child process with its own network, mount and PID namespaces."""

import os
import subprocess
import sys

IS_IN_NAMESPACE = "TESSERA_TEST_IN_NAMESPACE" in os.environ
# The new network and PID namespaces confine all routes and processes to one test.
UNSHARE_COMMAND = "unshare --user --map-root-user --net --pid --fork --kill-child --mount-proc"


def run_in_namespaces(item, temporary_directory, *pytest_flags):
    """Runs the test `item` in a child pytest process, and returns the CompletedProcess."""
    command = [
        *UNSHARE_COMMAND.split(), sys.executable, "-m", "pytest", "-q", "--tb=short", "-rN",
        "-p", "no:cacheprovider", *pytest_flags, f"{item.path}::{item.name}",
    ]
    environment = {
        **os.environ,
        "PATH": f"{os.environ['PATH']}:/usr/sbin",
        "TESSERA_TEST_IN_NAMESPACE": "1",
        "TMPDIR": str(temporary_directory),
    }
    return subprocess.run(command, env=environment, capture_output=True, text=True)

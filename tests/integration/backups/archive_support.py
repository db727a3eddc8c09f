"""What the tests of archives share."""

import json
import secrets

from harness.concurrency import wait_until
from harness.programs import run_tessera

SMALL_CLUSTER = {"workers": 3, "threads": 1, "coordinators": 1}


def get_archive_status(cluster):
    return json.loads(
        run_tessera("archive", "status", "--json", env=cluster.get_tool_environment()).stdout)


def fetch_time(cluster):
    """The result has the format of the times in the archive's status, and sorts like them."""
    return cluster.run_script("SET TimeZone = UTC; SELECT to_json(now()) #>> '{}'")


def wait_for_archive(cluster):
    """Returns the current time, once the archive can be restored to it."""
    time = fetch_time(cluster)
    wait_until(lambda: (get_archive_status(cluster)["last_restorable_time"] or "") > time)
    return time


def find_archive_owner(cluster):
    """Returns the coordinator that has taken over the archive last."""
    message = "this coordinator writes the archive"
    return max((line, name) for name in cluster.list_nodes("coordinator")
               for line in cluster.read_log(name).splitlines() if message in line)[1]


def get_refusal(*arguments, **options):
    """Returns the error of `restore --verify-only`."""
    result = run_tessera("restore", "--verify-only", *arguments, check=False, **options)
    assert result.returncode == 1, result.stderr
    return result.stderr


def write_key_file(path):
    """Returns the flag for a new random key."""
    path.write_text(secrets.token_hex(32) + "\n")
    path.chmod(0o600)
    return f"--key-file={path}"

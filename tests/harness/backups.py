"""Controls the timing of backups and restores, and writes the text backups of earlier releases."""

import ctypes
import json
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.concurrency import poll_until, wait_until
from harness.local_cluster import LocalCluster
from harness.programs import COMMAND_TIMEOUT_SECONDS

LAST_TEXT_FORMAT_VERSION = 6
SLOT_OWNER_QUERY = (
    "SELECT state FROM pg_stat_activity JOIN pg_replication_slots ON pid = active_pid")


@contextmanager
def suspend_backup(cluster: LocalCluster, *arguments: object) -> Iterator[list[str]]:
    """Stops a backup once it has its snapshot, and afterwards requires that it succeeds.

    The result then has the lines of its standard error.
    """
    lines: list[str] = []
    with cluster.open_connection() as monitor, cluster.start_tool(
            "backup", *arguments, stderr=subprocess.PIPE, text=True) as backup:

        def wait_for_states(*states: str) -> None:
            assert poll_until(
                lambda: backup.poll() is not None or any(
                    row[0] in states for row in monitor.execute(SLOT_OWNER_QUERY)), 60, 0.001)

        try:
            wait_for_states("active", "idle")
            backup.send_signal(signal.SIGSTOP)
            wait_for_states("idle")
            yield lines
        finally:
            backup.send_signal(signal.SIGCONT)
        lines += backup.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1].splitlines()
    assert backup.returncode == 0, lines


def wait_for_restore_step(target: LocalCluster, restore: subprocess.Popen[Any]) -> None:
    """Returns when `restore` has a transaction open, or has exited."""
    query = ("SELECT FROM pg_stat_activity WHERE xact_start < query_start"
             " AND query LIKE 'SELECT tessera_backup_request%'")
    with target.open_connection() as monitor:
        assert poll_until(
            lambda: restore.poll() is not None or monitor.execute(query).fetchall(), 100, 0.002)


@contextmanager
def run_follower(standby: LocalCluster, *arguments: object) -> Iterator[subprocess.Popen[Any]]:
    """Runs `restore --follow`, and enters once the standby has its base backup."""
    with standby.start_tool("restore", "--follow", *arguments) as follower:
        try:
            wait_until(lambda: follower.poll() is not None
                       or standby.run_script("SELECT state FROM tessera_standby"), 300)
            assert follower.poll() is None
            yield follower
        finally:
            follower.kill()


def wait_for_standby(
    source: LocalCluster, standby: LocalCluster, timeout_seconds: float = 300
) -> None:
    """Returns once `standby` has replayed everything that `source` has committed so far."""
    source_time = source.run_script("SELECT now()")
    query = f"SELECT last_replayed_time > '{source_time}' FROM tessera_standby"
    wait_until(lambda: standby.run_script(query) == "t", timeout_seconds)


def compute_checksum(contents: bytes) -> int:
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_uint64
    function.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    return int(function(contents, len(contents)))


def write_text_backup(
    directory: Path, script: str, table_rows: dict[str, str], format_version: int = 2
) -> None:
    """`script` is a schema from pg_dump. `table_rows` has the text of COPY for each COPY target."""
    directory.mkdir()

    def add_file(text: str) -> dict[str, Any]:
        contents = text.encode()
        # A Zstandard frame with a four-byte content size and one uncompressed block.
        frame = (b"\x28\xb5\x2f\xfd\xa0" + len(contents).to_bytes(4, "little")
                 + (len(contents) << 3 | 1).to_bytes(3, "little") + contents)
        name = f"{len(list(directory.iterdir())):08}.zst"
        (directory / name).write_bytes(frame)
        return {"name": name, "size": len(contents), "checksum": compute_checksum(frame),
                "base_files": []}

    tables = [{"copy_target": target, "parts": [[add_file(rows)]]}
              for target, rows in table_rows.items()]
    contents = {"roles": add_file(""), "databases": [
        {"name": "tessera", "definitions": add_file(script), "completion": add_file(""),
         "tables": tables}]}
    checksum = compute_checksum(
        json.dumps(contents, separators=(",", ":"), sort_keys=True).encode())
    (directory / "manifest.json").write_text(
        json.dumps({"format_version": format_version, "checksum": checksum, "contents": contents}))


def save_text_backup(cluster: LocalCluster, directory: Path, *table_names: str) -> None:
    """Writes the schema of `cluster` and the rows of those tables in the format of release 0.8."""
    script = subprocess.check_output(
        ["pg_dump", "--schema-only"], env=cluster.get_tool_environment(), text=True)
    table_rows = {f"public.{name}": cluster.run_script(f"COPY {name} TO STDOUT") + "\n"
                  for name in table_names}
    write_text_backup(directory, script, table_rows, LAST_TEXT_FORMAT_VERSION)

"""Reads the state of processes from /proc."""

from contextlib import suppress
from pathlib import Path


def read_stat_fields(task_directory):
    """Returns the fields of a `stat` file of /proc from the state on, or None after the exit."""
    with suppress(FileNotFoundError, ProcessLookupError):
        return Path(task_directory, "stat").read_text().rpartition(")")[2].split()
    return None


def read_start_time(pid):
    """Returns a value that identifies the process despite reuse of `pid`; None after its exit."""
    fields = read_stat_fields(f"/proc/{pid}")
    # The main thread is a zombie while the other threads are still exiting.
    return fields[19] if fields and (fields[0] != "Z" or int(fields[17]) > 1) else None


def is_process_paused(pid):
    threads = map(read_stat_fields, Path(f"/proc/{pid}/task").iterdir())
    return all(fields[0] == "T" for fields in threads if fields)

"""Reads the state of processes from the kernel."""

import fcntl
import os
import struct
import weakref
from contextlib import suppress
from pathlib import Path

# From linux/pidfd.h of Linux 6.15. The structure starts with a mask and ends with the wait status.
PIDFD_INFO = struct.Struct("=Q52xi")
PIDFD_GET_INFO = 0xC040FF0B
PIDFD_INFO_EXIT = 1 << 3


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


class TrackedProcess:
    """A process that need not be a child of this one, and whose pid can be reused."""

    def __init__(self, pid: int):
        self.pid = pid
        self.start_time = read_start_time(pid)
        self.descriptor = -1
        with suppress(OSError):
            self.descriptor = os.pidfd_open(pid)
            weakref.finalize(self, os.close, self.descriptor)

    def is_running(self) -> bool:
        return self.start_time is not None and read_start_time(self.pid) == self.start_time

    def read_exit_status(self) -> int | None:
        """Like Popen.returncode. Before Linux 6.15, it is None once the process is reaped."""
        fields = read_stat_fields(f"/proc/{self.pid}")
        if fields and fields[0] == "Z" and fields[19] == self.start_time:
            return os.waitstatus_to_exitcode(int(fields[49]))
        with suppress(OSError, ValueError):
            request = PIDFD_INFO.pack(PIDFD_INFO_EXIT, 0)
            mask, status = PIDFD_INFO.unpack(fcntl.ioctl(self.descriptor, PIDFD_GET_INFO, request))
            if mask & PIDFD_INFO_EXIT:
                return os.waitstatus_to_exitcode(status)
        return None


def is_process_paused(pid):
    threads = map(read_stat_fields, Path(f"/proc/{pid}/task").iterdir())
    return all(fields[0] == "T" for fields in threads if fields)

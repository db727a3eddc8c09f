"""Rolls a directory tree back to a state that a power loss could leave, and arms injected faults.

The processes that write the tree must run with `PowerLossDisk.environment` (see power_loss.c).
A file's data is durable after its sync, and a directory entry after the sync of its directory.
"""

import ctypes
import mmap
import os
import shutil
import struct
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from harness.preload import build_preload_library

KILL_BEFORE, KILL_AFTER, FAIL, COUNT = 1, 2, 3, 4
PAGE_SIZE = 4096
UNDO_HEADER = struct.Struct("<4q")


class Control(ctypes.Structure):
    _fields_ = [
        ("action", ctypes.c_int32),
        ("skip_count", ctypes.c_int32),
        ("fault_limit", ctypes.c_int32),
        ("fault_count", ctypes.c_int32),
        ("error_number", ctypes.c_int32),
        ("victim_pids", ctypes.c_int32 * 32),
        ("operation", ctypes.c_char * 16),
        ("path_pattern", ctypes.c_char * 128),
        ("fault_path", ctypes.c_char * 512),
    ]


def is_below(path, directory):
    return path == directory or path.startswith(directory + "/")


class PowerLossDisk:
    def __init__(self, root_directory, state_directory):
        self.root_directory, self.state_directory = Path(root_directory), Path(state_directory)
        for name in ("undo", "removed"):
            (self.state_directory / name).mkdir(parents=True)
        source_path = Path(__file__).with_suffix(".c")
        library_path = build_preload_library(source_path, self.state_directory)
        self.journal_path = self.state_directory / "journal"
        self.journal_path.touch()
        with open(self.state_directory / "control", "w+b") as control_file:
            control_file.truncate(4096)
            self.control = Control.from_buffer(mmap.mmap(control_file.fileno(), 4096))
        self.environment = {
            "LD_PRELOAD": library_path,
            "POWER_LOSS_ROOT": str(root_directory),
            "POWER_LOSS_STATE": str(state_directory),
        }

    def arm_fault(
        self,
        action,
        operation,
        path_pattern,
        skip_count=0,
        fault_limit=1,
        error_number=0,
        victim_pids=(),
    ):
        """`operation` and `path_pattern` are fnmatch patterns; the path is absolute."""
        control = self.control
        control.action = 0
        control.skip_count, control.fault_limit, control.fault_count = skip_count, fault_limit, 0
        control.error_number, control.fault_path = error_number, b""
        control.victim_pids[:] = [*victim_pids, *[0] * (32 - len(victim_pids))]
        control.operation, control.path_pattern = operation.encode(), path_pattern.encode()
        control.action = action

    def has_fault_fired(self):
        return self.control.fault_count > 0

    def disarm_fault(self):
        """Returns the last faulted operation and its path, or an empty string."""
        self.control.action = 0
        return self.control.fault_path.decode()

    def list_unsynced_changes(self, directory):
        changes_by_directory = defaultdict(list)
        for line_index, line in enumerate(self.journal_path.read_text().split("\n")[:-1]):
            kind, path, source_path, saved_path = line.split("\t")
            if kind == "sync_directory":
                changes_by_directory.pop(path, None)
            elif kind == "sync_tree":
                for parent in [key for key in changes_by_directory if is_below(key, path)]:
                    del changes_by_directory[parent]
            elif is_below(os.path.dirname(path), str(directory)):
                changes_by_directory[os.path.dirname(path)].append(
                    (line_index, kind, path, source_path, saved_path)
                )
        return changes_by_directory

    def lose_unsynced_data(self, directory, mode):
        """Rolls back `directory`, whose writers have exited. Returns descriptions of the losses.

        In the `mode` "drop", nothing unsynced survives. In "last_page", a file keeps its new size
        and all pages but the one that was written last.
        """
        losses, lost_changes = [], []
        changes_by_directory = self.list_unsynced_changes(directory)
        for changes in changes_by_directory.values():
            lost_changes += changes
        for _, kind, path, source_path, saved_path in sorted(lost_changes, reverse=True):
            if "/staging" not in path:
                losses.append(f"{kind} {os.path.relpath(path, directory)}")
            with suppress(FileNotFoundError, FileExistsError):
                undo_directory_change(kind, path, source_path, saved_path)
        for changes in changes_by_directory.values():
            for *_, saved_path in changes:
                with suppress(FileNotFoundError):
                    os.unlink(saved_path)
        for path in Path(directory).rglob("*"):
            undo_path = self.state_directory / "undo" / str(path.lstat().st_ino)
            if path.is_file() and undo_path.exists():
                lost_byte_count = undo_writes(path, undo_path.read_bytes(), mode)
                undo_path.unlink()
                if lost_byte_count:
                    losses.append(f"{lost_byte_count} B of {path.relative_to(directory)}")
        with open(self.journal_path, "a") as journal:
            journal.write(f"sync_tree\t{directory}\t\t\n")
        return losses


def undo_directory_change(kind, path, source_path, saved_path):
    if kind == "create":
        (shutil.rmtree if os.path.isdir(path) else os.unlink)(path)
    elif kind == "rmdir":
        os.mkdir(path)
    elif kind == "rename" and not os.path.exists(source_path):
        os.rename(path, source_path)
    if saved_path:
        os.link(saved_path, path)


def undo_writes(path, undo_records, mode):
    """Returns the number of unsynced bytes that `path` loses."""
    writes, position = [], 0
    while position + UNDO_HEADER.size <= len(undo_records):
        offset, length, previous_size, saved_length = UNDO_HEADER.unpack_from(
            undo_records, position
        )
        position += UNDO_HEADER.size + saved_length
        if position <= len(undo_records):
            writes.append(
                (offset, length, previous_size, undo_records[position - saved_length:position])
            )
    if not writes:
        return 0
    page_indexes = list(
        dict.fromkeys(
            index
            for offset, length, _, _ in writes
            for index in range(offset // PAGE_SIZE, -(-(offset + length) // PAGE_SIZE))
        )
    )
    kept_indexes = page_indexes[:-1] if mode == "last_page" else []
    descriptor = os.open(path, os.O_RDWR)
    new_size = os.fstat(descriptor).st_size
    kept_pages = {
        index: os.pread(descriptor, PAGE_SIZE, index * PAGE_SIZE) for index in kept_indexes
    }
    os.ftruncate(descriptor, min(write[2] for write in writes))
    for offset, _, _, saved_bytes in reversed(writes):
        os.pwrite(descriptor, saved_bytes, offset)
    os.ftruncate(descriptor, writes[0][2])
    for index, contents in kept_pages.items():
        os.pwrite(descriptor, contents, index * PAGE_SIZE)
    if mode == "last_page":
        os.ftruncate(descriptor, new_size)
    os.close(descriptor)
    return (len(page_indexes) - len(kept_indexes)) * PAGE_SIZE

"""Faults that make a process slow without stopping its heartbeats."""

import os
import signal
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from unittest.mock import patch

from harness.preload import build_preload_library

STOPPED_SECONDS = 0.15
RUNNING_SECONDS = 0.02


@contextmanager
def enable_hung_disks() -> Iterator[None]:
    """hang_disk works on the processes that start within this context."""
    with tempfile.TemporaryDirectory(prefix="tessera-hung-disk-") as directory:
        source_path = Path(__file__).with_name("hung_disk.c")
        library_path = build_preload_library(source_path, Path(directory))
        with patch.dict(os.environ, LD_PRELOAD=library_path, HUNG_DISK_DIRECTORY=directory):
            yield


@contextmanager
def hang_disk(pid: int) -> Iterator[None]:
    flag_path = Path(os.environ["HUNG_DISK_DIRECTORY"], str(pid))
    flag_path.touch()
    try:
        yield
    finally:
        flag_path.unlink()


@contextmanager
def throttle_process(pid: int) -> Iterator[None]:
    """Lets the process run for RUNNING_SECONDS after each STOPPED_SECONDS."""
    is_finished = threading.Event()

    def send_signals() -> None:
        with suppress(ProcessLookupError):
            while not is_finished.wait(RUNNING_SECONDS):
                os.kill(pid, signal.SIGSTOP)
                is_finished.wait(STOPPED_SECONDS)
                os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=send_signals, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()

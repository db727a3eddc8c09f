"""Occupies the machine's memory, so that other processes and the page cache share a given rest.

Use it only on a machine that runs nothing else and has no swap.
"""

import argparse
import mmap
import multiprocessing
import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.synchronize import Barrier
from pathlib import Path

MIB = 1 << 20


def read_fields(path: Path) -> dict[str, int]:
    """Returns the numeric fields of a file such as /proc/meminfo."""
    lines = (line.split() for line in path.read_text().splitlines())
    return {w[0].rstrip(":"): int(w[1]) for w in lines if len(w) > 1 and w[1].isdigit()}


def get_available_mib() -> int:
    return read_fields(Path("/proc/meminfo"))["MemAvailable"] >> 10


def hold_memory(size_mib: int, barrier: Barrier) -> None:
    # If the rest is too small, the kernel ends this process instead of another one.
    Path("/proc/self/oom_score_adj").write_text("1000")
    memory = mmap.mmap(-1, size_mib * MIB, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    for offset in range(0, len(memory), mmap.PAGESIZE):
        memory[offset] = 1
    barrier.wait()
    signal.pause()


@contextmanager
def limit_available_memory(available_mib: int) -> Iterator[None]:
    processes: list[multiprocessing.Process] = []
    process_count = len(os.sched_getaffinity(0))
    try:
        # Page tables take memory too, so the excess is approached in steps.
        while (size_mib := (get_available_mib() - available_mib) * 19 // 20 // process_count) > 1:
            barrier = multiprocessing.Barrier(process_count + 1)
            for _ in range(process_count):
                processes.append(
                    multiprocessing.Process(target=hold_memory, args=(size_mib, barrier)))
                processes[-1].start()
            barrier.wait(timeout=600)
            process_count = 1
        yield
        assert all(process.is_alive() for process in processes), "the machine ran out of memory"
    finally:
        for process in processes:
            process.kill()
            process.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("available_mib", type=int)
    with limit_available_memory(parser.parse_args().available_mib):
        print(f"{get_available_mib()} MiB are available until SIGINT", flush=True)
        signal.pause()


if __name__ == "__main__":
    main()

"""Compiles the libraries that inject faults through LD_PRELOAD."""

import struct
import subprocess
from pathlib import Path


def build_preload_library(source_path: Path, output_directory: Path) -> str:
    """Compiles the C file `source_path`, and returns the library's path."""
    library_path = output_directory / f"{source_path.stem}.so"
    subprocess.run(
        ["clang-19", "-O2", "-shared", "-fPIC", "-o", library_path, source_path], check=True
    )
    return str(library_path)


def build_clock_environment(output_directory, node_name, offset_ms):
    """Returns the variables that advance the wall clock of `node_name` by `offset_ms`."""
    source_path = Path(__file__).with_name("clock_offset.c")
    return {
        "LD_PRELOAD": build_preload_library(source_path, output_directory),
        "CLOCK_OFFSET_ARGUMENT": f"--name={node_name}",
        "CLOCK_OFFSET_MS": str(offset_ms),
    }


def build_clock_fault_environment(output_directory: Path) -> dict[str, str]:
    """Returns the variables with which the nodes obey `set_clock_offsets`."""
    source_path = Path(__file__).with_name("clock_faults.c")
    return {
        "LD_PRELOAD": build_preload_library(source_path, output_directory),
        "CLOCK_FAULT_DIRECTORY": str(output_directory),
    }


def set_clock_offsets(
    output_directory: Path, node_name: str, wall_offset: int = 0, monotonic_offset: int = 0
) -> None:
    """Shifts the clocks of `node_name` by nanoseconds. The first call must precede its start."""
    settings_path = output_directory / node_name
    settings_path.touch()
    with settings_path.open("r+b") as settings_file:
        settings_file.write(
            struct.pack("5q", wall_offset, monotonic_offset, monotonic_offset, 0, 0))

"""Compiles the libraries that inject faults through LD_PRELOAD."""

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

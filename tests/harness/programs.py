"""Runs the binary under test and other programs. TESSERA_BINARY selects another build."""

import os
import subprocess
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
TESSERA_BINARY = Path(os.environ.get("TESSERA_BINARY", REPOSITORY_ROOT / "build/release/tessera"))
COMMAND_TIMEOUT_SECONDS = 180


def run_tessera(
    *arguments: object, check: bool = True, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs the binary. `options` are passed to subprocess.run."""
    command = [str(argument) for argument in (TESSERA_BINARY, *arguments)]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, **options
    )
    assert not check or result.returncode == 0, f"{command}:\n{result.stdout}{result.stderr}"
    return result


def run_program(*arguments, environment, check=True, input_text=None):
    """The result's `stdout` includes the standard error."""
    result = subprocess.run(
        arguments, env=environment, input=input_text, text=True, errors="replace",
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=COMMAND_TIMEOUT_SECONDS,
    )
    assert not check or result.returncode == 0, f"{arguments}: {result.stdout[-1500:]}"
    return result


def run_psql(script, environment, check=True):
    """Returns the rows and errors of `script`, unaligned. With `check`, an error fails the test."""
    command = ["psql", "-XqAt", f"--set=ON_ERROR_STOP={int(check)}"]
    result = run_program(*command, environment=environment, check=check, input_text=script)
    return result.stdout.strip()

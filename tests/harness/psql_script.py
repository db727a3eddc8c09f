"""Runs SQL scripts through psql, with output that two servers can be compared by."""

import subprocess


def run_script(script: str, environment: dict[str, str], verbosity: str = "sqlstate") -> list[str]:
    """Returns the column names, rows, command tags and SQLSTATEs, each after its statement."""
    result = subprocess.run(
        ["psql", "--no-psqlrc", "--no-align", "--echo-queries", "--pset=null=(null)",
         "--pset=footer=off", f"--set=VERBOSITY={verbosity}"],
        input=script, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        text=True, timeout=120, check=True,
    )
    return result.stdout.splitlines()

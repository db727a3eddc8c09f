"""A backup and a standby reproduce all that cases/ creates, beside random DDL and writes."""

import random
import re
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from harness.backups import run_follower, suspend_backup, wait_for_standby
from harness.programs import run_tessera
from harness.psql_script import run_script
from test_random_schema_changes import CHOICES, TEMPLATES, generate_statement
from test_sql_cases import CASE_PATHS

DROP_STATEMENT = re.compile(r"^DROP [^;]*;", re.MULTILINE)
DATABASE_NAMES = ("tessera", "changing")


def run_random_statements(cluster, generator, success_count):
    with cluster.open_connection(dbname="changing") as connection:
        while success_count > 0:
            with suppress(psycopg.DatabaseError):
                connection.execute(generate_statement(generator, TEMPLATES, CHOICES), prepare=False)
                success_count -= 1


def count_dump_lines(cluster, database_name):
    """The order of rows depends on the number of shards."""
    dump = subprocess.check_output(
        ["pg_dump", "--create", database_name], env=cluster.get_environment(), text=True)
    return Counter(line for line in dump.splitlines()
                   if not line.startswith(("\\restrict ", "\\unrestrict ")))


def check_dumps(cluster, expected):
    cluster.run_tool("check")
    for name, lines in expected.items():
        actual = count_dump_lines(cluster, name)
        assert (list(actual - lines), list(lines - actual)) == ([], []), name


@pytest.mark.slow
def test_restore_and_standby_equal_their_source(create_cluster, tmp_path):
    source, standby = (create_cluster(workers=3, shards=4) for _ in range(2))
    source.run_tool("archive", "start", tmp_path / "archive")
    with run_follower(standby, tmp_path / "archive"):
        check_backup_beside_changes(create_cluster, source, tmp_path)
        # On a loaded machine, the backlog could exceed the timeouts of the next two commands.
        wait_for_standby(source, standby, timeout_seconds=900)
        source.run_tool("archive", "stop")
        standby.run_tool("restore", "--promote", tmp_path / "archive")
    check_dumps(standby, {name: count_dump_lines(source, name) for name in DATABASE_NAMES})


def check_backup_beside_changes(create_cluster, source, tmp_path):
    environment = source.get_environment()
    run_script("CREATE DATABASE changing", environment)
    for path in CASE_PATHS:
        script = DROP_STATEMENT.sub("", path.read_text())
        run_script(f"CREATE SCHEMA case_{path.stem};\n{script}",
                   {**environment, "PGOPTIONS": f"-c search_path=case_{path.stem}"})

    source.run_script("CREATE SCHEMA other", "changing")
    generator = random.Random(1)
    run_random_statements(source, generator, 200)
    expected = {name: count_dump_lines(source, name) for name in DATABASE_NAMES}
    assert sum(line.startswith("CREATE TABLE") for line in expected["tessera"]) > 150
    with ThreadPoolExecutor() as executor:
        with suspend_backup(source, tmp_path / "backup"):
            run_random_statements(source, generator, 100)
            changes = executor.submit(run_random_statements, source, generator, 200)
        run_tessera("check", env=environment)
    changes.result()

    target = create_cluster(workers=3, shards=3)
    target.run_tool("restore", tmp_path / "backup")
    check_dumps(target, expected)

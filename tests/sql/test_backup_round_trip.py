"""A backup of all that cases/ creates, taken beside random DDL and writes, restores exactly."""

import random
import re
import shutil
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg

from harness.concurrency import wait_until
from harness.programs import run_tessera
from harness.psql_script import run_script
from test_random_schema_changes import generate_statement
from test_sql_cases import CASE_PATHS

DROP_STATEMENT = re.compile(r"^DROP [^;]*;", re.MULTILINE)


def run_random_statements(cluster, success_count, is_finished):
    generator = random.Random(1)
    with cluster.open_connection(dbname="changing", options="-c lock_timeout=20") as connection:
        connection.execute("CREATE SCHEMA other")
        while not is_finished.is_set():
            with suppress(psycopg.DatabaseError):
                connection.execute(generate_statement(generator), prepare=False)
                success_count[0] += 1


def count_lines(dump):
    """The order of rows depends on the number of shards, and that of some objects on their OIDs.

    Omits the queries of views. As in PostgreSQL, a restored check casts each element of an array.
    """
    # An index key that casts a column to its own type is restored as that column.
    dump = re.sub(r"btree \((\(\w+\))\)", r"btree \1", dump)
    return Counter(re.sub(r"::text(\[\])?|[()]", "", line) if " = ANY " in line else line
                   for line in dump.splitlines()
                   if not line.startswith(("\\restrict ", "\\unrestrict ", " SELECT ")))


def assert_equal_views(source, target):
    """A restore can expand a `*`, or give a literal another time zone."""
    query = "SELECT oid::regclass::text, pg_get_viewdef(oid) FROM pg_class WHERE relkind = 'v'"
    with source.open_connection() as original, target.open_connection() as restored:
        for name, _ in set(original.execute(query)) ^ set(restored.execute(query)):
            row_query = f"SELECT to_json(v)::text FROM {name} v ORDER BY 1"
            assert list(restored.execute(row_query)) == list(original.execute(row_query)), name


def test_restore_equals_the_snapshot_of_its_backup(create_cluster, tmp_path):
    source = create_cluster(workers=3, shards=4)
    environment = source.get_environment()
    run_script("CREATE DATABASE changing", environment)
    for path in CASE_PATHS:
        script = DROP_STATEMENT.sub("", path.read_text())
        run_script(f"CREATE SCHEMA case_{path.stem};\n{script}",
                   {**environment, "PGOPTIONS": f"-c search_path=case_{path.stem}"})

    # This wrapper also dumps the rows at the backup's snapshot.
    (tmp_path / "pg_dump").write_text(f"""#!/bin/bash -e
        name=${{@: -1}}
        {shutil.which("pg_dump")} "${{@: -2}}" --create --file={tmp_path}/"${{name:8:-1}}.sql"
        exec {shutil.which("pg_dump")} "$@"
    """)
    (tmp_path / "pg_dump").chmod(0o700)
    success_count, is_finished = [0], threading.Event()
    with ThreadPoolExecutor() as executor:
        changes = executor.submit(run_random_statements, source, success_count, is_finished)
        try:
            wait_until(lambda: success_count[0] > 200)
            run_tessera("backup", tmp_path / "backup",
                        env={**environment, "PATH": f"{tmp_path}:{environment['PATH']}"})
            run_tessera("check", env=environment)
        finally:
            is_finished.set()
    changes.result()

    target = create_cluster(workers=3, shards=3)
    environment = target.get_environment()
    run_tessera("restore", tmp_path / "backup", env=environment)
    assert_equal_views(source, target)
    assert (tmp_path / "tessera.sql").read_text().count("\nCREATE TABLE") > 150
    for path in tmp_path.glob("*.sql"):
        expected = count_lines(path.read_text())
        actual = count_lines(subprocess.check_output(
            ["pg_dump", "--create", path.stem], env=environment, text=True))
        assert (list(actual - expected), list(expected - actual)) == ([], []), path.stem

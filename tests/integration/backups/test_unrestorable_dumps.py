"""Schemas and values that a dump or backup does not bring back."""

import pytest

from harness.programs import run_program
from harness.promises import check_equal, intermittent_bug, known_bug


@known_bug
def test_dumped_view_is_read_only(database):
    """BAK-6: a view whose column list hides a whole-row sort key stays updatable."""
    insertion = "INSERT INTO public.sorted_items VALUES (1, 10)"
    database.run_script(f"""
        CREATE TABLE items (id int, cents int);
        CREATE VIEW sorted_items (items, price) AS SELECT * FROM items ORDER BY items;
        {insertion}""")
    target = database.create_database()
    target.run_script(run_program("pg_dump", environment=database.get_tool_environment()).stdout)
    check_equal(target.run_script(insertion, check=False), "")


@known_bug
@pytest.mark.exclusive
def test_nested_composite_value_fails_backups(cluster, tmp_path):
    """BAK-1: a small value is saved although each level doubles the quotes of its text form."""
    types = ["text", *(f"level_{level}" for level in range(30))]
    for inner, outer in zip(types, types[1:]):
        cluster.run_script(f"CREATE TYPE {outer} AS (content {inner})")
    cluster.run_script(f"""CREATE TABLE envelopes (content level_29);
        INSERT INTO envelopes VALUES ({'ROW(' * 30}'"'{')' * 30})""")
    check_equal(cluster.run_tool("backup", tmp_path, check=False).returncode, 0)


@intermittent_bug
@pytest.mark.exclusive
def test_parallel_restore_deadlocks_on_domain(database, tmp_path):
    """BAK-6: pg_restore adds a domain's NOT VALID check beside the foreign keys of its tables."""
    database.run_script("CREATE DOMAIN cents AS int")
    for index in range(16):
        database.run_script(f"""
            CREATE TABLE t{index} (id int PRIMARY KEY, amount cents UNIQUE,
                parent_id int REFERENCES t{index // 2},
                other_id int REFERENCES t{max(index - 1, 0)});
            INSERT INTO t{index} SELECT n, n, n, n FROM generate_series(1, 2000) n""")
    database.run_script("ALTER DOMAIN cents ADD CHECK (VALUE > 0) NOT VALID")
    environment = database.get_tool_environment()
    run_program("pg_dump", "--format=custom", f"--file={tmp_path}/dump", environment=environment)
    for _ in range(12):
        result = run_program(
            "pg_restore", "--jobs=8", f"--dbname={database.create_database().database_name}",
            tmp_path / "dump", environment=environment, check=False)
        check_equal((result.returncode, result.stdout), (0, ""))

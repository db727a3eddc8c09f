"""Unusual schemas and values, which a dump or backup must bring back."""

import pytest

from harness.programs import run_program
from harness.promises import check_equal
from harness.session import Session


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


def test_nested_composite_value_fails_backups(start_cluster, tmp_path):
    """BAK-1: a small value is restored although each level doubles the quotes of its text form."""
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
    source.run_script("""
        CREATE TYPE mark AS ENUM ('#', '-'); CREATE DOMAIN cents AS numeric(6, 2);
        CREATE TYPE empty AS ();
        CREATE TYPE leaf AS (content text, marks mark[], price cents, note text, nothing empty);
        CREATE DOMAIN leaves AS leaf[];
        CREATE TYPE branch AS (first leaves, second leaf[])""")
    type_name = "branch"
    value = r"""ROW('[2:3][0:0]={{"(\"\"\"\",{-},1.5,,\"()\")"},{NULL}}', '{}')::branch"""
    connection = source.open_connection()
    for level in range(28):
        connection.execute(f"CREATE TYPE level_{level} AS (content {type_name})")
        type_name, value = f"level_{level}", f"ROW({value})::level_{level}"
        if level % 10 == 0:
            type_name, value = f"{type_name}[]", f"ARRAY[{value}]"
    source.run_script(f"CREATE TABLE envelopes AS SELECT {value} AS content")
    check_equal(source.run_tool("backup", tmp_path / "backup", check=False).returncode, 0)
    target.run_tool("restore", tmp_path / "backup")
    check_equal(target.run_script(f"SELECT content = {value} FROM envelopes"), "t")


def test_recursive_definitions_do_not_restore(start_cluster, tmp_path):
    """BAK-2: functions that call each other and a view that reads itself are restored."""
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
    source.run_script("""
        CREATE FUNCTION is_odd(number int) RETURNS bool RETURN true;
        CREATE FUNCTION is_even(number int DEFAULT 4) RETURNS bool SET timezone = 'Asia/Tokyo'
            BEGIN ATOMIC SELECT CASE number WHEN 0 THEN true ELSE is_odd(number - 1) END; END;
        CREATE OR REPLACE FUNCTION is_odd(number int) RETURNS bool
            RETURN CASE number WHEN 0 THEN false ELSE is_even(number - 1) END;
        CREATE TABLE flags (flag bool DEFAULT is_odd(3));
        CREATE VIEW parities AS SELECT is_even();
        CREATE VIEW circle AS SELECT 1 AS id, 'a'::varchar(3) COLLATE "C" AS "Label";
        CREATE VIEW circle_ids AS SELECT id FROM circle;
        CREATE OR REPLACE VIEW circle AS SELECT id, "Label" FROM circle;
        COMMENT ON VIEW circle IS 'unusable'""")
    source.run_tool("backup", tmp_path / "backup")
    check_equal(target.run_tool("restore", tmp_path / "backup", check=False).returncode, 0)
    script = """
        TABLE parities; INSERT INTO flags DEFAULT VALUES RETURNING flag;
        SELECT pg_get_viewdef('circle'), obj_description('circle'::regclass)"""
    check_equal(target.run_script(script), source.run_script(script))


def test_restored_statement_is_repeated_after_deadlock(database):
    """BAK-6: a statement of pg_restore that is the victim of a deadlock still takes effect."""
    database.session_type = Session
    other, restore, observer = (database.open_session() for _ in range(3))
    other.run_query("""
        CREATE DOMAIN cents AS int; CREATE TABLE a (amount cents); CREATE TABLE b (amount cents)""")
    restore.run_query("SET check_function_bodies = off")
    # The younger transaction is the victim.
    other.run_query("BEGIN; LOCK b")
    addition = restore.start_waiting_query(
        "ALTER DOMAIN cents ADD CHECK (VALUE > 0) NOT VALID", observer)
    other.run_query("LOCK a; COMMIT")
    check_equal(addition.result(60).sqlstate, None)
    check_equal(other.try_query("INSERT INTO a VALUES (0)").sqlstate, "23514")


@pytest.mark.exclusive
def test_large_rows_fail_parallel_backup(start_cluster, tmp_path):
    """BAK-1: a backup succeeds although its jobs together exceed the memory budget."""
    cluster = start_cluster(workers=3, threads=1, memory_mib=256)
    for index in range(16):
        cluster.run_script(f"CREATE TABLE t{index} (body text);"
                           + f"INSERT INTO t{index} SELECT repeat('x', 11000000);" * 2)
    result = cluster.run_tool("backup", "--jobs=16", tmp_path / "backup", check=False)
    check_equal(result.returncode, 0)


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


def test_published_partition_stays_logged(database):
    """BAK-6: SET UNLOGGED on its root has no effect, so that the dump can publish it."""
    database.run_script("""
        CREATE TABLE events (id int) PARTITION BY LIST (id);
        CREATE TABLE recent PARTITION OF events DEFAULT;
        CREATE PUBLICATION changes FOR TABLE recent; ALTER TABLE events SET UNLOGGED""")
    target = database.create_database()
    target.run_script(run_program("pg_dump", environment=database.get_tool_environment()).stdout)
    check_equal(target.run_script("SELECT tablename FROM pg_publication_tables"), "recent")


def test_partition_has_name_of_its_parent(database):
    """BAK-6: their primary keys have one name too, in two schemas."""
    database.run_script("""
        CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE SCHEMA old; CREATE TABLE old.events PARTITION OF events DEFAULT;
        INSERT INTO events VALUES (1)""")
    target = database.create_database()
    target.run_script(run_program("pg_dump", environment=database.get_tool_environment()).stdout)
    assert "duplicate key" in target.run_script("INSERT INTO old.events VALUES (1)", check=False)

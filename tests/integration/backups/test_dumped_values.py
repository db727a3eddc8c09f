"""Dumps and backups load although their rows exceed the limits of ordinary statements."""

import pytest

from harness.monitors import LatencyProbe
from harness.programs import run_program
from harness.promises import check_equal, check_promise
from harness.statements import run_statement

from .layouts import large_row_layouts

SCRIPTS = {
    "computed_offset": """
        CREATE TABLE t AS SELECT timetz '12:00+00' AT TIME ZONE interval '20 hours' body""",
    "enlarged_row": """
        CREATE TABLE t AS SELECT repeat('x', 33500000) body;
        ALTER TABLE t ADD footer text DEFAULT repeat('y', 100000)""",
    "padded_numbers": """
        CREATE TABLE t AS SELECT jsonb_agg(1e-16383) body FROM generate_series(1, 17000)""",
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_pg_dump_loads_into_tessera(request, database, name):
    """BAK-6: the output of pg_dump has every stored row, and Tessera loads it."""
    if name == "padded_numbers":
        request.getfixturevalue("detached_computations")
    database.run_script(SCRIPTS[name])
    dump = run_program("pg_dump", environment=database.get_tool_environment(), check=False)
    check_equal(dump.returncode, 0)
    target = database.create_database()
    target.run_script(dump.stdout, check=False)
    text = "jsonb_array_length(body) || (body ->> -1)" if name == "padded_numbers" else "t::text"
    query = f"SELECT md5({text}) FROM t"
    check_equal(target.run_script(query), database.run_script(query))


def check_restore(source, target, directory, query):
    """Compares the result of `query` in `source` with that in `target` after a restore."""
    source.run_tool("backup", directory / "backup")
    result = target.run_tool("restore", directory / "backup", check=False)
    check_promise(result.returncode == 0, result.stdout[-1000:])
    check_equal(target.run_script(query), source.run_script(query))


@large_row_layouts
def test_restore_omits_row_enlarged_twice(start_cluster, tmp_path, layout):
    """BAK-3: a row is restored although ADD COLUMN enlarged it before and after another restore."""
    source, target = (start_cluster(**layout, threads=1, memory_mib=2048) for _ in range(2))
    with source.open_connection() as connection:
        connection.execute("CREATE TABLE t (body text, header text)")
        with connection.cursor().copy("COPY t FROM STDIN (INCLUDE_GENERATED)") as copy:
            copy.write_row(["x" * 33_530_000] * 2)
        connection.execute("ALTER TABLE t ADD footer text DEFAULT repeat('y', 100000)")
        addition = "ADD {} text DEFAULT repeat('z', 4000000)"
        statement = f"ALTER TABLE t {addition.format('first')}, {addition.format('second')}"
        check_equal(run_statement(connection, statement), "54000")
        # Small defaults could take a row to this size.
        with connection.cursor().copy("COPY t FROM STDIN (INCLUDE_GENERATED)") as copy:
            copy.write_row(["x" * 33_530_000] * 3)
    check_restore(source, target, tmp_path, "SELECT md5(header), md5(footer) FROM t ORDER BY 2")


@large_row_layouts
def test_restore_omits_long_enum_array(start_cluster, tmp_path, layout):
    """BAK-3: an enum array whose text exceeds the limit of a COPY line is restored."""
    source, target = (start_cluster(**layout, threads=1) for _ in range(2))
    label = '"' * 63
    source.run_script(
        f"""
        CREATE TYPE mark AS ENUM ('{label}');
        CREATE TABLE t AS SELECT array_fill('{label}'::mark, ARRAY[2200000])"""
    )
    query = f"SELECT array_fill = array_fill('{label}'::mark, ARRAY[2200000]) FROM t"
    check_restore(source, target, tmp_path, query)


def test_restore_keeps_compact_enum_arrays(start_cluster, tmp_path):
    """BAK-3: the enum arrays of a large row keep their bounds, NULLs and unusual labels."""
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
    source.run_script(
        """
        CREATE TYPE mark AS ENUM ('unused', 'NULL', '#{', '');
        CREATE TABLE t AS SELECT repeat('x', 2000000), '{}'::mark[] a, NULL::mark[] b,
            '[0:1][2:4]={{"",NULL,"#{"},{"NULL","#{",""}}'::mark[] c"""
    )
    assert "#[0:1][2:4]=" in source.run_script("COPY t TO STDOUT (INCLUDE_GENERATED)")[-100:]
    check_restore(source, target, tmp_path, "SELECT a, b, c FROM t")
    for text in ("#", "#{0}", "#{1}#{unused}", "#{-1}#{unused}", "#{0}#{other}"):
        script = f"COPY t (a) FROM STDIN (INCLUDE_GENERATED);\n{text}\n\\.\n"
        assert "22P02" in source.run_script("\\set VERBOSITY sqlstate\n" + script, check=False)


@large_row_layouts
def test_restore_omits_long_escaped_line(start_cluster, tmp_path, layout):
    """BAK-3: a row is restored although escapes take its text beyond the limit of a COPY line."""
    source, target = (start_cluster(**layout, threads=1) for _ in range(2))
    source.run_script("CREATE TABLE t AS SELECT to_jsonb(repeat(chr(1), 30000000)) body")
    check_restore(source, target, tmp_path, "SELECT md5(body #>> '{}') FROM t")


@large_row_layouts
def test_dump_of_enlarged_row_loses_primary_key(start_cluster, layout):
    """BAK-6: a table keeps its primary key although ADD COLUMN has taken a row above 32 MiB."""
    database, target = (start_cluster(**layout, threads=1) for _ in range(2))
    database.run_script("""
        CREATE TABLE t (id int PRIMARY KEY, body text);
        INSERT INTO t VALUES (1, repeat('x', 33500000));
        ALTER TABLE t ADD footer text DEFAULT repeat('y', 100000)""")
    dump = run_program("pg_dump", environment=database.get_tool_environment())
    target.run_script(dump.stdout, check=False)
    query = "SELECT conname FROM pg_constraint WHERE conrelid = 't'::regclass"
    check_equal(target.run_script(query), database.run_script(query))


@pytest.mark.exclusive
def test_large_copy_row_stalls_other_sessions(start_cluster, tmp_path):
    """MEM-6: other sessions continue while a backup escapes a line of 210 MB."""
    cluster = start_cluster(workers=3, coordinators=1)
    cluster.run_script("CREATE TABLE t AS SELECT to_jsonb(repeat(chr(1), 30000000)) body")
    probe = LatencyProbe(cluster)
    cluster.run_tool("backup", tmp_path / "backup")
    max_seconds = probe.finish_measurement()
    check_promise(max_seconds < 0.5, f"SELECT 1 took {max_seconds:.2f} s")

"""A restored view compares citext values as the original does."""

import pytest

from harness.promises import check_equal

CITEXT_SCHEMA = """
    CREATE EXTENSION citext;
    CREATE TABLE a (x int PRIMARY KEY, email citext);
    CREATE TABLE b (y int PRIMARY KEY, email citext);
    INSERT INTO a VALUES (1, 'Ann'), (2, 'Joe'); INSERT INTO b VALUES (1, 'ANN');"""
EXPRESSIONS = {
    "text_operand": "name IN ('x', alias) a, name BETWEEN 'A' AND alias b,"
    " CASE name WHEN 'x' THEN 1 WHEN alias THEN 2 END c, 'alice' IN (name || 'x', alias) d,"
    " CASE 'ALICE' WHEN name THEN 1 END e, 'BOB' IN (name, 'bob') f",
    "array_operand": "tags IN ('{A}', '{y}') a, tags IS DISTINCT FROM '{A}' b",
}


@pytest.mark.parametrize("operand_kind", EXPRESSIONS)
def test_restore_changes_citext_views(start_cluster, tmp_path, operand_kind):
    """BAK-2, DDL-6: a view with citext beside text, or with citext arrays, keeps its rows."""
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        f"""
        CREATE EXTENSION citext;
        CREATE TABLE people (name citext, alias text, tags citext[]);
        INSERT INTO people VALUES ('alice', 'ALICE', '{{a}}');
        CREATE VIEW comparisons AS SELECT {EXPRESSIONS[operand_kind]} FROM people;"""
    )
    source.run_tool("backup", tmp_path / "backup")
    target = start_cluster(workers=3, threads=1)
    print(target.run_tool("restore", tmp_path / "backup", check=False).stdout)
    query = "TABLE comparisons"
    check_equal(target.run_script(query, check=False), source.run_script(query))


@pytest.mark.parametrize("definition, query", [
    ("SELECT * FROM (a JOIN b USING (email)) j FOR UPDATE", "TABLE v"),
    ("SELECT nullif(unnest(ARRAY[email, 'q']), 'ANN') FROM a", "TABLE v ORDER BY 1"),
    ("SELECT * FROM a JOIN b USING (email) FOR UPDATE", "TABLE v"),
], ids=["inner_lock", "set_function", "control"])
def test_restore_breaks_citext_view(start_cluster, tmp_path, definition, query):
    """BAK-2: a view of citext columns has the same result after a restore."""
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
    source.run_script(f"{CITEXT_SCHEMA} CREATE VIEW v AS {definition}")
    expected = source.run_script(query)
    source.run_tool("backup", tmp_path / "backup")
    result = target.run_tool("restore", tmp_path / "backup", check=False)
    check_equal((result.returncode, target.run_script(query, check=False)), (0, expected))

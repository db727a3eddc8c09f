"""A restored view compares citext values as the original does."""

import pytest

from reproductions.harness.promises import check_equal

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

"""Views that release 0.5 has stored keep their results."""

import os
from unittest.mock import patch

import pytest

from harness.programs import run_program, run_tessera
from harness.promises import check_equal, check_promise, known_bug

RELEASE_0_5_BINARY = os.environ.get("TESSERA_0_5")
needs_release = pytest.mark.skipif(
    not RELEASE_0_5_BINARY, reason="TESSERA_0_5 names no binary of release 0.5"
)
OVERLOADS = """
    CREATE DOMAIN positive AS int CHECK (VALUE > 0);
    CREATE FUNCTION get_type_name(positive) RETURNS text LANGUAGE sql AS $$SELECT 'positive'$$;
    CREATE FUNCTION get_type_name(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$;"""
LEGACY_SETTINGS = "SET check_function_bodies = off; SET tessera.legacy_dump = on;"
OUTPUT_VIEWS = """
    CREATE FUNCTION list_prices() RETURNS TABLE (price positive, id int)
      LANGUAGE sql AS 'SELECT 1, 1';
    CREATE VIEW prices AS SELECT * FROM list_prices();
    CREATE VIEW type_names AS SELECT get_type_name(price) FROM prices;"""
PAIR_VIEW = """
    CREATE VIEW pairs AS
      SELECT get_type_name(price) AS a, get_type_name(1::positive) AS b FROM list_prices();"""


def upgrade_cluster(start_cluster, script):
    """Returns a cluster of the current binary, on which release 0.5 has run `script`."""
    with patch("harness.programs.TESSERA_BINARY", RELEASE_0_5_BINARY):
        cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(script)
    cluster.stop_nodes()
    cluster.start_nodes()
    return cluster


def test_definition_casts_argument_of_base_overload(database):
    """BAK-2: the call keeps its overload if a restore gives the column a domain."""
    database.run_script(OVERLOADS + """
        CREATE TABLE items (price int);
        CREATE VIEW type_names AS SELECT get_type_name(price) FROM items;""")
    definition = database.run_script("SELECT pg_get_viewdef('type_names')")
    restored = f"""
        DROP VIEW type_names; ALTER TABLE items ALTER price TYPE positive;
        INSERT INTO items VALUES (1); {definition}"""
    check_equal(database.run_script(restored), "int")


@pytest.mark.exclusive
@needs_release
def test_restored_view_calls_other_overload(start_cluster, tmp_path):
    """BAK-2, UPG-1: in 0.5, the column of an OUT parameter had its domain's base type."""
    source = upgrade_cluster(start_cluster, OVERLOADS + OUTPUT_VIEWS)
    source.run_tool("backup", tmp_path / "backup")
    target = start_cluster(workers=3, threads=1)
    target.run_tool("restore", tmp_path / "backup")
    check_equal(target.run_script("TABLE type_names"), "int")


def test_legacy_dump_calls_base_overload(database):
    """BAK-2: in a dump of 0.5, the column of an OUT parameter has its domain's base type."""
    database.run_script(OVERLOADS + LEGACY_SETTINGS + OUTPUT_VIEWS)
    check_equal(database.run_script("TABLE type_names"), "int")


def check_both_overloads(database):
    """Checks the view of PAIR_VIEW, and a view with its printed definition."""
    check_equal(database.run_script("TABLE pairs"), "int|positive")
    definition = database.run_script("SELECT pg_get_viewdef('pairs')")
    check_equal(database.run_script(f"CREATE VIEW copied_pairs AS {definition} TABLE copied_pairs"),
                "int|positive")


def test_legacy_view_calls_both_overloads(database):
    """BAK-2: the same beside a call of the domain's overload."""
    database.run_script(OVERLOADS + LEGACY_SETTINGS + OUTPUT_VIEWS + PAIR_VIEW)
    check_both_overloads(database)


@pytest.mark.exclusive
@needs_release
def test_upgraded_view_calls_both_overloads(start_cluster):
    """UPG-1: the same for a view that release 0.5 has stored."""
    check_both_overloads(upgrade_cluster(start_cluster, OVERLOADS + OUTPUT_VIEWS + PAIR_VIEW))


@known_bug
def test_legacy_body_calls_both_overloads(database):
    """BAK-2: the same for an unquoted body."""
    database.run_script(OVERLOADS + LEGACY_SETTINGS + OUTPUT_VIEWS + """
        CREATE FUNCTION get_pair() RETURNS text RETURN
          (SELECT get_type_name(price) || get_type_name(1::positive) FROM list_prices());""")
    check_equal(database.run_script("SELECT get_pair()"), "intpositive")


@pytest.mark.exclusive
@needs_release
def test_backup_of_0_5_calls_other_overload(start_cluster, tmp_path):
    """BAK-2: the same for a backup that release 0.5 has written."""
    with patch("harness.programs.TESSERA_BINARY", RELEASE_0_5_BINARY):
        source = start_cluster(workers=3, threads=1)
        source.run_script(OVERLOADS + OUTPUT_VIEWS)
        assert source.run_script("TABLE type_names") == "int"
        run_tessera("backup", tmp_path / "backup", env=source.get_tool_environment())
    target = start_cluster(workers=3, threads=1)
    target.run_tool("restore", tmp_path / "backup")
    check_equal(target.run_script("TABLE type_names"), "int")


def test_dumped_query_combines_lsn_with_text(database):
    """UPG-1, BAK-2: the views and bodies in a dump of 0.5 load, and so does their next dump."""
    definitions = """
        CREATE VIEW slots AS
          SELECT coalesce(lsn, 'none') AS a, coalesce(lsn, current_user::text) <> '' AS b,
            nullif(lsn, '') AS c, CASE WHEN false THEN lsn ELSE 'idle' END AS d, lsn < '10/0' AS e
          FROM (SELECT restart_lsn FROM pg_replication_slots WHERE false
                UNION ALL SELECT 'F/0') AS positions (lsn)
          WHERE lsn <> '' AND lsn NOT IN ('', 'none') AND lsn IS DISTINCT FROM ''
            AND lsn <> ALL ('{idle,none}')
          UNION ALL SELECT 'none', NULL, NULL, NULL, NULL;
        CREATE VIEW positions AS
          SELECT 'none' UNION SELECT restart_lsn FROM pg_replication_slots WHERE false;
        CREATE FUNCTION get_lsn() RETURNS text RETURN
          (SELECT coalesce(min(restart_lsn), 'none') FROM pg_replication_slots WHERE false);"""
    output = database.run_script("SET check_function_bodies = off;" + definitions, check=False)
    assert output.count("ERROR") == 3
    database.run_script(LEGACY_SETTINGS + definitions)
    copy = database.create_database()
    copy.run_script(run_program("pg_dump", environment=database.get_tool_environment()).stdout)
    for target in (database, copy):
        output = target.run_script("TABLE slots ORDER BY a; TABLE positions; SELECT get_lsn()")
        check_equal(output.splitlines(), ["F/0|t|F/0|idle|t", "none||||", "none", "none"])


@pytest.mark.exclusive
@needs_release
def test_upgrade_breaks_view_over_slot_lsn(start_cluster):
    """UPG-1: in 0.5, the LSNs of pg_replication_slots had the type text."""
    cluster = upgrade_cluster(start_cluster, """
        CREATE VIEW slots AS
          SELECT coalesce(confirmed_flush_lsn, 'none') FROM pg_replication_slots""")
    output = cluster.run_script("SELECT count(*) FROM slots", check=False)
    check_promise(output == "0", f"expected no slot; got {output}")

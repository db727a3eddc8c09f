"""The views and unquoted bodies in a dump of release 0.5 keep their results."""

from harness.programs import run_program
from harness.promises import check_equal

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


def test_legacy_body_calls_both_overloads(database):
    """BAK-2: the same for an unquoted body."""
    database.run_script(OVERLOADS + LEGACY_SETTINGS + OUTPUT_VIEWS + """
        CREATE FUNCTION get_pair() RETURNS text RETURN
          (SELECT get_type_name(price) || get_type_name(1::positive) FROM list_prices());""")
    check_equal(database.run_script("SELECT get_pair()"), "intpositive")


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
        check_equal(output.splitlines(), ["F/0|t|F/0|idle|f", "none||||", "none", "none"])


def test_dumped_view_reads_lsn_of_another_view_as_text(database):
    """BAK-2: the first view binds with either type, and the second one only with text."""
    database.run_script(LEGACY_SETTINGS + """
        CREATE VIEW positions AS SELECT restart_lsn FROM pg_replication_slots WHERE false;
        CREATE VIEW lengths AS SELECT count(length(restart_lsn)) FROM positions
          WHERE restart_lsn <> '';""")
    check_equal(database.run_script("TABLE lengths"), "0")


def test_dumped_fields_of_calls_keep_names_and_overloads(database):
    """BAK-2: for (call).*, the cast of a field, and the field of a set-returning call."""
    database.run_script(OVERLOADS + LEGACY_SETTINGS + OUTPUT_VIEWS + """
        CREATE FUNCTION get_price(OUT price positive, OUT id int) LANGUAGE sql AS 'SELECT 1, 2';
        CREATE VIEW expanded AS SELECT get_type_name(price), id FROM (SELECT (get_price()).*) s;
        CREATE VIEW converted AS SELECT (get_price()).price::text;
        CREATE VIEW listed AS SELECT (list_prices()).price;""")
    output = database.run_script("TABLE expanded; SELECT price FROM converted; TABLE listed")
    check_equal(output.splitlines(), ["int|2", "1", "1"])


def test_dumped_row_expansion_has_plain_columns(database):
    """BAK-2: a view of (alias).* stays updatable, uses indexes, and can be ordered by a column."""
    database.run_script(LEGACY_SETTINGS + """
        CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items VALUES (1, 5);
        CREATE VIEW swapped AS SELECT (item).* FROM items item (price, id);
        CREATE VIEW nested AS
          SELECT (item).* FROM items item WHERE EXISTS (SELECT FROM items item (number));
        CREATE VIEW ordered AS SELECT DISTINCT (item).* FROM items item (key) ORDER BY item.key;""")
    database.run_script("UPDATE swapped SET price = price + 1; UPDATE nested SET id = id + 1")
    check_equal(database.run_script("SELECT id, price FROM ordered"), "2|6")
    assert "Key Lookup" in database.run_script("EXPLAIN SELECT * FROM swapped WHERE id = 2")


def test_dump_of_0_8_keeps_implicit_cast_of_lsn(database):
    """BAK-2: also for an LSN of another view or of a table."""
    database.run_script("""
        SET tessera.legacy_dump = '0.8';
        CREATE TABLE marks AS SELECT 'F/0'::pg_lsn AS lsn;
        CREATE VIEW positions AS SELECT lsn FROM marks;
        CREATE VIEW lengths AS SELECT length(lsn) FROM positions;""")
    output = database.run_script("TABLE lengths; SELECT pg_typeof(lsn) FROM positions")
    check_equal(output.splitlines(), ["3", "pg_lsn"])

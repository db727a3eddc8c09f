"""Each kind of stored definition is crossed with each kind of DDL on what it uses.

PostgreSQL 15 gives the expected results, before and after a backup and a restore.
"""

import psycopg

from harness.postgres_server import run_postgres_server
from harness.programs import run_program, run_psql
from harness.promises import check_equal, known_bug

SCHEMA = """
    CREATE TYPE level AS ENUM ('low', 'high');
    CREATE TYPE price AS (spare int, cents int, level level);
    CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
    CREATE SEQUENCE numbers MAXVALUE 1000000;
    CREATE FUNCTION halve(value numeric) RETURNS numeric IMMUTABLE LANGUAGE sql
        AS 'SELECT value / 2';
    CREATE TABLE items (
        id int PRIMARY KEY, spare level, amount int DEFAULT 5, price price DEFAULT '(0,7,low)',
        created timestamptz DEFAULT '2026-01-01 03:00+00');
    CREATE TABLE firings (id int);
    CREATE FUNCTION record_firing() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT
        AS 'BEGIN INSERT INTO firings VALUES (1); RETURN NULL; END';
    INSERT INTO items (id) VALUES (1), (2)"""
# Both are true. The first has no column.
CONSTANT_CONDITION = """
    nullif(halve(value => 5), 0) = 2.5 AND 'low' < 'high'::level AND 3::quantity = 3
    AND timestamptz '2026-01-01 05:00' > '2026-01-01 03:00+00'"""
ROW_CONDITION = """
    halve({0}amount) = 2.5 AND ({0}price).level = 'low' AND ({0}price).cents = 7
    AND {0}created < '2026-01-01 05:00'"""
CONDITION = ROW_CONDITION.format("")
INSERTION = "INSERT INTO items (id) VALUES (3)"
TRIGGER = """
    CREATE TRIGGER t AFTER UPDATE ON items FOR EACH ROW
        WHEN ({}) EXECUTE FUNCTION record_firing()"""
FIRING_PROBE = "UPDATE items SET id = id; SELECT count(*) FROM firings"
ITEM_FUNCTION = """
    CREATE FUNCTION list_items() RETURNS SETOF items STABLE LANGUAGE sql
        SET search_path FROM CURRENT AS 'SELECT * FROM items';"""
POLICY = """
    CREATE ROLE {0}; GRANT USAGE ON SCHEMA {0} TO {0}; GRANT SELECT ON items, firings TO {0};
    INSERT INTO firings VALUES (1), (4); ALTER TABLE {1} ENABLE ROW LEVEL SECURITY;
    CREATE POLICY p ON {1} USING ({2})"""
PARTITIONS = """
    ALTER TABLE items RENAME TO first_items; ALTER INDEX items_pkey RENAME TO first_key;
    CREATE TABLE items (LIKE first_items INCLUDING ALL) PARTITION BY RANGE (id);
    ALTER TABLE items ATTACH PARTITION first_items DEFAULT;"""

# The statements that create each definition, and those whose last result shows its meaning.
DEFINITIONS = {
    "check_constraint": (f"ALTER TABLE items ADD CHECK ({CONDITION})", f"{INSERTION} RETURNING id"),
    "column_default": (
        f"CREATE TABLE flags (flag bool DEFAULT ({CONSTANT_CONDITION} AND nextval('numbers') > 0))",
        "INSERT INTO flags DEFAULT VALUES RETURNING flag"),
    "generated_column": (
        f"ALTER TABLE items ADD flag bool GENERATED ALWAYS AS ({CONDITION}) STORED",
        f"{INSERTION}; SELECT count(*) FROM items WHERE flag"),
    "partial_index": (
        f"CREATE UNIQUE INDEX ON items ((id % 2)) WHERE {CONDITION}",
        f"{INSERTION} ON CONFLICT DO NOTHING RETURNING id"),
    "trigger_condition": (
        TRIGGER.format(ROW_CONDITION.format("NEW.") + " AND nextval('numbers') > 0"), FIRING_PROBE),
    "trigger_row_condition": (
        TRIGGER.format("to_jsonb(NEW) ? 'amount' AND NOT to_jsonb(OLD) ? 'threshold'"),
        FIRING_PROBE),
    "table_view": (
        f"CREATE VIEW v AS SELECT id, nextval('numbers') > 0 flag FROM items WHERE {CONDITION}",
        "TABLE v ORDER BY 1"),
    "function_view": (
        ITEM_FUNCTION + """
        CREATE VIEW v AS SELECT id, threshold
            FROM list_items() NATURAL JOIN (SELECT 1 id, 4 threshold) limits""",
        "TABLE v"),
    "derived_domain": (
        """CREATE DOMAIN flag AS bool DEFAULT (halve(5) = 2.5 AND 'low' < 'high'::level);
        CREATE DOMAIN true_flag AS flag CHECK (VALUE AND halve(5) = 2.5);
        CREATE TABLE flags (flag true_flag)""",
        "INSERT INTO flags DEFAULT VALUES RETURNING flag"),
    "domain_check": (
        """CREATE DOMAIN odd AS int DEFAULT halve(5) * 2 CHECK (halve(VALUE) % 1 = 0.5);
        CREATE TABLE counts (value odd)""",
        "INSERT INTO counts DEFAULT VALUES RETURNING value"),
    "parameter_default": (
        f"CREATE FUNCTION f(flag bool DEFAULT ({CONSTANT_CONDITION})) RETURNS bool RETURN flag",
        "SELECT f()"),
    "return_body": (
        f"CREATE FUNCTION f() RETURNS bool RETURN {CONSTANT_CONDITION} AND nextval('numbers') > 0",
        "SELECT f()"),
    "query_body": (
        f"""CREATE FUNCTION f(threshold int) RETURNS SETOF int BEGIN ATOMIC
            SELECT id FROM items WHERE {CONDITION} AND id > threshold GROUP BY id ORDER BY amount;
        END""",
        "SELECT f(1)"),
    "star_body": (
        """CREATE FUNCTION f() RETURNS SETOF text BEGIN ATOMIC
            SELECT joined::text FROM (
                SELECT * FROM items NATURAL JOIN (SELECT 1 id, 4 threshold) limits) joined;
        END""",
        "SELECT split_part(f(), ',', 1), length(f()) - length(replace(f(), ',', ''))"),
    "row_result_body": (
        "CREATE FUNCTION f() RETURNS SETOF items BEGIN ATOMIC SELECT * FROM items; END",
        "SELECT count(*) FROM f()"),
    "function_body": (
        ITEM_FUNCTION + """
        CREATE FUNCTION f(threshold int) RETURNS bigint
            RETURN (SELECT sum(amount) FROM list_items() WHERE id > threshold)""",
        "SELECT f(1)"),
    "row_parameter_body": (
        """CREATE FUNCTION f(item items) RETURNS text
            RETURN (SELECT count(*) FROM json_each(to_json(ROW((item).*))))
                || ' ' || coalesce(item.amount, 0)""",
        "SELECT f(NULL)"),
    "modification_body": (
        f"""CREATE FUNCTION f(threshold int) RETURNS SETOF int BEGIN ATOMIC
            INSERT INTO items VALUES (3, 'low', 5) ON CONFLICT ON CONSTRAINT items_pkey DO NOTHING;
            INSERT INTO items (id) VALUES (threshold)
                ON CONFLICT (id) DO UPDATE SET price.cents = excluded.amount + 2;
            UPDATE items SET (amount, created) = (SELECT 0, created) WHERE id = threshold + 1;
            DELETE FROM items WHERE {CONDITION} AND id > threshold RETURNING id;
        END""",
        "SELECT f(1)"),
    "own_policy": (
        POLICY.format("own_policy", "items", f"{CONDITION} AND id = 2"),
        "SET LOCAL ROLE own_policy; SELECT id FROM items"),
    "subquery_policy": (
        POLICY.format(
            "subquery_policy", "firings",
            f"id IN (SELECT id FROM items WHERE {CONDITION} GROUP BY id ORDER BY amount)"),
        "SET LOCAL ROLE subquery_policy; TABLE firings"),
    "function_policy": (
        ITEM_FUNCTION + POLICY.format("function_policy", "firings", """id IN (
            SELECT threshold FROM halve(8),
                list_items() NATURAL JOIN (SELECT 1 id, 4 threshold) limits WHERE halve = 4)"""),
        "SET LOCAL ROLE function_policy; TABLE firings"),
    "materialized_view": (
        f"CREATE MATERIALIZED VIEW v AS SELECT id, halve FROM items, halve(8) WHERE {CONDITION}",
        "REFRESH MATERIALIZED VIEW v; TABLE v ORDER BY 1"),
    "materialized_function_view": (
        ITEM_FUNCTION + """
        CREATE MATERIALIZED VIEW v AS SELECT id, threshold
            FROM list_items() NATURAL JOIN (SELECT 1 id, 4 threshold) limits""",
        "REFRESH MATERIALIZED VIEW v; TABLE v"),
    "exclusion_constraint": (
        f"""ALTER TABLE items ADD EXCLUDE USING gist (int8range(id % 2, id % 2 + 1) WITH &&)
            WHERE ({CONDITION})""",
        f"{INSERTION} ON CONFLICT DO NOTHING RETURNING id"),
    "partition_default": (
        PARTITIONS + f"""
        ALTER TABLE first_items ALTER amount
            SET DEFAULT ({CONSTANT_CONDITION} AND nextval('numbers') > 0)::int""",
        "INSERT INTO first_items VALUES (3) RETURNING to_jsonb(first_items) - 'created'"),
    "partition_view": (
        f"{PARTITIONS} CREATE VIEW v AS SELECT id FROM first_items WHERE {CONDITION}",
        "TABLE v ORDER BY 1"),
    "partition_body": (
        f"""{PARTITIONS} CREATE FUNCTION f(threshold int) RETURNS SETOF int BEGIN ATOMIC
            SELECT id FROM first_items WHERE {CONDITION} AND id > threshold;
        END""",
        "SELECT f(1)"),
    "partition_row_type": (
        PARTITIONS + """
        CREATE FUNCTION f(item first_items) RETURNS jsonb LANGUAGE sql
            AS 'SELECT to_jsonb(item)'""",
        "SELECT f(item) - 'created' FROM first_items item WHERE id = 1"),
}
CHANGES = [
    "ALTER TABLE items ADD threshold int DEFAULT 0",
    "ALTER TABLE items DROP spare",
    "ALTER TABLE items RENAME amount TO total",
    "ALTER TABLE items DROP created, ADD created timestamptz DEFAULT '2030-01-01 00:00+00'",
    "ALTER TABLE items ALTER id TYPE bigint",
    "ALTER TABLE items DROP CONSTRAINT items_pkey",
    "ALTER TABLE items RENAME CONSTRAINT items_pkey TO items_key",
    "CREATE FUNCTION halve(value int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT value / 2'",
    "DROP FUNCTION halve(numeric)",
    "ALTER FUNCTION halve(numeric) RENAME TO divide",
    "CREATE FUNCTION divide(value int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT value / 2'",
    "ALTER TYPE level RENAME VALUE 'low' TO 'minimal'",
    "ALTER TYPE level RENAME TO grade",
    "ALTER TYPE price ADD ATTRIBUTE threshold int",
    "ALTER TYPE price DROP ATTRIBUTE spare",
    "ALTER TYPE price RENAME ATTRIBUTE cents TO pennies",
    "ALTER DOMAIN quantity RENAME TO amount",
    "ALTER SEQUENCE numbers RENAME TO serials; CREATE SEQUENCE numbers MINVALUE -9 MAXVALUE -1",
    "DROP SEQUENCE numbers",
]
REFUSALS = {"0A000", "2BP01"}


def try_change(connection, statements):
    """Returns the SQLSTATE, or None."""
    try:
        with connection.transaction():
            connection.execute(statements)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def run_probe(connection, name):
    """Returns the probe's last rows or its SQLSTATE, under another TimeZone, and undoes it."""
    try:
        with connection.transaction(force_rollback=True):
            connection.execute(f"SET LOCAL search_path = {name}; SET LOCAL timezone = 'Asia/Tokyo'")
            for statement in DEFINITIONS[name][1].split(";"):
                cursor = connection.execute(statement)
            return cursor.fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def list_differences(tessera, postgres, name):
    """Tries each change alone, and then commits each one that both servers accept."""
    for connection in (tessera, postgres):
        connection.execute(f"CREATE SCHEMA {name}; SET search_path = {name}")
        connection.execute(f"{SCHEMA}; {DEFINITIONS[name][0]}")
    differences = []
    for change in ["SELECT", *CHANGES]:
        with tessera.transaction(force_rollback=True), postgres.transaction(force_rollback=True):
            sqlstate = try_change(tessera, change)
            if sqlstate in REFUSALS:
                continue
            # If only PostgreSQL refuses the change, the result must stay the same.
            if try_change(postgres, change) == sqlstate and sqlstate:
                continue
            actual, expected = sqlstate or run_probe(tessera, name), run_probe(postgres, name)
            if actual != expected:
                differences.append((name, change, actual, expected))
    for change in CHANGES:
        with tessera.transaction():
            if try_change(tessera, change) is None and try_change(postgres, change) is not None:
                raise psycopg.Rollback
    return differences


def test_definitions_keep_their_meaning(start_cluster, tmp_path):
    """DDL-6, PROC-1, TRG-1, TYPE-2, BAK-2, BAK-6: DDL gives PostgreSQL's result, or is refused."""
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))

    def run_probes(connection):
        return {name: run_probe(connection, name) for name in DEFINITIONS}

    with run_postgres_server() as server, server.open_connection() as postgres:
        tessera = source.open_connection()
        tessera.prepare_threshold = postgres.prepare_threshold = None
        check_equal(
            [row for name in DEFINITIONS for row in list_differences(tessera, postgres, name)], [])
        expected = run_probes(postgres)
        check_equal(run_probes(tessera), expected)

        source.run_tool("backup", tmp_path / "backup")
        target.run_tool("restore", tmp_path / "backup")
        check_equal(run_probes(target.open_connection()), expected)

        dump = run_program("pg_dump", "--no-owner", environment=source.get_tool_environment())
        postgres.execute(f"DROP SCHEMA {', '.join(DEFINITIONS)} CASCADE")
        run_psql(dump.stdout, server.get_environment())
        check_equal(run_probes(postgres), expected)


def test_dumped_view_keeps_later_json_key(database):
    """BAK-2, BAK-6: a whole row of a function has the name of a later column after a restore."""
    database.run_script(
        """
        CREATE TABLE items AS SELECT 1 AS id;
        CREATE TABLE labels AS SELECT 'a' AS label;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items';
        CREATE VIEW documents AS SELECT to_jsonb(r) FROM list_items() r;
        CREATE VIEW labeled AS SELECT id, label FROM list_items(), labels;
        CREATE VIEW labeled_documents AS SELECT to_jsonb(r), label FROM list_items() r, labels;
        CREATE VIEW aliased AS SELECT (r).* FROM list_items() r (number);
        SET tessera.legacy_dump = '0.8';
        CREATE VIEW alias_field AS
            SELECT (s.r).number FROM (SELECT r FROM ROWS FROM (list_items()) r (number)) s;
        ALTER TABLE items ADD label text DEFAULT 'b';"""
    )
    target = database.create_database()
    target.run_script(run_program("pg_dump", environment=database.get_tool_environment()).stdout)
    output = target.run_script("""
        TABLE documents; TABLE labeled; TABLE labeled_documents;
        SELECT number FROM aliased; TABLE alias_field;
        SELECT to_jsonb(r) FROM list_items() r (number)""")
    document = '{"id": 1, "label": "b"}'
    check_equal(output.splitlines(), [document, "1|a", f"{document}|a", "1", "1", document])


def test_row_with_ordinality_has_later_field(database):
    """DDL-6: the whole row of a function WITH ORDINALITY gains no later field in a view."""
    output = database.run_script(
        """
        CREATE TABLE items AS SELECT 1 AS id;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items';
        CREATE VIEW documents AS SELECT to_jsonb(r) FROM list_items() WITH ORDINALITY r;
        ALTER TABLE items ADD label text DEFAULT 'b';
        TABLE documents"""
    )
    check_equal(output, '{"id": 1, "ordinality": 1}')
    target = database.create_database()
    target.run_script(run_program("pg_dump", environment=database.get_tool_environment()).stdout)
    check_equal(target.run_script("TABLE documents"), output)


def test_body_with_numbered_row_prevents_new_field(database):
    """DDL-6: a body cannot hide a later field from such a row, so ADD COLUMN is refused."""
    database.run_script(
        """
        CREATE TABLE items AS SELECT 1 AS id;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items';
        CREATE FUNCTION get_document() RETURNS jsonb
            RETURN (SELECT to_jsonb(r) FROM list_items() WITH ORDINALITY r)"""
    )
    database.run_script("ALTER TABLE items ADD label text", check=False)
    check_equal(database.run_script("SELECT get_document()"), '{"id": 1, "ordinality": 1}')


def test_alias_renames_field_in_view(database):
    """SQL-1: the whole row of a function has the field names of its result type, also in a view."""
    output = database.run_script(
        """
        CREATE TABLE items AS SELECT 1 AS id;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items';
        CREATE VIEW documents AS SELECT to_jsonb(r) FROM list_items() r (number);
        TABLE documents"""
    )
    check_equal(output, '{"id": 1}')


def test_aliased_rows_keep_meaning_in_dump(database, get_module_cluster):
    """UPG-4, BAK-2: the aliases in the text of 0.6 rename fields, and those of new text do not."""
    definitions = """
        CREATE VIEW {0}_view AS SELECT to_jsonb(r) FROM list_items() r (number);
        CREATE FUNCTION {0}_body() RETURNS jsonb
            RETURN (SELECT to_jsonb(r) FROM list_items() r (number));"""
    database.run_script(f"""
        CREATE TABLE items AS SELECT 1 AS id;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE public.items';
        {definitions.format("new")}
        SET tessera.legacy_dump = '0.6';
        {definitions.format("old")}""")
    query = "TABLE old_view; SELECT old_body(); TABLE new_view; SELECT new_body()"
    expected = ['{"number": 1}'] * 2 + ['{"id": 1}'] * 2
    check_equal(database.run_script(query).splitlines(), expected)
    dump = run_program("pg_dump", environment=database.get_tool_environment()).stdout
    copy = get_module_cluster(64).create_database()
    copy.run_script(dump)
    check_equal(copy.run_script(query).splitlines(), expected)


def test_alias_renames_field_in_dump_of_postgres(database, postgres):
    """SQL-1: in a dump of PostgreSQL, a whole row has the field names of the function's type."""
    environment = postgres.get_environment()
    run_psql("CREATE DATABASE aliased_rows", environment)
    environment["PGDATABASE"] = "aliased_rows"
    run_psql(
        """
        CREATE TABLE items AS SELECT 1 AS id, 2 AS price;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE public.items';
        CREATE VIEW documents AS SELECT to_jsonb(r), number FROM list_items() AS r (number);
        CREATE VIEW nested_documents AS
            SELECT to_jsonb(s), (s."Row").id
            FROM (SELECT "Row" FROM list_items() AS "Row" (price, id)) AS s;
        CREATE FUNCTION get_document() RETURNS jsonb
            RETURN (SELECT to_jsonb(r) FROM list_items() AS r (number));""",
        environment,
    )
    query = "TABLE documents; TABLE nested_documents; SELECT get_document();"
    expected = run_psql(query, environment)
    for options in ([], ["--quote-all-identifiers"]):
        target, copy = database.create_database(), database.create_database()
        dump = run_program("pg_dump", "--no-owner", *options, environment=environment).stdout
        target.run_script(dump)
        check_equal(target.run_script(query), expected)
        copy.run_script(run_program("pg_dump", environment=target.get_tool_environment()).stdout)
        check_equal(copy.run_script(query), expected)


def test_unchecked_definitions_ignore_aliases(check_sql_case):
    """SQL-1: the settings of pg_dump do not give aliases their former meaning."""
    check_sql_case()


def test_dumped_view_expands_two_rows_of_one_subquery(database):
    """UPG-4: in the text of 0.6, each row has its own aliases, also beside another one."""
    output = database.run_script(
        """
        CREATE TABLE items AS SELECT 1 AS id;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE items';
        SET tessera.legacy_dump = '0.6';
        CREATE VIEW expansions AS SELECT a, b FROM (
            SELECT (s.x).*, (s.y).* FROM (SELECT x, y FROM list_items() x (a), list_items() y (b)) s
        ) q;
        TABLE expansions""",
        check=False,
    )
    check_equal(output, "1|1")


def test_type_change_resolves_overload(check_sql_case):
    """SQL-1: after ALTER COLUMN TYPE, checks and indexes call the overload for the new type."""
    check_sql_case()


def test_call_argument_needs_execute_for_all_checks(check_sql_case):
    """SQL-1: in an argument of CALL, populate_record needs EXECUTE only for the checks that run."""
    check_sql_case()


@known_bug
def test_default_needs_execute_for_all_checks(check_sql_case):
    """In a column's default, populate_record needs EXECUTE only for the checks that run."""
    check_sql_case()


def test_dumped_view_expands_rows_with_two_alias_lists(database):
    """UPG-4: in the text of 0.6, each (row).* has the aliases of its own function."""
    output = database.run_script(
        """
        CREATE TABLE items AS SELECT 1 AS id;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items';
        SET tessera.legacy_dump = '0.6';
        CREATE VIEW expansions AS
            SELECT a FROM (SELECT (s.r).* FROM (SELECT r FROM list_items() r (a)) s) q UNION ALL
            SELECT b FROM (SELECT (s.r).* FROM (SELECT r FROM list_items() r (b)) s) q;
        TABLE expansions""",
        check=False,
    )
    check_equal(output.splitlines(), ["1", "1"])


def test_body_selects_field_by_alias(database):
    """UPG-4: the text of a body that release 0.5 has stored or dumped keeps its meaning."""
    output = database.run_script(
        """
        CREATE TABLE items AS SELECT 1 AS id, 5 AS price;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items';
        SET tessera.legacy_dump = '0.5';
        CREATE FUNCTION get_number() RETURNS int
            RETURN (SELECT (s.r).number FROM (SELECT r FROM list_items() r (number)) s);
        SELECT get_number()""",
        check=False,
    )
    check_equal(output, "1")

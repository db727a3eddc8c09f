"""A dump means the same in PostgreSQL 15."""

import pytest

from harness.postgres_server import run_postgres_server
from harness.programs import run_program, run_psql
from harness.promises import check_equal


@pytest.fixture
def postgres_environment():
    """The PG* variables of an empty PostgreSQL server that has the role `tessera`."""
    with run_postgres_server() as server:
        run_psql("CREATE ROLE tessera SUPERUSER", server.get_environment())
        yield server.get_environment()


SCHEMA = """
    CREATE EXTENSION citext;
    CREATE TABLE buyers (email citext CHECK (email <> 'root@example.com'), state citext);
    CREATE UNIQUE INDEX ON buyers (lower(email::text)) WHERE state = 'active';
    CREATE TABLE bans (email citext);
    CREATE VIEW banned_buyers AS
        SELECT b.email FROM buyers b JOIN bans ON b.email = bans.email;
    INSERT INTO buyers VALUES ('Ann@Example.com', 'active');
    INSERT INTO bans VALUES ('ann@example.com');"""
CHECKS = r"""
    \set VERBOSITY sqlstate
    SELECT count(*) || ' banned' FROM banned_buyers;
    INSERT INTO buyers VALUES ('ROOT@example.com') RETURNING 'inserted';
    INSERT INTO buyers VALUES ('ann@example.com', 'Active') RETURNING 'inserted';"""


def test_pg_dump_makes_citext_case_sensitive(start_cluster, postgres_environment):
    """BAK-6, DDL-6: restored views, checks and indexes compare citext without case."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(SCHEMA)
    dump = run_program(
        "pg_dump", "--no-security-labels", environment=cluster.get_tool_environment()
    )
    run_psql(dump.stdout, postgres_environment)
    check_equal(
        run_psql(CHECKS, postgres_environment, check=False), cluster.run_script(CHECKS, check=False)
    )


QUERY = "SELECT array_agg(totals ORDER BY region) FROM totals"


def test_pg_dump_quotes_grouping(start_cluster, postgres_environment):
    """BAK-6: a view that calls GROUPING is restored."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(
        """
        CREATE TABLE sales AS SELECT 'east' region, 5 cents;
        CREATE VIEW totals AS SELECT region, GROUPING(region) is_total,
            sum(cents) FROM sales GROUP BY ROLLUP (region);"""
    )
    dump = run_program(
        "pg_dump", "--no-security-labels", environment=cluster.get_tool_environment()
    )
    output = run_psql(dump.stdout, postgres_environment, check=False)
    errors = [line for line in output.splitlines() if "ERROR" in line]
    check_equal(
        errors[0] if errors else run_psql(QUERY, postgres_environment), cluster.run_script(QUERY)
    )


def test_pg_dump_has_private_index_option(start_cluster, postgres_environment):
    """BAK-6: an index that was created WITH (global = true) is restored."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script("CREATE TABLE t (id int); CREATE INDEX ON t (id) WITH (global = true);")
    dump = run_program(
        "pg_dump", "--no-security-labels", environment=cluster.get_tool_environment()
    )
    output = run_psql(dump.stdout, postgres_environment, check=False)
    check_equal([line for line in output.splitlines() if "ERROR" in line], [])


def test_dump_keeps_private_options_for_tessera(start_cluster, postgres_environment, tmp_path):
    """BAK-2, BAK-6: PostgreSQL ignores Tessera's options, and Tessera restores them."""
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
    source.run_script(
        """
        CREATE TABLE t (id int, note text) WITH (speculative_increments, fillfactor = 50);
        CREATE INDEX ON t (id) WITH (global = true);
        CREATE INDEX ON t (id) WITH (global = true) WHERE id > 0;
        CREATE INDEX ON t (id) WHERE note = '/* tessera: global */';"""
    )
    query = "SELECT indexdef FROM pg_indexes UNION SELECT label FROM pg_seclabels ORDER BY 1"
    expected = source.run_script(query)
    assert expected.count("global='true'") == 2 and "speculative_increments" in expected
    environment = source.get_tool_environment()
    dump = run_program("pg_dump", "--no-security-labels", environment=environment)
    run_psql(dump.stdout, postgres_environment)

    source.run_tool("backup", tmp_path / "backup")
    target.run_tool("restore", tmp_path / "backup")
    check_equal(target.run_script(query), expected)
    database = target.create_database()
    database.run_script(run_program("pg_dump", environment=environment).stdout)
    check_equal(database.run_script(query), expected)


def test_pg_dump_keeps_compound_citext_comparisons(start_cluster, postgres_environment):
    """BAK-6: a view keeps the meaning of citext in rows, in NULLIF and beside text operands."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(
        """
        CREATE EXTENSION citext;
        CREATE TABLE people (id int, name citext, alias text);
        INSERT INTO people VALUES (1, 'alice', 'x'), (2, 'bob', 'BOB'), (3, 'Eve', NULL);
        CREATE VIEW comparisons AS SELECT id, name IN ('ALICE', alias) a,
            name NOT IN ('ALICE', 'y', alias) b, name BETWEEN 'B' AND alias c,
            name NOT BETWEEN 'B' AND alias d, CASE name WHEN 'ALICE' THEN 1 WHEN alias THEN 2 END e,
            NULLIF(name, 'ALICE'), NULLIF(name, 'x') = 'BOB' f, (id, name) = (1, 'ALICE') g,
            (name, alias) < ('B', 'a') h, (id, name) IN ((1, 'ALICE'), (3, 'eve')) i,
            (name, alias) IS DISTINCT FROM ('EVE', NULL) j,
            name NOT IN (alias, NULL, 'ALICE') l, NULLIF('ALICE', name) m,
            (SELECT "nullif" FROM (SELECT NULLIF(name, 'BOB')) nested) k FROM people;"""
    )
    query = "TABLE comparisons ORDER BY id"
    dump = run_program("pg_dump", environment=cluster.get_tool_environment())
    run_psql(dump.stdout, postgres_environment)
    check_equal(run_psql(query, postgres_environment), cluster.run_script(query))
    database = cluster.create_database()
    database.run_script(dump.stdout)
    check_equal(database.run_script(query), cluster.run_script(query))


def test_pg_dump_makes_citext_join_case_sensitive(database, postgres_environment):
    """BAK-6: a restored view compares citext without case in JOIN USING."""
    database.run_script(
        f"{SCHEMA} CREATE VIEW matches AS SELECT count(*) FROM buyers JOIN bans USING (email)")
    dump = run_program("pg_dump", environment=database.get_tool_environment())
    run_psql(dump.stdout, postgres_environment)
    query = "TABLE matches"
    check_equal(run_psql(query, postgres_environment), database.run_script(query))


JOIN_SCHEMA = """
    CREATE EXTENSION citext;
    CREATE TABLE a (email citext, id int, x int);
    CREATE TABLE b (email citext, id bigint, y int);
    CREATE TABLE c (email text, z int);
    INSERT INTO a VALUES ('Ann', 1, 1), ('bob', 2, 2), ('Eve', 3, 3), (NULL, 4, 4);
    INSERT INTO b VALUES ('ANN', 1, 5), ('BOB', 2, 6), ('Joe', 3, 7);
    INSERT INTO c VALUES ('Ann', 8), ('Bob', 9);"""
JOIN_QUERIES = [
    *(f"SELECT * FROM a NATURAL {kind} JOIN b" for kind in ("INNER", "LEFT", "RIGHT", "FULL")),
    "SELECT email::text, count(*) FROM a FULL JOIN b USING (email) GROUP BY email",
    "SELECT DISTINCT email FROM a FULL JOIN b USING (email) WHERE email <> 'JOE' ORDER BY email",
    "SELECT * FROM a NATURAL FULL JOIN b NATURAL JOIN b other LEFT JOIN c USING (email)",
    "SELECT * FROM a NATURAL FULL JOIN (b NATURAL FULL JOIN a other)",
    "SELECT * FROM a NATURAL JOIN b NATURAL JOIN (SELECT 1 w) disjoint",
    "SELECT -id AS id, email FROM a NATURAL JOIN b ORDER BY id LIMIT 1",
    "SELECT (SELECT email), (SELECT id + 1) n FROM a NATURAL FULL JOIN b",
    "SELECT l.email FROM a FULL JOIN b USING (email), LATERAL (SELECT email) l",
    "WITH j AS (SELECT email FROM a JOIN b USING (email)) SELECT email FROM j UNION SELECT 'x'",
    "SELECT rank() OVER (ORDER BY email) FROM a NATURAL JOIN b WHERE (email, id) <> ('ann', 1)",
]


def check_dumped_joins(queries, database, postgres_environment):
    """Compares the rows of each query's view with those in both servers after loading a dump."""
    views = "".join(f"CREATE VIEW v{index} AS {text};" for index, text in enumerate(queries))
    database.run_script(JOIN_SCHEMA + views)
    script = "".join(
        f'SELECT {index}, to_json(v)::text COLLATE "C" FROM v{index} v ORDER BY 2;'
        for index in range(len(queries)))
    expected = database.run_script(script)
    dump = run_program("pg_dump", environment=database.get_tool_environment()).stdout
    target = database.create_database()
    target.run_script(dump)
    check_equal(target.run_script(script), expected)
    run_psql(dump, postgres_environment)
    check_equal(run_psql(script, postgres_environment), expected)


def test_pg_dump_keeps_citext_join_columns(database, postgres_environment):
    """BAK-6: a join that is dumped with ON keeps its rows and column names."""
    check_dumped_joins(JOIN_QUERIES, database, postgres_environment)


def test_pg_dump_makes_aliased_citext_join_case_sensitive(database, postgres_environment):
    """BAK-6: the same for a join that has an alias."""
    queries = [
        "SELECT * FROM (a NATURAL JOIN b) j",
        "SELECT email, y FROM (a FULL JOIN b USING (email)) j WHERE email <> 'JOE'",
        "SELECT * FROM (a FULL JOIN b USING (email)) j (address, first_id)",
        "SELECT * FROM ((a NATURAL LEFT JOIN b) i NATURAL FULL JOIN b other) j",
        "SELECT z, j::text FROM c JOIN (a NATURAL JOIN b) j USING (email)",
        "SELECT * FROM (a CROSS JOIN (SELECT 1 w) one) j NATURAL JOIN b",
        "SELECT * FROM (a NATURAL JOIN b JOIN LATERAL (SELECT id + 1 n) l ON email = 'ANN') j",
        "SELECT (SELECT count(*) FROM (a NATURAL JOIN b) j WHERE y < z - 2) FROM c",
    ]
    check_dumped_joins(queries, database, postgres_environment)


def test_dumped_aliased_joins_load_into_tessera(database):
    """BAK-2: a join stays valid where no subquery can replace it."""
    database.run_script(JOIN_SCHEMA + """
        ALTER TABLE a ADD PRIMARY KEY (x);
        CREATE VIEW v AS SELECT email FROM (a NATURAL JOIN b) j GROUP BY x;
        CREATE VIEW w AS SELECT n FROM c, (a NATURAL JOIN b CROSS JOIN abs(z) n) j""")
    target = database.create_database()
    dump = run_program("pg_dump", environment=database.get_tool_environment())
    target.run_script(dump.stdout)
    query = "TABLE v ORDER BY 1; TABLE w ORDER BY 1"
    check_equal(target.run_script(query), database.run_script(query))


def test_pg_dump_makes_mixed_citext_list_case_sensitive(database, postgres_environment):
    """BAK-6: a view keeps the meaning of citext beside casts and computed text operands."""
    expressions = [
        "a.email IN ('ANN', upper(c.email))",
        "a.email NOT IN ('ANN'::citext, 'EVE', c.email || '')",
        "a.email IN ('ANN', 'Eve'::text, b.email)",
        "a.email IN ('ANN', 'Eve'::text)",
        "'ANN' IN (a.email, c.email)",
        "(SELECT a.email IN ('ANN', c.email))",
        "COALESCE(a.email, 'joe') IN (b.email, c.email)",
        "(a.email, 1) IN ((b.email, 1), (c.email, 1))",
        "a.email BETWEEN SYMMETRIC 'C' AND c.email",
        "CASE c.email::citext WHEN b.email THEN 1 WHEN 'ann'::text THEN 2 END",
        "CASE 'ANN' WHEN a.email THEN 1 END",
        "NULLIF(c.email::citext, b.email)",
    ]
    queries = [f"SELECT x, y, z, {text} AS result FROM a, b, c" for text in expressions]
    queries.append("SELECT x, max(a.email) IN ('EVE', max(c.email)) FROM a, c GROUP BY x")
    check_dumped_joins(queries, database, postgres_environment)


@pytest.mark.parametrize(
    "condition, expected_output",
    [
        ("login IS DISTINCT FROM 'root' AND nullif(login, 'root') IS NOT NULL"
         " AND CASE login WHEN 'root' THEN false ELSE true END", "ROOT"),
        ("(login, 1) <> ('root', 1) OR (login, login) < ('root', 'root')"
         " OR (1, login) NOT IN ((1, 'root'), (2, 'admin'))", "23514"),
        ("ROW(users.*) <> ROW('root')", "23514"),
    ],
    ids=["keywords", "rows", "whole_row"],
)
def test_citext_check_dumps_as_in_postgres(
    database, postgres_environment, condition, expected_output
):
    """BAK-6: a dumped check respects the case of citext only where PostgreSQL's own dump does.

    IS DISTINCT FROM, NULLIF and CASE cannot name their operator's schema.
    """
    definitions = f"""
        CREATE EXTENSION citext; CREATE TABLE users (login citext CHECK ({condition}))"""
    script = "\\set VERBOSITY sqlstate\nINSERT INTO users VALUES ('ROOT') RETURNING login"
    database.run_script(definitions)
    run_psql(definitions, postgres_environment)
    assert "23514" in database.run_script(script, check=False)
    assert "23514" in run_psql(script, postgres_environment, check=False)
    for environment in (postgres_environment, database.get_tool_environment()):
        dump = run_program("pg_dump", environment=environment)
        run_psql("DROP TABLE users; DROP EXTENSION citext", postgres_environment)
        run_psql(dump.stdout, postgres_environment)
        assert expected_output in run_psql(script, postgres_environment, check=False)


def test_pg_dump_makes_volatile_citext_list_case_sensitive(database, postgres_environment):
    """BAK-6: a volatile citext value in a list that also has text is compared without case."""
    database.run_script("""
        CREATE EXTENSION citext; CREATE TABLE users AS SELECT 'Eve'::citext AS login;
        CREATE VIEW matches AS SELECT CASE WHEN random() < 2 THEN 'EVE'::citext END
            IN (login, 'root'::text) AS is_match FROM users""")
    assert database.run_script("TABLE matches") == "t"
    dump = run_program("pg_dump", environment=database.get_tool_environment())
    run_psql(dump.stdout, postgres_environment)
    check_equal(run_psql("TABLE matches", postgres_environment), "t")


def test_pg_dump_keeps_volatile_citext_operands(database, postgres_environment):
    """BAK-6: IN and BETWEEN choose an operator for each operand, whatever the first one is."""
    operands = [
        "CASE WHEN random() < 2 THEN a.email END",
        "(SELECT other.email FROM a other WHERE other.x = a.x)",
    ]
    templates = [
        "{} IN (b.email, c.email)",
        "{} NOT IN ('EVE', 'JOE', b.email, c.email)",
        "{} BETWEEN b.email AND c.email",
        "{} NOT BETWEEN SYMMETRIC c.email AND b.email",
        "({}, 1) IN ((b.email, 1), (c.email, 1))",
    ]
    queries = [
        f"SELECT x, y, z, {template.format(operand)} AS result FROM a, b, c"
        for operand in operands
        for template in templates
    ]
    check_dumped_joins(queries, database, postgres_environment)


def test_pg_dump_keeps_citext_row_subqueries(database, postgres_environment):
    """BAK-6: a row's comparison with a subquery ignores case only for pairs of citext."""
    expressions = [
        "(email, id) IN (SELECT email, id FROM b)",
        "(id, email) NOT IN (SELECT id, email FROM b WHERE y > x)",
        "(email, email) = ANY (SELECT b.email, c.email FROM b, c)",
        "(email, id) <= ALL (SELECT email, id FROM b)",
        "(email, id) >= ANY (SELECT email, id FROM b ORDER BY y LIMIT 1)",
        "(email, id, 5) IN (SELECT * FROM b)",
        "('ann', id) IN (SELECT email, id FROM b NATURAL JOIN a other)",
        "(email, id) IN (VALUES ('ANN', 1), ('EVE'::citext, 3))",
        "(email, id) IN (SELECT 'EVE', 3 UNION SELECT email, id FROM b)",
        "(email, id) IN (SELECT email, id FROM b UNION SELECT email, z FROM c)",
        "(email, id) IN (VALUES ('ANN', 1) UNION SELECT email, id FROM b)",
        "(email, id, 5, email) IN (SELECT (b).*, 'ANN'::citext FROM b)",
        "ROW(a.*) IN (SELECT email, id, 1 FROM b)",
    ]
    queries = [f"SELECT x, {text} AS result FROM a" for text in expressions]
    check_dumped_joins(queries, database, postgres_environment)


def test_pg_dump_uses_column_type_of_subquery(database, postgres_environment):
    """BAK-2, BAK-6: the operator depends on the subquery's type, not that of its first branch."""
    subqueries = [
        "VALUES ('ANN')",
        "SELECT 'ANN'",
        "SELECT email FROM b UNION SELECT email FROM c",
        "SELECT 'EVE' UNION SELECT email FROM b",
    ]
    queries = [f"SELECT x FROM a WHERE email IN ({text})" for text in subqueries]
    check_dumped_joins(queries, database, postgres_environment)


def test_dumped_record_expansion_loads_into_tessera(database):
    """BAK-2: an expanded record whose first field is citext does not become a call's argument."""
    database.run_script(JOIN_SCHEMA + """
        CREATE VIEW v AS SELECT x FROM (SELECT x, a AS record FROM a) nested
        WHERE ROW((record).*) = ROW((record).*)
            AND ROW((record).*) IN (SELECT email, id, 1 FROM b)""")
    target = database.create_database()
    target.run_script(run_program("pg_dump", environment=database.get_tool_environment()).stdout)
    check_equal(target.run_script("TABLE v"), "1")


def test_pg_dump_makes_expanded_citext_row_case_sensitive(database, postgres_environment):
    """BAK-6: the citext fields of an expanded record are compared without case."""
    query = """
        SELECT x FROM (SELECT x, a AS record FROM a) nested
        WHERE ROW((record).*) IN (SELECT email, id, 1 FROM b)"""
    check_dumped_joins([query], database, postgres_environment)


def test_pg_dump_keeps_citext_in_unexpanded_rows(database, postgres_environment):
    """BAK-6: the same for duplicate column names, and for a comparison of two rows."""
    duplicates = "(SELECT email, id AS email FROM a) d"
    records = "(SELECT x, a AS record FROM a) nested"
    queries = [
        f"SELECT count(*) FROM {duplicates} WHERE ROW(d.*) IN (SELECT email, id FROM b)",
        f"SELECT y FROM {duplicates}, b WHERE ROW(d.*) = ROW(b.email, b.id)",
        f"SELECT x FROM {records} WHERE ROW(0, (record).*) IN ((0, 'ANN', 1, 1), (0, 'eve', 3, 3))",
        f"SELECT x, y FROM {records}, b WHERE ROW((record).*) < ROW(b.*)",
    ]
    check_dumped_joins(queries, database, postgres_environment)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT x FROM a JOIN b USING (email)",
        "SELECT x FROM a WHERE x = 1 AND NULLIF((SELECT email), 'ANN') IS NULL",
        "SELECT x FROM a WHERE CASE (SELECT email) WHEN 'ANN' THEN 1 WHEN ''::text THEN 2 END = 1",
    ],
    ids=["using", "nullif", "case"],
)
def test_postgres_dumps_citext_keywords_with_case(postgres_environment, query):
    """The forms that the manual lists as respecting case do so in PostgreSQL's own dump too."""
    run_psql(f"{JOIN_SCHEMA} CREATE VIEW matches AS {query}", postgres_environment)
    script = "SELECT EXISTS (TABLE matches)"
    assert run_psql(script, postgres_environment) == "t"
    dump = run_program("pg_dump", "--clean", environment=postgres_environment)
    run_psql(dump.stdout, postgres_environment)
    assert run_psql(script, postgres_environment) == "f"


def test_dumped_exclusion_compares_citext(database, postgres_environment):
    """BAK-6: the constraint names the extension's operator, which is outside the search path."""
    database.run_script("CREATE EXTENSION citext; CREATE TABLE t (c citext, EXCLUDE (c WITH =))")
    dump = run_program("pg_dump", environment=database.get_tool_environment()).stdout
    for environment in (postgres_environment, database.create_database().get_tool_environment()):
        run_psql(dump, environment)
        output = run_psql("INSERT INTO t VALUES ('a'), ('A')", environment, check=False)
        assert "violates exclusion constraint" in output


def test_dump_of_postgres_repeats_check_of_partition(database, postgres_environment):
    """BAK-6: a partition has validated its parent's NOT VALID check, so the dump has it twice."""
    run_psql("""
        SET ROLE tessera;
        CREATE TABLE t (id int) PARTITION BY LIST (id);
        ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0) NOT VALID;
        CREATE TABLE part (LIKE t INCLUDING CONSTRAINTS);
        ALTER TABLE t ATTACH PARTITION part DEFAULT""", postgres_environment)
    database.run_script(run_program("pg_dump", environment=postgres_environment).stdout)
    script = r"""\set VERBOSITY sqlstate
        INSERT INTO part VALUES (0);
        ALTER TABLE t DROP CONSTRAINT positive; INSERT INTO part VALUES (0) RETURNING id;
        ALTER TABLE part ADD CONSTRAINT small CHECK (id < 9);
        ALTER TABLE t ADD CONSTRAINT small CHECK (id < 8)"""
    check_equal(database.run_script(script, check=False),
                run_psql(script, postgres_environment, check=False))


def test_partitions_inherit_primary_key_of_partition(database, postgres_environment):
    """BAK-6: the root has no primary key. PostgreSQL needs one to publish deletions."""
    script = """
        CREATE TABLE root (id int) PARTITION BY LIST (id);
        CREATE TABLE middle PARTITION OF root DEFAULT PARTITION BY LIST (id);
        ALTER TABLE middle ADD PRIMARY KEY (id);
        CREATE TABLE leaf PARTITION OF middle DEFAULT;
        CREATE TABLE former PARTITION OF middle FOR VALUES IN (1);
        ALTER TABLE middle DETACH PARTITION former"""
    query = "SELECT conname, contype FROM pg_constraint WHERE conrelid >= 16384 ORDER BY 1"
    expected = ["former_pkey|p", "leaf_pkey|p", "middle_pkey|p"]
    database.run_script(script)
    dump = run_program("pg_dump", environment=database.get_tool_environment()).stdout
    for environment in (postgres_environment, database.create_database().get_tool_environment()):
        check_equal(run_psql(dump + query, environment).split(), expected)

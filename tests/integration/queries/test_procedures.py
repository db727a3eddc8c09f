"""Procedures across sessions, protocols and backups. See also tests/sql/cases/procedures.sql."""

import asyncio

import asyncpg
import pytest

from harness.promises import check_equal
from harness.statements import get_sqlstate


def define_procedure(signature, body=""):
    return f"CREATE OR REPLACE PROCEDURE {signature} LANGUAGE plpgsql AS $p$ BEGIN {body} END $p$;"


def test_parameter_types_are_inferred(database):
    async def run_client():
        connection = await asyncpg.connect(**database.get_asyncpg_options())
        await connection.execute(
            "CREATE TYPE state AS ENUM ('new');"
            + define_procedure("label(INOUT n bigint, s state, OUT t text)",
                               "n := n + 1; COMMIT; t := s;")
        )
        statement = await connection.prepare("CALL label($2, t => $1, s => $3)")
        check_equal([type_.name for type_ in statement.get_parameters()], ["text", "int8", "state"])
        check_equal(tuple((await statement.fetch(None, 1, "new"))[0]), (2, "new"))
        check_equal(statement.get_statusmsg(), "CALL")
        await connection.execute("ALTER TYPE state ADD VALUE 'paid'")
        check_equal(tuple(await statement.fetchrow(None, 2, "paid")), (3, "paid"))
        await connection.close()

    asyncio.run(run_client())


def test_prepared_calls_follow_ddl_on_all_coordinators(database):
    connections = [database.open_connection(index % 2) for index in range(6)]
    signature = "read_value(n {}, OUT result text)"
    select = "SELECT value INTO result FROM items;"
    for statement, expected in [
        (define_procedure(signature.format("bigint"), "result := 'first';"), "first"),
        (define_procedure(signature.format("bigint"), "result := 'second';"), "second"),
        ("CREATE TABLE items AS SELECT 1 AS value;"
         + define_procedure(signature.format("int"), select), "1"),
        ("ALTER TABLE items ALTER value TYPE numeric(2, 1)", "1.0"),
        ("DROP TABLE items; CREATE VIEW items AS SELECT 'view' AS value", "view"),
        ("DROP PROCEDURE read_value(int)", "second"),
    ]:
        connections[0].execute(statement)
        for connection in connections:
            rows = connection.execute("CALL read_value(1, NULL)", prepare=True).fetchall()
            check_equal(rows, [(expected,)])


def test_sessions_do_not_share_plans_of_private_tables(database):
    connections = [database.open_connection() for _ in range(6)]
    connections[0].execute(define_procedure("read_item(OUT n int)", "SELECT id INTO n FROM item;"))
    for index, connection in enumerate(connections):
        connection.execute(f"CREATE TEMP TABLE item AS SELECT {index} AS id")
    for index, connection in list(enumerate(connections)) * 2:
        check_equal(connection.execute("CALL read_item(NULL)").fetchall(), [(index,)])


def test_calls_and_ddl_need_privileges(database):
    database.create_role("caller")
    owner, caller = database.open_connection(), database.open_role_connection("caller")
    definition = define_procedure("clear_items()", "DELETE FROM items;")
    owner.execute("CREATE TABLE items (id int);" + definition)
    for change, expected in [
        ("GRANT CREATE ON SCHEMA public TO caller", "42501"),
        ("GRANT DELETE ON items TO caller", "00000"),
        ("REVOKE EXECUTE ON PROCEDURE clear_items FROM PUBLIC", "42501"),
        ("GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO caller", "42501"),
        ("GRANT EXECUTE ON ALL PROCEDURES IN SCHEMA public TO caller", "00000"),
    ]:
        owner.execute(change)
        owner.execute("CALL clear_items()")
        check_equal(get_sqlstate(caller, "CALL clear_items()"), expected)
    for statement in (definition, "DROP PROCEDURE clear_items",
                      "ALTER PROCEDURE clear_items() OWNER TO caller"):
        check_equal(get_sqlstate(caller, statement), "42501")
    owner.execute("REVOKE ALL ON ALL ROUTINES IN SCHEMA public FROM caller")
    caller.execute(define_procedure("clear_items(n int)"))
    owner.execute("REVOKE ALL ON items FROM caller; REVOKE ALL ON SCHEMA public FROM caller")
    check_equal(get_sqlstate(owner, "DROP ROLE caller"), "2BP01")
    owner.execute("DROP OWNED BY caller; DROP ROLE caller; CALL clear_items()")
    check_equal(get_sqlstate(owner, "CALL clear_items(1)"), "42883")


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE PROCEDURE p() LANGUAGE c AS 'library'",
        *map(define_procedure, ["p() SET role = postgres", "p(anyrange)"]),
    ],
)
def test_unsupported_definition_is_refused(database, statement):
    check_equal(get_sqlstate(database.open_connection(), statement), "0A000")


def test_backup_keeps_procedures(start_cluster, tmp_path):
    source, target = start_cluster(threads=1), start_cluster(threads=1)
    source.run_script(
        "CREATE ROLE clerk; CREATE SCHEMA shop; CREATE TYPE shop.state AS ENUM ('new');"
        "CREATE TABLE shop.orders (id int); CREATE SEQUENCE shop.numbers;"
        + define_procedure(
            """shop."Odd $$ name"(OUT t text, o shop.orders DEFAULT NULL,
                s shop.state DEFAULT 'new', n bigint DEFAULT nextval('shop.numbers'))""",
            "-- It's (unbalanced;\n t := $$a;'$$ || $3 || n || '\n\\x';")
        + define_procedure("shop.ship(int)") + define_procedure("shop.ship(char)")
        + """ALTER PROCEDURE shop.ship(int) OWNER TO clerk;
        REVOKE ALL ON PROCEDURE shop.ship(char) FROM PUBLIC;
        GRANT EXECUTE ON PROCEDURE shop."Odd $$ name" TO clerk;
        COMMENT ON PROCEDURE shop.ship(char) IS 'costs $5';
        SET check_function_bodies = off;"""
        + define_procedure("invalid()", "IF")
    )
    source.run_tool("backup", tmp_path / "backup")
    target.run_tool("restore", tmp_path / "backup")
    query = """SELECT pg_get_functiondef(oid), proowner::regrole, proacl,
        obj_description(oid, 'pg_proc') FROM pg_proc WHERE prokind = 'p' ORDER BY 1"""
    check_equal(target.run_script(query), source.run_script(query))
    check_equal(target.run_script('CALL shop."Odd $$ name"(NULL)'), "a;'new1\n\\x")

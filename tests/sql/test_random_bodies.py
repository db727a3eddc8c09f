"""A random statement has the same result in a BEGIN ATOMIC body, after ADD COLUMN and once printed.

Each seed gives one statement, and TESSERA_SEED_COUNT sets their number.
"""

from contextlib import closing
from typing import Any

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds
from query_generator import QueryGenerator
from schema_generator import TABLE_NAMES, VIEW_NAMES
from test_random_queries import FIRST_USER_OID, Cursor, create_schema, open_cursor, run_query

SEEDS = list_seeds(100)


def run_and_roll_back(cursor: Cursor, text: str) -> Any:
    """Returns the column types and the rows, or else the error."""
    cursor.execute("BEGIN")
    result = run_query(cursor, text)
    cursor.execute("ROLLBACK")
    return (result[0], result[2]) if isinstance(result, list) else result


def create_function(cursor: Cursor, name: str, text: str, type_oids: list[int]) -> None:
    columns = []
    for oid in type_oids:
        cursor.execute("SELECT format_type(%s, NULL)", [oid])
        type_name = "level" if oid == FIRST_USER_OID else cursor.fetchone()[0]
        columns.append(f"output{len(columns)} {type_name}")
    cursor.execute(
        f"CREATE FUNCTION {name}() RETURNS TABLE ({', '.join(columns)}) BEGIN ATOMIC {text}; END")


def test_random_bodies_keep_their_results(
    shared_cluster: LocalCluster, postgres: PostgresServer
) -> None:
    oracle = open_cursor(dsn=postgres.uri, options="-c jit=off")
    cursor = open_cursor(**shared_cluster.get_connection_parameters())
    with closing(oracle.connection), closing(cursor.connection):
        for server in (oracle, cursor):
            server.execute("CREATE SCHEMA bodies; SET search_path = bodies")
        try:
            mismatches = list_mismatches(oracle, cursor)
            assert not mismatches, "\n".join(mismatches)
        finally:
            for server in (oracle, cursor):
                server.execute("DROP SCHEMA bodies CASCADE")


def list_mismatches(oracle: Cursor, cursor: Cursor) -> list[str]:
    create_schema(oracle, cursor, "undistributed", SEEDS.start)
    results = {}
    for seed in SEEDS:
        text = QueryGenerator(seed, TABLE_NAMES * 4 + VIEW_NAMES).generate_statement().text
        result = run_and_roll_back(oracle, text)
        if isinstance(result, tuple) and result == run_and_roll_back(cursor, text):
            create_function(cursor, f"f{seed}", text, result[0])
            results[f"f{seed}"] = result
    assert len(results) > len(SEEDS) / 2
    for server in (oracle, cursor):
        for table in TABLE_NAMES:
            server.execute(f"ALTER TABLE {table} ADD added int, ADD count int")
    cursor.execute("SELECT proname, pg_get_functiondef(oid) FROM pg_proc"
                   " WHERE pronamespace = 'bodies'::regnamespace")
    mismatches = []
    for name, definition in cursor.fetchall():
        call = f"SELECT * FROM {name}()"
        printed_call = f"{definition}; {call}"
        for server, text in ((cursor, call), (cursor, printed_call), (oracle, printed_call)):
            if (actual := run_and_roll_back(server, text)) != results[name]:
                mismatches.append(f"{text}\nexpected {results[name]!r:.300}\ngot {actual!r:.300}")
    return mismatches

"""A random statement keeps its result in a stored definition, after ADD COLUMN and once printed.

The definitions are a BEGIN ATOMIC body, a materialized view and a policy.
Each seed gives one statement, and TESSERA_SEED_COUNT sets their number.
"""

from collections import Counter
from contextlib import closing
from typing import Any

import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds
from query_generator import QueryGenerator
from schema_generator import TABLE_NAMES, VIEW_NAMES
from test_random_queries import FIRST_USER_OID, Cursor, create_schema, open_cursor, run_query

SEEDS = list_seeds(100)
INT8_OID = 20
# A server, statements, and the expected result of run_and_roll_back.
Probe = tuple[Cursor, str, Any]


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


def create_query_users(cursor: Cursor, seed: int, text: str, column_count: int) -> None:
    """The policy allows the row of the table `counts` that has the query's row count."""
    columns = ", ".join(f"output{index}" for index in range(column_count))
    cursor.execute(f"""
        CREATE MATERIALIZED VIEW m{seed} ({columns}) AS {text} WITH NO DATA;
        CREATE TABLE counts{seed} (row_count bigint); GRANT SELECT ON counts{seed} TO PUBLIC;
        INSERT INTO counts{seed} SELECT count(*) + generate_series(0, 1) FROM ({text}) query;
        ALTER TABLE counts{seed} ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON counts{seed}
            USING (row_count = (SELECT count(*) FROM ({text}) query))""")


@pytest.mark.parametrize("distribution", ["undistributed", "partitioned"])
def test_random_bodies_keep_their_results(
    shared_cluster: LocalCluster, postgres: PostgresServer, distribution: str
) -> None:
    oracle = open_cursor(dsn=postgres.uri, options="-c jit=off")
    cursor = open_cursor(**shared_cluster.get_connection_parameters())
    with closing(oracle.connection), closing(cursor.connection):
        for server in (oracle, cursor):
            server.execute("CREATE SCHEMA bodies; SET search_path = bodies; CREATE ROLE bodies")
        try:
            mismatches = list_mismatches(oracle, cursor, distribution)
            assert not mismatches, "\n".join(mismatches)
        finally:
            for server in (oracle, cursor):
                server.execute("DROP SCHEMA bodies CASCADE; DROP ROLE bodies")


def list_query_probes(oracle: Cursor, cursor: Cursor, seed: int, result: Any) -> list[Probe]:
    """Returns the probes of the definitions of create_query_users."""
    cursor.execute(f"SELECT pg_get_viewdef('m{seed}'::regclass)")
    (printed_query,) = cursor.fetchone()
    cursor.execute(f"SELECT qual FROM pg_policies WHERE tablename = 'counts{seed}'")
    (condition,) = cursor.fetchone()
    counts = ([INT8_OID], Counter([(result[1].total(),)]))
    read_counts = f"SET LOCAL ROLE bodies; TABLE counts{seed}"
    return [
        (cursor, f"REFRESH MATERIALIZED VIEW m{seed}; TABLE m{seed}", result),
        (oracle, printed_query, result),
        (cursor, read_counts, counts),
        (cursor, f"ALTER POLICY p ON counts{seed} USING ({condition}); {read_counts}", counts),
    ]


def list_mismatches(oracle: Cursor, cursor: Cursor, distribution: str) -> list[str]:
    create_schema(oracle, cursor, distribution, SEEDS.start)
    cursor.execute("GRANT USAGE ON SCHEMA bodies TO PUBLIC;"
                   " GRANT ALL ON ALL TABLES IN SCHEMA bodies TO PUBLIC")
    results, query_seeds = {}, []
    for seed in SEEDS:
        statement = QueryGenerator(seed, TABLE_NAMES * 4 + VIEW_NAMES).generate_statement()
        result = run_and_roll_back(oracle, statement.text)
        if isinstance(result, tuple) and result == run_and_roll_back(cursor, statement.text):
            create_function(cursor, f"f{seed}", statement.text, result[0])
            results[seed] = result
            if not statement.modified_table and seed % 2 == 0:
                create_query_users(cursor, seed, statement.text, len(result[0]))
                query_seeds.append(seed)
    assert len(results) > len(SEEDS) / 2
    for server in (oracle, cursor):
        for table in TABLE_NAMES:
            server.execute(f"ALTER TABLE {table} ADD added int, ADD count int")
    probes: list[Probe] = []
    for seed, result in results.items():
        cursor.execute(f"SELECT pg_get_functiondef('f{seed}'::regproc)")
        call = f"SELECT * FROM f{seed}()"
        printed_call = f"{cursor.fetchone()[0]}; {call}"
        probes += [(cursor, call, result), (cursor, printed_call, result),
                   (oracle, printed_call, result)]
    for seed in query_seeds:
        probes += list_query_probes(oracle, cursor, seed, results[seed])
    return [
        f"{text}\nexpected {expected!r:.300}\ngot {actual!r:.300}"
        for server, text, expected in probes
        if (actual := run_and_roll_back(server, text)) != expected
    ]

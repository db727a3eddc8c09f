"""Compares random schemas and statements on a cluster with PostgreSQL, for several distributions.

Each seed gives one statement, and TESSERA_SEED_COUNT sets their number per distribution.
"""

from collections import Counter
from contextlib import closing
from typing import Any

# It converts results in C, so the servers and not this process limit the test's speed.
import psycopg2
import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from query_generator import QueryGenerator, Statement
from schema_generator import DISTRIBUTIONS, TABLE_NAMES, VIEW_NAMES, generate_schema
from harness.seeds import list_seeds

SEEDS = list_seeds(600)
QUERY_COUNT = len(SEEDS)
QUERY_COUNT_PER_SCHEMA = 300
# The only unsupported construct that the generator produces.
UNSUPPORTED_MESSAGE = "several references to the correlated WITH query"
# The OID of an enum differs between the servers.
FIRST_USER_OID = 16384
Cursor = Any


def create_schema(oracle: Cursor, cursor: Cursor, distribution: str, seed: int) -> None:
    schema = generate_schema(seed, distribution)
    for statement in schema.table_statements + schema.distribution_calls + schema.final_statements:
        cursor.execute(statement)
    for statement in schema.table_statements + schema.final_statements:
        oracle.execute(statement)
    oracle.execute(f"ANALYZE {', '.join(TABLE_NAMES)}")
    generator = QueryGenerator(seed, TABLE_NAMES)
    for name in VIEW_NAMES:
        while True:
            query = generator.generate_view_query()
            if all(isinstance(run_query(server, query), list) for server in (oracle, cursor)):
                break
        for server in (oracle, cursor):
            server.execute(f"CREATE OR REPLACE VIEW {name} AS {query}")


def run_query(cursor: Cursor, text: str, is_ordered: bool = False) -> object:
    """Returns the column types, the command tag and the rows, or else the error."""
    try:
        cursor.execute(text)
    except psycopg2.Error as error:
        if error.pgcode is None:
            raise
        return error
    rows = cursor.fetchall()
    types = [min(column.type_code, FIRST_USER_OID) for column in cursor.description]
    return [types, cursor.statusmessage, rows if is_ordered else Counter(rows)]


def run_statement(cursor: Cursor, statement: Statement) -> object:
    """Like run_query, followed by the table if it is modified."""
    if not statement.modified_table:
        return run_query(cursor, statement.text, statement.is_ordered)
    cursor.execute("BEGIN")
    result = run_query(cursor, statement.text)
    if isinstance(result, list):
        result.append(run_query(cursor, f"TABLE {statement.modified_table}"))
    return result


def compare_statement(oracle: Cursor, cursor: Cursor, statement: Statement) -> str:
    """Returns "results", "errors" or "skipped", or the description of a difference."""
    expected = run_statement(oracle, statement)
    # The third run uses the statement's cached shape, if it can have one.
    for run_index in range(3):
        if run_index > 0 and statement.modified_table:
            cursor.execute("ROLLBACK")
        actual = run_statement(cursor, statement)
        if actual != expected:
            break
    if actual == expected:
        outcome = "results"
    elif isinstance(expected, psycopg2.Error) and type(actual) is type(expected):
        outcome = "errors"
    # PostgreSQL has no plan for some full joins.
    elif "FULL JOIN is only supported" in str(expected) or UNSUPPORTED_MESSAGE in str(actual):
        outcome = "skipped"
    else:
        outcome = f"{statement.text}\nexpected {expected!r:.600}\nactual {actual!r:.600}"
    if statement.modified_table:
        for server in (oracle, cursor):
            server.execute("COMMIT" if statement.commits and outcome == "results" else "ROLLBACK")
    return outcome


def open_cursor(**parameters: Any) -> Cursor:
    connection = psycopg2.connect(**parameters)
    connection.autocommit = True
    cursor = connection.cursor()
    # Arrays and JSON stay text, which can be counted.
    text_type = psycopg2.extensions.new_type((1007, 3802), "TEXT", lambda text, _: text)
    psycopg2.extensions.register_type(text_type, cursor)
    return cursor


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
def test_random_statements_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, distribution: str
) -> None:
    seed = SEEDS.start + QUERY_COUNT * DISTRIBUTIONS.index(distribution)
    counts: Counter[str] = Counter()
    mismatches: list[str] = []
    oracle = open_cursor(dsn=postgres.uri, options="-c jit=off")
    cursor = open_cursor(**shared_cluster.get_connection_parameters())
    with closing(oracle.connection), closing(cursor.connection):
        while counts["results"] + counts["errors"] < QUERY_COUNT and len(mismatches) < 50:
            schema_seed = seed
            create_schema(oracle, cursor, distribution, schema_seed)
            for seed in range(schema_seed + 1, schema_seed + QUERY_COUNT_PER_SCHEMA + 1):
                # Statements that differ only in their constants can share a plan.
                for variant in range(4 if seed % 16 == 0 else 1):
                    generator = QueryGenerator(seed, TABLE_NAMES * 4 + VIEW_NAMES, variant)
                    outcome = compare_statement(oracle, cursor, generator.generate_statement())
                    if "\n" in outcome:
                        mismatches.append(f"schema {schema_seed}, seed {seed}: {outcome}")
                        print(mismatches[-1], flush=True)
                    counts["mismatches" if "\n" in outcome else outcome] += 1
            print(f"after seed {seed}: {dict(counts)}", flush=True)
        for server in (oracle, cursor):
            server.execute(f"DROP TABLE {', '.join(TABLE_NAMES)} CASCADE")
    if mismatches:
        shortest = "\n\n".join(sorted(mismatches, key=len)[:5])
        pytest.fail(f"{len(mismatches)} mismatches; the shortest:\n{shortest}", pytrace=False)
    assert counts["results"] > 0.8 * QUERY_COUNT

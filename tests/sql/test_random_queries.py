"""Compares random statements on a cluster with PostgreSQL, for several distributions of the tables.

TESSERA_QUERY_COUNT sets the statements per distribution, and TESSERA_TEST_SEED the first seed.
"""

import os
import random
from collections import Counter
from typing import Any

import psycopg
import pytest

from local_cluster import LocalCluster
from postgres_server import PostgresServer
from query_generator import TABLE_DEFINITIONS, TABLE_NAMES, QueryGenerator, generate_rows

QUERY_COUNT = int(os.environ.get("TESSERA_QUERY_COUNT", "300"))
FIRST_SEED = int(os.environ.get("TESSERA_TEST_SEED", "1"))
QUERY_COUNT_PER_DATA_SET = 500
# The distribution column of each table; "-" leaves it undistributed.
DISTRIBUTIONS = {"undistributed": "----", "colocated": "kkkk", "other": "jjaj", "mixed": "k-kj"}
# The only unsupported construct that the generator produces.
UNSUPPORTED_MESSAGE = "several references to the correlated WITH query"

Connection = psycopg.Connection[Any]


def load_tables(connection: Connection, distribution: str, seed: int) -> None:
    generator = random.Random(seed)
    for name, definition, column in zip(TABLE_NAMES, TABLE_DEFINITIONS, distribution):
        connection.execute(f"DROP TABLE IF EXISTS {name}")
        connection.execute(f"CREATE TABLE {definition}")
        if column != "-":
            connection.execute(f"SELECT create_distributed_table('{name}', '{column}')")
        rows = generate_rows(generator, name, generator.randrange(4, 20))
        connection.execute(f"INSERT INTO {name} {rows}")


def run_statement(connection: Connection, statement: str) -> object:
    """Returns the column types and the rows, followed by the table if it is modified."""
    words = statement.split()
    try:
        with connection.transaction(force_rollback=True):
            cursor = connection.execute(statement)
            result = [[column.type_code for column in cursor.description or []],
                      cursor.statusmessage, Counter(cursor.fetchall())]
            if words[0] in ("UPDATE", "DELETE"):
                table = words[1 if words[0] == "UPDATE" else 2]
                result.append(Counter(connection.execute(f"TABLE {table}").fetchall()))
            return result
    except psycopg.Error as error:
        return error


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
def test_random_statements_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, distribution: str
) -> None:
    first_seed = FIRST_SEED + QUERY_COUNT * list(DISTRIBUTIONS).index(distribution)
    mismatches = []
    compared_count = 0
    with postgres.open_connection() as oracle, shared_cluster.open_connection() as connection:
        oracle.execute("SET jit = off")
        for index, seed in enumerate(range(first_seed, first_seed + QUERY_COUNT)):
            if index % QUERY_COUNT_PER_DATA_SET == 0:
                load_tables(oracle, DISTRIBUTIONS["undistributed"], seed)
                oracle.execute("ANALYZE t1, t2, t3, t4")
                load_tables(connection, DISTRIBUTIONS[distribution], seed)
            statement = QueryGenerator(seed).generate_statement()
            expected = run_statement(oracle, statement)
            # PostgreSQL has no plan for some full joins.
            if isinstance(expected, psycopg.errors.FeatureNotSupported):
                continue
            actual = run_statement(connection, statement)
            if isinstance(actual, psycopg.Error) and UNSUPPORTED_MESSAGE in str(actual):
                continue
            compared_count += not isinstance(expected, psycopg.Error)
            if isinstance(expected, psycopg.Error) and type(actual) is type(expected):
                continue
            if actual != expected:
                mismatches.append(f"seed {seed}: {statement}\n"
                                  f"expected {expected!r:.400}\nactual {actual!r:.400}")
    if mismatches:
        shortest = "\n\n".join(sorted(mismatches, key=len)[:5])
        pytest.fail(f"{len(mismatches)} mismatches; the shortest:\n{shortest}", pytrace=False)
    print(f"{compared_count} results are equal")
    assert compared_count > 0.8 * QUERY_COUNT

"""Compares generated expressions on arrays, JSON, times, addresses and formats with PostgreSQL.

TESSERA_FIRST_SEED and TESSERA_SEED_COUNT select another or a longer run.
"""

from typing import Any

import psycopg
from expression_generator import ExpressionGenerator
from psycopg import pq

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds

EXPRESSION_COUNT = 4000
Connection = psycopg.Connection[Any]


def run_statement(connection: Connection, statement: str, result_format: int = 0) -> Any:
    """Returns the SQLSTATE, or the type OID and the bytes of the first column."""
    result = connection.pgconn.exec_params(statement.encode(), [], result_format=result_format)
    if result.status == pq.ExecStatus.FATAL_ERROR:
        return result.error_field(pq.DiagnosticField.SQLSTATE)
    if result.nfields == 0:
        return None
    values = [result.get_value(row, 0) for row in range(result.ntuples)]
    type_info = connection.adapters.types.get(result.ftype(0))
    if result_format == 1 and type_info and type_info.array_oid == result.ftype(0):
        # PostgreSQL can set the flag for NULL elements in an array without any.
        values = [value and value[:7] + b"\1" + value[8:] for value in values]
    return result.ftype(0), values


def echo_binary_value(connection: Connection, type_oid: int, value: bytes) -> Any:
    result = connection.pgconn.exec_params(b"SELECT $1", [value], [type_oid], [1])
    return result.get_value(0, 0) if result.ntuples else result.error_message


def find_differences(tessera: Connection, oracle: Connection, seed: int, count: int) -> list[str]:
    generator = ExpressionGenerator(oracle, seed)
    differences = []
    unsupported_count = 0

    def compare_statement(statement: str, result_format: int = 0) -> Any:
        nonlocal unsupported_count
        expected = run_statement(oracle, statement, result_format)
        actual = run_statement(tessera, statement, result_format)
        if actual == b"0A000" != expected:
            unsupported_count += 1
        elif actual != expected:
            differences.append(f"{statement!r}\n  PostgreSQL {expected}\n  Tessera    {actual}")
        return actual if actual == expected else None

    compare_statement("SET TIME ZONE 'America/St_Johns'")
    compare_statement("CREATE TABLE containers (_int4 int[], jsonb jsonb)")
    compare_statement("INSERT INTO containers DEFAULT VALUES")
    for index in range(count):
        query = "SELECT " + generator.make_expression()
        texts = compare_statement(query)
        binary = compare_statement(query, 1) if isinstance(texts, tuple) else None
        # Records have no input format.
        if binary and binary[1] and binary[1][0] is not None and binary[0] != 2249:
            if echo_binary_value(tessera, binary[0], binary[1][0]) != texts[1][0]:
                differences.append(f"binary input changes the result of {query!r}")
        if index % 20 == 0:
            column = generator.choose("_int4", "jsonb")
            subscripts = generator.make_subscripts(column)
            value = generator.make_literal(column if ":" in subscripts or column == "jsonb"
                                           else "int4")
            compare_statement(f"UPDATE containers SET {column} = {generator.make_literal(column)}")
            compare_statement(
                f"UPDATE containers SET {column}{subscripts} = {value} RETURNING {column}")
    compare_statement("DROP TABLE containers")
    if unsupported_count > count / 100:
        differences.append(f"{unsupported_count} of {count} expressions are not supported")
    return differences


def test_expressions_equal_postgres(shared_cluster: LocalCluster, postgres: PostgresServer) -> None:
    with shared_cluster.open_connection() as tessera, postgres.open_connection() as oracle:
        differences = [
            difference for seed in list_seeds()
            for difference in find_differences(tessera, oracle, seed, EXPRESSION_COUNT)
        ]
    assert not differences, "\n".join(differences[:20])

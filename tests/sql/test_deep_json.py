"""The type json has no limit on nesting, so its functions must bound their own work."""

import psycopg
import pytest


def make_nested_array(depth):
    return "[" * depth + "]" * depth


def test_conversion_to_array_limits_dimensions(shared_cluster):
    with shared_cluster.open_connection() as connection:
        query = "SELECT array_ndims(a) FROM json_to_record(%s::json) r(a int[])"
        assert connection.execute(query, ['{"a": [[[[[[1]]]]]]}']).fetchall() == [(6,)]
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            connection.execute(query, [f'{{"a": {make_nested_array(60_000)}}}'])


def test_path_extraction_obeys_statement_timeout(shared_cluster):
    """Without the timeout, the call would take many minutes."""
    with shared_cluster.open_connection() as connection:
        connection.execute("SET statement_timeout = '1s'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(
                "SELECT %s::json #>> array_fill('0'::text, ARRAY[1000000])",
                [make_nested_array(1_000_000)],
            )

"""Batches of statements, which share round trips, give PostgreSQL's results."""

from typing import Any

import psycopg
import pytest

from harness.client_database import ClientDatabase


def fetch_results(cursor: psycopg.Cursor[Any]) -> list[Any]:
    results = [cursor.fetchall()]
    while cursor.nextset():
        results.append(cursor.fetchall())
    return results


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
def test_batches_return_each_result_in_order(
    database: ClientDatabase, isolation_level: str,
) -> None:
    with database.open_connection() as connection:
        connection.prepare_threshold = 0
        connection.execute("CREATE TABLE batched (k int PRIMARY KEY, n serial, v int)")
        database.distribute_tables(batched="k")
        connection.execute(f"SET default_transaction_isolation = '{isolation_level}'")
        cursor = connection.cursor()
        keys = [[key] for key in range(200)]
        insert = "INSERT INTO batched (k) VALUES (%s) RETURNING k, n"
        cursor.executemany(insert, keys, returning=True)
        assert fetch_results(cursor) == [[(key, key + 1)] for key in range(200)]
        cursor.executemany("UPDATE batched SET v = 2 * k WHERE k = %s", keys + [[0], [-1]])
        assert cursor.rowcount == 201
        with pytest.raises(psycopg.errors.UniqueViolation, match=r"\(7\)"):
            cursor.executemany(insert, [[key] for key in (300, 301, 302, 7, 303, 8)])
        cursor.executemany("SELECT v FROM batched WHERE k = %s", keys + [[300]], returning=True)
        assert fetch_results(cursor) == [[(2 * key,)] for key in range(200)] + [[]]

"""Measures how soon a deadlock over 2 to 5 shards is broken, on the server that PG* names."""

import argparse
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg

Connection = psycopg.Connection[Any]
MAX_MEMBER_COUNT = 5
UPDATE_ROW = "UPDATE deadlock_rows SET value = value + 1 WHERE id = %s"


def create_rows(connection: Connection) -> list[int]:
    """Returns the ids of rows on different shards."""
    connection.execute(
        "DROP TABLE IF EXISTS deadlock_rows;"
        "CREATE TABLE deadlock_rows (id int PRIMARY KEY, value int);"
        "SELECT create_distributed_table('deadlock_rows', 'id');"
        "INSERT INTO deadlock_rows SELECT id, 0 FROM generate_series(1, 100) id"
    )
    ids_by_shard = dict(connection.execute(
        "SELECT get_shard_id_for_distribution_column('deadlock_rows', id), id"
        " FROM generate_series(1, 100) id"
    ).fetchall())
    return list(ids_by_shard.values())[:MAX_MEMBER_COUNT]


def request_row(connection: Connection, row_id: int) -> float | None:
    """Ends the transaction. Returns the time of its 40P01, if it got one."""
    try:
        connection.execute(UPDATE_ROW, [row_id])
        return None
    except psycopg.errors.DeadlockDetected:
        return time.perf_counter()
    finally:
        connection.execute("COMMIT")


def measure_cycle(connections: list[Connection], row_ids: list[int]) -> float:
    """Returns the seconds from sending the request that closes the cycle to the victim's error."""
    for connection, row_id in zip(connections, row_ids):
        connection.execute("BEGIN")
        connection.execute(UPDATE_ROW, [row_id])
    with ThreadPoolExecutor(len(connections)) as pool:
        requests = []
        for index, connection in enumerate(connections):
            time.sleep(0.01)
            start_time = time.perf_counter()
            next_row_id = row_ids[(index + 1) % len(connections)]
            requests.append(pool.submit(request_row, connection, next_row_id))
    error_times = [result for request in requests if (result := request.result()) is not None]
    if len(error_times) != 1:
        raise RuntimeError(f"{len(error_times)} transactions were aborted, expected 1")
    return error_times[0] - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-d", "--connection", action="append", help="repeat for each coordinator")
    parser.add_argument("--repeats", type=int, default=100)
    arguments = parser.parse_args()
    endpoints = arguments.connection or [""]
    connections = [
        psycopg.connect(endpoints[index % len(endpoints)], autocommit=True)
        for index in range(MAX_MEMBER_COUNT)
    ]
    row_ids = create_rows(connections[0])
    for member_count in range(2, MAX_MEMBER_COUNT + 1):
        milliseconds = [
            1000 * measure_cycle(connections[:member_count], row_ids)
            for _ in range(arguments.repeats)
        ]
        print(f"{member_count} transactions: median {statistics.median(milliseconds):.1f} ms,"
              f" maximum {max(milliseconds):.1f} ms")
    connections[0].execute("DROP TABLE deadlock_rows")


if __name__ == "__main__":
    main()

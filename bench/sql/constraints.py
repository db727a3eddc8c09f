"""Times foreign keys, reference table joins, SERIALIZABLE and advisory locks with one client.

The servers alternate in each repetition. Tables are distributed on a server that can do that.
"""

import argparse
import statistics
import time
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import psycopg

Connection = psycopg.Connection[Any]
SMALL_RUN_COUNT = 300
CHILD_COLUMNS = "id int PRIMARY KEY, parent int"
TABLES = {
    "bench_parents": "id int PRIMARY KEY",
    "bench_plain": CHILD_COLUMNS,
    "bench_checked": f"{CHILD_COLUMNS} REFERENCES bench_parents",
    "bench_owners": "id int PRIMARY KEY",
    "bench_owned": "id int REFERENCES bench_owners ON DELETE CASCADE, n int, PRIMARY KEY (id, n)",
}


@dataclass
class Step:
    name: str
    # With a parameter, it runs SMALL_RUN_COUNT times.
    statement: str
    expected_row_count: int = 1
    isolation: psycopg.IsolationLevel | None = None


def list_steps(row_count: int) -> list[Step]:
    rows = f"FROM generate_series({SMALL_RUN_COUNT}, {SMALL_RUN_COUNT + row_count - 1}) AS n"
    join = "SELECT label, count(*) FROM bench_plain p JOIN {} d ON d.id = p.id % 1000 GROUP BY 1"
    update = "UPDATE bench_plain SET parent = parent + 1 WHERE id = %(n)s"
    return [
        Step("insert 1, no key", "INSERT INTO bench_plain VALUES (%(n)s, %(n)s + 1)"),
        Step("insert 1", "INSERT INTO bench_checked VALUES (%(n)s, %(n)s + 1)"),
        Step("insert 1, colocated", "INSERT INTO bench_owned VALUES (%(n)s, 0)"),
        Step("cascade 1, colocated", "DELETE FROM bench_owners WHERE id = %(n)s"),
        Step("insert all, no key", f"INSERT INTO bench_plain SELECT n, n {rows}", row_count),
        Step("insert all", f"INSERT INTO bench_checked SELECT n, n {rows}", row_count),
        Step("insert all, 100 parents", f"INSERT INTO bench_checked SELECT -n, n % 100 {rows}",
             row_count),
        Step("insert all, colocated", f"INSERT INTO bench_owned SELECT n, 0 {rows}", row_count),
        Step("cascade all, colocated", "DELETE FROM bench_owners", row_count),
        Step("validate all",
             "ALTER TABLE bench_plain ADD FOREIGN KEY (id) REFERENCES bench_parents", -1),
        Step("join, undistributed table", join.format("bench_local"), 10),
        Step("join, reference table", join.format("bench_reference"), 10),
        Step("update 1, REPEATABLE READ", update, 1, psycopg.IsolationLevel.REPEATABLE_READ),
        Step("update 1, SERIALIZABLE", update, 1, psycopg.IsolationLevel.SERIALIZABLE),
        Step("advisory lock and unlock",
             "SELECT pg_advisory_lock(%(n)s), pg_advisory_unlock(%(n)s)"),
    ]


def call_if_defined(connection: Connection, call: str) -> None:
    try:
        connection.execute(f"SELECT {call}")
    except psycopg.errors.UndefinedFunction:
        pass


def create_tables(connection: Connection, row_count: int) -> None:
    connection.execute(f"DROP TABLE IF EXISTS {', '.join(TABLES)}, bench_local, bench_reference")
    for table, columns in TABLES.items():
        connection.execute(f"CREATE TABLE {table} ({columns})")
        call_if_defined(connection, f"create_distributed_table('{table}', 'id')")
    for table in ("bench_parents", "bench_owners"):
        connection.execute(
            f"INSERT INTO {table} SELECT generate_series(0, {SMALL_RUN_COUNT + row_count - 1})"
        )
    for table in ("bench_local", "bench_reference"):
        connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, label int)")
        connection.execute(f"INSERT INTO {table} SELECT n, n % 10 FROM generate_series(0, 999) n")
    call_if_defined(connection, "create_reference_table('bench_reference')")
    connection.execute("ANALYZE")


def time_step(connection: Connection, step: Step) -> float:
    """Returns the seconds of one run."""
    level = step.isolation.name.replace("_", " ") if step.isolation else "READ COMMITTED"
    connection.execute(f"SET default_transaction_isolation = '{level}'")
    is_small = "%(n)s" in step.statement
    durations = []
    for number in range(SMALL_RUN_COUNT if is_small else 1):
        start_time = time.perf_counter()
        cursor = connection.execute(step.statement, {"n": number} if is_small else None)
        durations.append(time.perf_counter() - start_time)
        if cursor.rowcount != step.expected_row_count:
            raise RuntimeError(
                f"{step.name} counted {cursor.rowcount} rows, expected {step.expected_row_count}"
            )
    connection.execute("RESET default_transaction_isolation")
    return statistics.median(durations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="*", default=[""], metavar="CONNECTION_STRING",
                        help="default: the server that the PG* variables name")
    parser.add_argument("--rows", type=int, default=200_000, help="the rows of a large statement")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    connections = [psycopg.connect(server, autocommit=True) for server in arguments.servers]
    samples: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for _ in range(arguments.repeats):
        for connection in connections:
            create_tables(connection, arguments.rows)
            for step in list_steps(arguments.rows):
                samples[step.name][connection.info.port].append(1000 * time_step(connection, step))
    print("Milliseconds by port: median (range)")
    for name, by_port in samples.items():
        print(f"{name:<28}", *(
            f"{port}: {statistics.median(values):8.2f} ({min(values):.2f} to {max(values):.2f})"
            .ljust(38) for port, values in by_port.items()
        ))


if __name__ == "__main__":
    main()

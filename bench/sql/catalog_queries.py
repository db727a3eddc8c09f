"""Times catalog queries and DDL beside many tables. It connects as the PG* variables say, so
the same command measures PostgreSQL. The database must be empty, or left by an earlier run."""

import argparse
import statistics
import subprocess
import time
from collections.abc import Callable

import psycopg

TABLE = """CREATE TABLE IF NOT EXISTS t{number} (
    id serial PRIMARY KEY, a int NOT NULL DEFAULT 0 CHECK (a >= 0), b text UNIQUE,
    c varchar(20) DEFAULT 'x', d numeric(10, 2), e timestamptz DEFAULT now(), f boolean, g bigint,
    h uuid, parent int REFERENCES t{parent_number}
)"""
QUERIES = {
    "regclass": "SELECT 't1'::regclass",
    "columns of one table": "SELECT * FROM information_schema.columns WHERE table_name = 't1'",
    "all columns": "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute",
    "all constraints": "SELECT pg_get_constraintdef(oid) FROM pg_constraint",
}
# They run in this order, repeatedly.
COMMANDS = {
    "CREATE TABLE": TABLE.format(number=0, parent_number=1),
    "CREATE VIEW": "CREATE VIEW v AS SELECT t0.id, t2.b FROM t0 JOIN t2 USING (a)",
    "CREATE TYPE": "CREATE TYPE state AS ENUM ('new')",
    "ADD COLUMN": "ALTER TABLE t0 ADD state state DEFAULT 'new'",
    "ALTER TYPE": "ALTER TYPE state ADD VALUE 'paid'",
    "CREATE INDEX": "CREATE INDEX ON t0 (lower(c))",
    "RENAME": "ALTER TABLE t0 RENAME TO renamed",
    "DROP VIEW": "DROP VIEW v",
    "DROP TABLE": "DROP TABLE renamed",
    "DROP TYPE": "DROP TYPE state",
}
PROGRAMS = {
    r"psql \d t1": ["psql", "--no-psqlrc", r"--command=\d t1"],
    r"psql \dt": ["psql", "--no-psqlrc", r"--command=\dt"],
    "pg_dump --schema-only": ["pg_dump", "--schema-only"],
    "pg_dump": ["pg_dump"],
}


def print_times(name: str, action: Callable[[], object], repeat_count: int) -> None:
    durations = []
    for _ in range(repeat_count + 1):
        start_time = time.perf_counter()
        action()
        durations.append((time.perf_counter() - start_time) * 1000)
    median = statistics.median(durations[1:])
    print(f"{name:32} first {durations[0]:8.1f} ms, median {median:8.1f} ms")


def print_command_times(connection: psycopg.Connection, repeat_count: int) -> None:
    durations: dict[str, list[float]] = {name: [] for name in COMMANDS}
    for _ in range(repeat_count):
        for name, command in COMMANDS.items():
            start_time = time.perf_counter()
            connection.execute(command, prepare=False)
            durations[name].append((time.perf_counter() - start_time) * 1000)
    for name, values in durations.items():
        print(f"{name:32} least {min(values):8.2f} ms, median {statistics.median(values):8.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", type=int, default=1000)
    table_count = parser.parse_args().tables
    with psycopg.connect(autocommit=True) as connection:
        for number in range(1, table_count + 1):
            connection.execute(TABLE.format(number=number, parent_number=max(number - 1, 1)))
        for name, query in QUERIES.items():
            print_times(name, lambda: connection.execute(query), 21)

        def alter_and_describe() -> None:
            connection.execute(f"COMMENT ON TABLE t1 IS '{time.time_ns()}'")
            connection.execute(QUERIES["columns of one table"])

        print_times("columns of one table after DDL", alter_and_describe, 5)
        print_command_times(connection, 101)
    for name, command in PROGRAMS.items():
        print_times(name, lambda: subprocess.run(command, check=True, stdout=subprocess.DEVNULL), 3)


if __name__ == "__main__":
    main()

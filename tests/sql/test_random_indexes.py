"""Runs generated statements on a table with random indexes, and compares them with PostgreSQL.

TESSERA_SEED_COUNT=200 makes the run longer.
"""

import random
from typing import Any

import psycopg
import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds

STATEMENT_COUNT = 150
ID_LIMIT = 600
VALUES_BY_KEY = {
    "a": [str(number) for number in range(-2, 6)],
    "b": ["-1.5", "0", "0.25", "1", "1.00", "7", "1e3"],
    "c": ["''", "'a'", "'A'", "'a%'", "'ab'", "'abc'", "'b'", "'é'"],
    "d": ["true", "false"],
    "lower(c)": ["''", "'a'", "'ab'", "'b'"],
    "(a + 1)": ["0", "1", "3", "2.5"],
    "id": [str(number) for number in range(0, ID_LIMIT, 23)],
    "code": [str(number) for number in range(0, ID_LIMIT, 17)],
}
COLUMNS = ["a", "b", "c", "d"]
ADD_PARTITIONS = """ PARTITION BY RANGE (id);
    CREATE TABLE indexed_2 PARTITION OF indexed FOR VALUES FROM (200) TO (400);
    CREATE TABLE indexed_1 PARTITION OF indexed FOR VALUES FROM (50) TO (200);
    CREATE TABLE indexed_3 PARTITION OF indexed DEFAULT;
    CREATE INDEX ON indexed (code)"""


class StatementGenerator(random.Random):
    def draw_value(self, key: str) -> str:
        return "NULL" if self.random() < 0.1 else self.choice(VALUES_BY_KEY[key])

    def draw_test(self, key: str) -> str:
        first, second = self.draw_value(key), self.draw_value(key)
        tests = [
            f"{key} = {first}", f"{key} = {first}", f"{key} IS NULL", f"{key} IS NOT NULL",
            f"{key} {self.choice(['<', '<=', '>', '>=', '<>'])} {first}", f"{first} < {key}",
            f"{key} BETWEEN {first} AND {second}", f"({key} = {first} OR {key} = {second})",
            f"{key} IN ({', '.join(self.draw_value(key) for _ in range(self.choice([2, 12])))})",
            f"{key} IN (SELECT {key} FROM indexed WHERE id % 97 = {self.randrange(97)})",
        ]
        if key == "d":
            tests += ["d", "NOT d"]
        if key in ("c", "lower(c)"):
            tests += [f"{key} LIKE '{self.choice(['a%', 'a_', 'ab%', '%b', 'a', 'é%'])}'"] * 3
        return self.choice(tests)

    def draw_direction(self) -> str:
        return self.choice(["", " DESC"]) + self.choice(["", "", " NULLS FIRST", " NULLS LAST"])

    def draw_row(self) -> str:
        values = [str(self.randrange(ID_LIMIT)), str(self.randrange(ID_LIMIT))]
        values += map(self.draw_value, COLUMNS)
        return f"({', '.join(map(str, values))})"

    def list_setup_statements(self, is_distributed: bool, is_partitioned: bool) -> list[str]:
        self.key_lists = [self.sample(list(VALUES_BY_KEY), self.randint(1, 3)) for _ in range(4)]
        self.predicate = self.choice(["d", "a > 1", "c IS NOT NULL", "a IN (1, 2)"])
        id_constraint = self.choice(["PRIMARY KEY", "UNIQUE"])
        statements = [
            "DROP TABLE IF EXISTS indexed",
            f"CREATE TABLE indexed (id int {id_constraint}, code int, a int, b numeric,"
            " c text, d bool)"
            + (ADD_PARTITIONS if is_partitioned else "; ALTER TABLE indexed ADD UNIQUE (code)"),
        ]
        later_statements = [
            f"INSERT INTO indexed VALUES {', '.join(self.draw_row() for _ in range(ID_LIMIT))}"
            " ON CONFLICT DO NOTHING",
            *[f"SELECT create_distributed_table('indexed', '{self.choice(['id', 'a', 'c'])}')"]
            * is_distributed,
        ]
        for keys in self.key_lists:
            later_statements.append(
                f"CREATE INDEX {self.choice(['', 'CONCURRENTLY' * (not is_partitioned)])}"
                " ON indexed"
                f" ({', '.join(key + self.draw_direction() for key in keys)})"
                f"{self.choice(['', ' WITH (global = true)'])}"
                f"{self.choice(['', '', f' WHERE {self.predicate}'])}"
            )
        self.shuffle(later_statements)
        return statements + later_statements

    def draw_statement(self) -> str:
        keys = self.choice([*self.key_lists, ["id"], ["code"]])
        tests = [self.draw_test(key) for key in keys[:self.randint(0, len(keys))]]
        condition = " AND ".join([*tests, self.choice(["true", self.predicate, "id % 3 > 0"])])
        order_keys = keys[self.randrange(len(keys)):]
        direction = self.draw_direction()
        order = ", ".join(
            key + self.choice([direction, self.draw_direction()]) for key in order_keys
        )
        column = self.choice(COLUMNS)
        return self.choice([
            *[f"SELECT * FROM indexed WHERE {condition} ORDER BY id"] * 2,
            *[f"SELECT {', '.join(order_keys)} FROM indexed WHERE {condition} ORDER BY {order}"
              f" LIMIT {self.choice([1, 5, 80])} OFFSET {self.choice([0, 40])}"] * 3,
            f"SELECT {self.choice(['min', 'max'])}({order_keys[0]}) FROM indexed WHERE {condition}",
            f"SELECT count(*), sum(id) FROM (SELECT {keys[0]} AS key FROM indexed"
            " WHERE id % 31 = 0)"
            f" AS source JOIN indexed ON {keys[0]} = key WHERE {condition}",
            f"UPDATE indexed SET {column} = {self.draw_value(column)}"
            f" WHERE {condition} AND id % 7 = 1",
            f"UPDATE indexed SET {self.choice(['id', 'code'])} = {self.randrange(ID_LIMIT)}"
            f" WHERE code = {self.randrange(ID_LIMIT)}",
            f"DELETE FROM indexed WHERE {condition} AND id % 50 = {self.randrange(50)}",
            f"INSERT INTO indexed VALUES {self.draw_row()}",
            f"INSERT INTO indexed VALUES {self.draw_row()}"
            f" ON CONFLICT ({self.choice(['id', 'code'])})"
            f" DO UPDATE SET {column} = excluded.{column} RETURNING *",
            self.choice(["BEGIN", "COMMIT", "ROLLBACK"]),
        ])


def run_statement(connection: psycopg.Connection, statement: str) -> Any:
    """Returns the rows, the command tag or the SQLSTATE. An error ends an open transaction."""
    try:
        cursor = connection.execute(statement)
    except psycopg.Error as error:
        connection.execute("ROLLBACK")
        return error.sqlstate
    return cursor.fetchall() if cursor.description else cursor.statusmessage


@pytest.mark.parametrize("seed", list_seeds(6))
def test_results_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, seed: int
) -> None:
    generator = StatementGenerator(seed)
    setup_statements = generator.list_setup_statements(
        is_distributed=seed % 3 > 0, is_partitioned=seed % 5 in (0, 3))
    with shared_cluster.open_connection() as connection, postgres.open_connection() as oracle:
        for statement in setup_statements:
            connection.execute(statement)
            if "create_distributed_table" not in statement:
                oracle.execute(statement.replace(" WITH (global = true)", ""))
        definition = [statement[:200] for statement in setup_statements]
        for _ in range(STATEMENT_COUNT):
            statement = generator.draw_statement()
            assert run_statement(connection, statement) == run_statement(oracle, statement), (
                statement, definition)
        connection.execute("SELECT tessera_check_indexes('indexed')")
        for server in (oracle, connection):
            server.execute("ROLLBACK; DROP TABLE indexed")

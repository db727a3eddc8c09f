"""Compares random foreign keys and transactions with PostgreSQL.

Each seed gives one schema.
"""

import random
from typing import Any

import psycopg
import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds

STATEMENT_COUNT = 60
TABLES = ["keyed_a", "keyed_b", "keyed_c"]
REFERENCING_COLUMNS = ["x", "y"]
CHECKS = ["NO ACTION", "NO ACTION", "RESTRICT"]
ACTIONS = ["CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"]
CONTROL_STATEMENTS = [
    "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN ISOLATION LEVEL SERIALIZABLE",
    "COMMIT", "COMMIT", "SAVEPOINT s", "ROLLBACK TO s", "SET CONSTRAINTS ALL DEFERRED",
    "SET CONSTRAINTS ALL IMMEDIATE",
]
ADD_PARTITIONS = """ PARTITION BY LIST (id);
    CREATE TABLE {0}_1 PARTITION OF {0} FOR VALUES IN (1, 2, 6);
    CREATE TABLE {0}_2 PARTITION OF {0} DEFAULT"""
READ_TABLES = " UNION ALL ".join(f"SELECT '{table}', * FROM {table}" for table in TABLES)
READ_TABLES += " ORDER BY 1, 2"


def draw_schema(generator: random.Random, delete_rules: list[str]) -> list[str]:
    statements = [f"DROP TABLE IF EXISTS {', '.join(TABLES)}"]
    key_columns = {table: generator.choice([["id"], *[["id", "code"]] * 3]) for table in TABLES}
    for table in TABLES:
        layout = "; ALTER TABLE {0} ADD UNIQUE (code)"
        statements += [
            f"CREATE TABLE {table} (id int PRIMARY KEY, code int, x int DEFAULT 1, y int)"
            + (layout if "code" in key_columns[table] else ADD_PARTITIONS).format(table),
            f"INSERT INTO {table} SELECT n, n, 1 + n % 3, 1 + n % 4 FROM generate_series(1, 5) n",
        ]
    for table in TABLES:
        for column in REFERENCING_COLUMNS:
            if generator.random() < 0.4:
                continue
            timing = generator.choice(["", "DEFERRABLE", "INITIALLY DEFERRED"])
            referenced_table = generator.choice(TABLES)
            statements.append(
                f"ALTER TABLE {table} ADD FOREIGN KEY ({column}) REFERENCES"
                f" {referenced_table} ({generator.choice(key_columns[referenced_table])})"
                f" ON DELETE {generator.choice(delete_rules)}"
                f" ON UPDATE {generator.choice(CHECKS + ACTIONS)} {timing}"
            )
    return statements


def draw_statement(generator: random.Random, deletes_several_rows: bool) -> str:
    if generator.random() < 0.25:
        return generator.choice(CONTROL_STATEMENTS)
    table = generator.choice(TABLES)
    column = generator.choice(REFERENCING_COLUMNS)
    first, second, third = (generator.randint(1, 7) for _ in range(3))
    row = f"({first}, {generator.choice([first, 'NULL'])}, {second}, NULL)"
    return generator.choice([
        f"INSERT INTO {table} VALUES {row}",
        f"INSERT INTO {table} SELECT n, n, 1, {third} FROM generate_series(1, {first}) n"
        " ON CONFLICT DO NOTHING",
        f"INSERT INTO {table} VALUES {row} ON CONFLICT (id) DO UPDATE SET y = {third}",
        f"UPDATE {table} SET {generator.choice(['id', 'code'])} = {first} WHERE id = {second}",
        f"UPDATE {table} SET {column} = {generator.choice([first, 'NULL'])} WHERE id <= {second}",
        f"DELETE FROM {table} WHERE id = {first}",
        f"DELETE FROM {table} WHERE id {'>' if deletes_several_rows else '='} {first}",
    ])


def run_statement(connection: psycopg.Connection[Any], statement: str) -> Any:
    try:
        cursor = connection.execute(statement, prepare=False)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else cursor.statusmessage


@pytest.mark.parametrize("seed", list_seeds(20))
def test_results_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, seed: int
) -> None:
    generator = random.Random(seed)
    # With both kinds, PostgreSQL's result for several rows depends on their physical order.
    delete_rules = generator.choice([CHECKS, ACTIONS, CHECKS + ACTIONS])
    deletes_several_rows = delete_rules in (CHECKS, ACTIONS)
    parameters = shared_cluster.get_connection_parameters(0)
    with postgres.open_connection() as oracle, \
            psycopg.connect(autocommit=True, **parameters) as connection:
        history = draw_schema(generator, delete_rules)
        for statement in history:
            oracle.execute(statement)
            connection.execute(statement)
        for table in TABLES:
            if column := generator.choice(["", "id", "code", "x"]):
                history.append(f"SELECT create_distributed_table('{table}', '{column}')")
                connection.execute(history[-1])
        for _ in range(STATEMENT_COUNT):
            statements = [draw_statement(generator, deletes_several_rows), READ_TABLES]
            if oracle.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
                statements[0] = generator.choice(["ROLLBACK", "ROLLBACK TO s"])
            history.append(statements[0])
            for statement in statements:
                expected = run_statement(oracle, statement)
                assert run_statement(connection, statement) == expected, ";\n".join(history)
        for server in (oracle, connection):
            server.execute(f"ROLLBACK; DROP TABLE {', '.join(TABLES)}")

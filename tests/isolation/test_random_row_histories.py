"""Locks rows with an old snapshot after random key changes, and compares with PostgreSQL.

TESSERA_SEED_COUNT sets the number of histories per test.
"""

import random
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

import psycopg
import pytest

from client_session import Result, Session
from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds

ROW_COUNT = 8
# `label` identifies a row. The rows of one owner stay on one shard.
CREATE_TABLE = """
    CREATE TABLE seats (owner int DEFAULT 1, id int, label int, code int, price int DEFAULT 0,
        PRIMARY KEY (owner, id), UNIQUE (owner, code))"""
LOAD_ROWS = f"INSERT INTO seats SELECT 1, n, n, n FROM generate_series(1, {ROW_COUNT}) n"
WRITES = [
    "UPDATE seats SET price = price + 1 WHERE id = {id}",
    "UPDATE seats SET price = price + 1",
    "UPDATE seats SET id = {other_id} WHERE id = {id}",
    "UPDATE seats SET id = 99 WHERE id = {id}; UPDATE seats SET id = {id} WHERE id = {other_id};"
    "UPDATE seats SET id = {other_id} WHERE id = 99",
    "UPDATE seats SET code = {other_id} WHERE id = {id}",
    "UPDATE seats SET code = greatest(code, -nextval('codes')), price = 7 WHERE id = {id}",
    "DELETE FROM seats WHERE id = {id}",
    "DELETE FROM seats WHERE id = {id}; INSERT INTO seats (id, label) VALUES ({id}, 0)",
    "INSERT INTO seats (id, label) VALUES ({id}, 0)",
    "INSERT INTO seats (id) VALUES ({id}) ON CONFLICT (owner, id) DO UPDATE SET price = 5",
]
# In PostgreSQL, their conflicts with KEY SHARE depend on the subtransaction of each lock.
LOCKING_WRITES = [
    "SELECT FROM seats WHERE id = {id} FOR UPDATE; UPDATE seats SET price = price + 1",
    "UPDATE seats SET price = price + 1; SELECT FROM seats WHERE id = {id} FOR UPDATE",
    "INSERT INTO seats (id) VALUES ({id}) ON CONFLICT (owner, id) "
    "DO UPDATE SET code = seats.code, price = 6",
    "INSERT INTO seats (id) VALUES ({id}) ON CONFLICT (owner, id) DO UPDATE SET price = 5",
    "UPDATE seats SET code = -code WHERE id = {id}; UPDATE seats SET code = -code WHERE id = {id}",
    "UPDATE seats SET price = price * 2 + 0 * nextval('codes')",
    *["UPDATE seats SET price = price + 1 WHERE id <= {id}",
      "UPDATE seats SET price = price * 2 + 1 WHERE id <= {id}",
      "SELECT FROM seats WHERE id <= {id} FOR UPDATE"] * 3,
    *[f"SELECT FROM seats WHERE id <= {{id}} FOR {mode}"
      for mode in ("KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE")],
]


def draw_history(seed: int) -> list[list[tuple[str, bool]]]:
    """Returns transactions. Each statement is paired with whether to roll it back."""
    generator = random.Random(seed)

    def draw_write(templates: list[str]) -> str:
        return generator.choice(templates).format(
            id=generator.randint(1, ROW_COUNT + 2), other_id=generator.randint(1, ROW_COUNT + 2))

    def draw_subtransactions(depth: int) -> str:
        statements = []
        for _ in range(generator.randint(1, 4)):
            if depth == 0 or generator.random() < 0.7:
                statements.append(draw_write(LOCKING_WRITES))
                continue
            rollback = ["ROLLBACK TO nested"] if generator.random() < 0.3 else []
            statements += [
                "SAVEPOINT nested", draw_subtransactions(depth - 1), *rollback, "RELEASE nested"]
        return "; ".join(statements)

    def draw_transaction() -> list[tuple[str, bool]]:
        if generator.random() < 0.4:
            return [(draw_subtransactions(depth=2), False) for _ in range(generator.randint(1, 2))]
        templates = generator.choice([WRITES, WRITES + LOCKING_WRITES])
        return [(draw_write(templates), generator.random() < 0.2)
                for _ in range(generator.randint(1, 10))]

    return [draw_transaction() for _ in range(generator.randint(1, 5))]


def run_history(
    seed: int, open_connection: Callable[[], psycopg.Connection[Any]], setup: str = "",
    before_locks: Callable[[], None] = lambda: None,
) -> list[Result]:
    with ExitStack() as cleanup:
        monitor = cleanup.enter_context(open_connection())
        monitor.execute(f"CREATE SEQUENCE codes; {CREATE_TABLE}; {setup}; {LOAD_ROWS}")
        cleanup.callback(monitor.execute, "DROP TABLE seats; DROP SEQUENCE codes")
        writer, checker, follower = sessions = [Session(open_connection()) for _ in range(3)]
        for session in sessions:
            cleanup.callback(session.close_session)
        checker.run_statement("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE seats; SAVEPOINT s")
        follower.run_statement("""BEGIN;
            DECLARE key_share CURSOR FOR SELECT * FROM seats FOR KEY SHARE;
            DECLARE share CURSOR FOR SELECT * FROM seats FOR SHARE""")
        results = []
        for transaction in draw_history(seed):
            writer.run_statement("BEGIN")
            for statement, is_undone in transaction:
                writer.run_statement("SAVEPOINT s")
                results.append(writer.run_statement(statement))
                if is_undone or results[-1].status == "23505":
                    writer.run_statement("ROLLBACK TO s")
            results.append(writer.run_statement("COMMIT"))
        before_locks()
        for key in range(1, ROW_COUNT + 1):
            query = f"SELECT * FROM seats WHERE id = {key} FOR KEY SHARE"
            results.append(checker.run_statement(query))
            checker.run_statement("ROLLBACK TO s")
        for cursor_name in ("key_share", "share"):
            status, rows = follower.run_statement(f"FETCH ALL {cursor_name}")
            results.append(Result(status, sorted(rows)))
        return results


@pytest.mark.parametrize("moves_shard", [False, True], ids=["same_primary", "new_primary"])
def test_row_histories_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, moves_shard: bool
) -> None:
    def move_shard() -> None:
        if not moves_shard:
            return
        with shared_cluster.open_connection() as connection:
            [(shard_id, primary)] = connection.execute("""
                SELECT shard_id, primary_worker FROM tessera_shards
                WHERE shard_id = get_shard_id_for_distribution_column('seats', 1)""").fetchall()
            target = workers[(workers.index(primary) + 1) % len(workers)]
            connection.execute("SELECT tessera_move_shard(%s, %s)", [shard_id, target])

    workers = [node["name"] for node in shared_cluster.get_nodes("worker")]
    setup = "SELECT create_distributed_table('seats', 'owner')"
    for seed in list_seeds(5 if moves_shard else 20):
        actual = run_history(seed, shared_cluster.open_connection, setup, move_shard)
        assert actual == run_history(seed, postgres.open_connection), draw_history(seed)

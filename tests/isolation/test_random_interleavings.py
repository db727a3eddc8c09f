"""Generates interleavings of two sessions on PostgreSQL, and replays them on a cluster.

TESSERA_SEED_COUNT sets the number of scenarios per distribution.
They avoid deadlocks, whose victim is unspecified, and the differences in docs/reference/sql.md.
"""

import random
from concurrent.futures import wait
from contextlib import ExitStack

import psycopg
import pytest

from client_session import CREATE_ITEMS, DISTRIBUTE_ITEMS, LOAD_ITEMS, Session
from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds
from test_scenarios import CLUSTER_WAITER_QUERY, POSTGRES_WAITER_QUERY, run_scenario

SEEDS = list_seeds(15)
STEP_COUNT = 30
READS = ["SELECT * FROM items WHERE owner <= 3 ORDER BY 1, 2", "SELECT sum(value) FROM items"]
# No key is both inserted and deleted. The key of a plain INSERT is locked only by a write.
SINGLE_ROW_STATEMENTS = [
    "UPDATE items SET value = value + 1 WHERE {row} RETURNING value",
    "UPDATE items SET value = value * 2 WHERE {row} AND value % 2 = 0 RETURNING value",
    "SELECT 1 / (value % 2) FROM items WHERE {row}",
    "DELETE FROM items WHERE {row} AND id < 3 AND value % 3 = 0 RETURNING value",
    "SELECT value FROM items WHERE {row} FOR {mode} {policy}",
    "SELECT value FROM items WHERE {row} AND value % 2 = 0 FOR {mode}",
    "INSERT INTO items VALUES ({owner}, 4, 0)",
    "INSERT INTO items VALUES ({owner}, 3, 0) ON CONFLICT DO NOTHING",
    "INSERT INTO items VALUES ({owner}, 3, 0) ON CONFLICT (owner, id) "
    "DO UPDATE SET value = items.value + 1 RETURNING value",
]
# Under REPEATABLE READ, the order of the rows would decide between a wait and an error.
READ_COMMITTED_STATEMENTS = [
    "UPDATE items SET value = value + 1 WHERE owner <= 3 AND id < 4 AND value % 3 = 1",
    "UPDATE items i SET value = i.value + 1 FROM items j "
    "WHERE j.owner = i.owner + 4 AND j.id = i.id AND i.id = 1 AND i.value % 2 = 0",
    "SELECT * FROM items WHERE id < 4 ORDER BY 1, 2 LIMIT 2 FOR {mode} SKIP LOCKED",
]


def draw_statement(generator: random.Random, level: str | None) -> str:
    """`level` is the isolation level of the session's transaction block, if it has one."""
    if level is None and generator.random() < 0.7:
        return f"BEGIN ISOLATION LEVEL {generator.choice(['READ COMMITTED', 'REPEATABLE READ'])}"
    if level is not None and generator.random() < 0.3:
        return generator.choice(["COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s"])
    templates = READS + SINGLE_ROW_STATEMENTS
    templates += READ_COMMITTED_STATEMENTS * (level != "REPEATABLE READ")
    owner = generator.choice([1, 1, 2])
    return generator.choice(templates).format(
        owner=owner, row=f"owner = {owner} AND id = {generator.choice([1, 1, 3])}",
        mode=generator.choice(["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"]),
        policy=generator.choice(["", "", "NOWAIT", "SKIP LOCKED"]))


def generate_steps(seed: int, postgres: PostgresServer) -> list[str]:
    """Runs random statements to learn which ones wait. The other session then ends its block."""
    generator = random.Random(seed)
    steps = []
    with ExitStack() as cleanup:
        monitor = cleanup.enter_context(postgres.open_connection())
        monitor.execute(f"{CREATE_ITEMS}; {LOAD_ITEMS}")
        sessions = {name: Session(postgres.open_connection()) for name in "ab"}
        for session in sessions.values():
            cleanup.callback(session.close_session)
        levels: dict[str, str] = {}
        for _ in range(STEP_COUNT):
            name, other_name = generator.sample("ab", 2)
            text = draw_statement(generator, levels.get(name))
            if text.startswith("BEGIN"):
                levels[name] = text.partition("LEVEL ")[2]
            elif text in ("COMMIT", "ROLLBACK"):
                del levels[name]
            future = sessions[name].start_statement(text)
            while not wait([future], timeout=0.002).done:
                if monitor.execute(POSTGRES_WAITER_QUERY).fetchall() == [(1,)]:
                    ending = generator.choice(["COMMIT", "COMMIT", "ROLLBACK"])
                    sessions[other_name].run_statement(ending)
                    del levels[other_name]
                    steps += [f"{name} waits: {text}", f"{other_name}: {ending}", f"{name} resumes"]
                    future.result()
                    break
            else:
                steps.append(f"{name}: {text}")
    return [*steps, "a: COMMIT", "b: COMMIT"]


@pytest.mark.parametrize("is_distributed", [False, True], ids=["undistributed", "distributed"])
def test_random_interleavings_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, is_distributed: bool
) -> None:
    parameters = [shared_cluster.get_connection_parameters(index) for index in range(2)]
    first_seed = SEEDS.start + len(SEEDS) * is_distributed
    for seed in range(first_seed, first_seed + len(SEEDS)):
        steps = generate_steps(seed, postgres)
        print(f"# seed {seed}", *steps, sep="\n")
        expected = run_scenario(steps, lambda _: postgres.open_connection(),
                                [CREATE_ITEMS, LOAD_ITEMS], POSTGRES_WAITER_QUERY)
        actual = run_scenario(
            steps, lambda index: psycopg.connect(autocommit=True, **parameters[index]),
            [CREATE_ITEMS, *[DISTRIBUTE_ITEMS] * is_distributed, LOAD_ITEMS], CLUSTER_WAITER_QUERY)
        assert actual == expected, f"seed {seed}"

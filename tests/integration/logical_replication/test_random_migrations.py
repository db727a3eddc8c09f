"""A PostgreSQL subscriber follows seeded mixes of DDL, publication changes and writes."""

import itertools
import random

import pytest
from psycopg import sql

from harness.concurrency import wait_until
from harness.postgres_server import run_postgres_server
from harness.preload import build_clock_environment
from harness.promises import check_equal
from harness.seeds import list_seeds
from harness.session import Session

TRANSACTION_COUNT = 60
MAX_ADDED_COLUMN_COUNT = 12
SCHEMA = """
    CREATE TABLE parents (id int PRIMARY KEY, code int NOT NULL, amount int8, label varchar(20));
    CREATE UNIQUE INDEX codes ON parents (code);
    CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE);
    CREATE TABLE markers (id int PRIMARY KEY)"""
PUBLICATION_CHANGES = [
    ("DROP TABLE parents, children", "ADD TABLE parents, children"),
    ("SET (publish = '')", "SET (publish = 'insert, update, delete, truncate')"),
]


class MigrationGenerator:
    """Rows with a negative id are written only while the tables are not published."""

    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.numbers = itertools.count(1)
        self.column_numbers = iter(range(MAX_ADDED_COLUMN_COUNT))
        self.column_names = ["amount"]
        self.is_distributed = False

    def generate_write(self):
        number, remainder = next(self.numbers), self.generator.randrange(3)
        condition = f"id > 0 AND id % 3 = {remainder}"
        return self.generator.choice([
            *[f"""INSERT INTO parents (id, code, amount) VALUES ({number}, {number}, 5000000000);
                  INSERT INTO children VALUES ({number}, {number})"""] * 6,
            *[f"""UPDATE parents SET {self.generator.choice(self.column_names)} = {number} + id
                  WHERE {condition}"""] * 3,
            f"UPDATE parents SET code = code + 100000, label = 'l{number}' WHERE {condition}",
            f"UPDATE children SET id = id + 100000 WHERE {condition}",
            f"DELETE FROM parents WHERE id > 0 AND id % 7 = {number % 7}",
            """SAVEPOINT undone; TRUNCATE parents, children; ALTER TABLE parents DROP label;
                ALTER PUBLICATION changes DROP TABLE children; ROLLBACK TO undone""",
        ])

    def generate_definition_change(self):
        kind = self.generator.randrange(12)
        if kind < 3 and (number := next(self.column_numbers, None)) is not None:
            self.column_names.append(f"extra_{number}")
            return f"ALTER TABLE parents ADD extra_{number} int8"
        if kind == 3 and len(self.column_names) > 1:
            return f"ALTER TABLE parents DROP {self.column_names.pop(1)}"
        if kind == 4:
            self.is_distributed = not self.is_distributed
            if self.is_distributed:
                return "SELECT create_distributed_table('parents', 'id')"
            return "SELECT undistribute_table('parents')"
        if kind == 5 and self.generator.randrange(4) == 0:
            return "TRUNCATE parents CASCADE"
        rewrite = "ALTER TABLE parents ALTER amount TYPE int8 USING amount + 0"
        return self.generator.choice([
            rewrite,
            "ALTER TABLE parents REPLICA IDENTITY FULL",
            "ALTER TABLE parents REPLICA IDENTITY DEFAULT",
            "ALTER TABLE parents RENAME TO renamed; ALTER TABLE renamed RENAME TO parents",
            "ALTER PUBLICATION changes RENAME TO other; ALTER PUBLICATION other RENAME TO changes",
            f"""ALTER TABLE parents ADD CONSTRAINT later UNIQUE (id, amount) DEFERRABLE; {rewrite};
                ALTER TABLE parents DROP CONSTRAINT later""",
        ])

    def generate_steps(self):
        kind = self.generator.randrange(10)
        if kind < 6:
            return [self.generate_write()]
        if kind < 9:
            return [self.generate_definition_change()]
        removal, addition = self.generator.choice(PUBLICATION_CHANGES)
        number = -next(self.numbers)
        return [
            f"ALTER PUBLICATION changes {removal}",
            f"INSERT INTO parents (id, code) VALUES ({number}, {number})",
            f"ALTER PUBLICATION changes {addition}",
        ]

    def generate_transactions(self):
        steps = []
        for _ in range(TRANSACTION_COUNT):
            step_count = self.generator.choice([1, 1, 4, 8])
            while len(steps) < step_count:
                steps += self.generate_steps()
            yield steps[:step_count]
            del steps[:step_count]
        yield [*steps, "INSERT INTO markers VALUES (1)"]


@pytest.mark.parametrize("seed", list_seeds())
@pytest.mark.parametrize("is_binary", [False, True])
def test_subscriber_follows_random_migrations(start_cluster, tmp_path, is_binary, seed):
    """FEED-1: the subscriber, which has every column in advance, gets just the published rows."""
    environment = build_clock_environment(tmp_path, "worker-1", 600_000)
    cluster = start_cluster(environment, workers=4, coordinators=2, shards=8, threads=1)
    cluster.session_type = Session
    sessions = [cluster.open_session(index) for index in range(2)]
    sessions[0].run_query(SCHEMA)
    sessions[0].run_query("CREATE PUBLICATION changes FOR TABLE parents, children, markers")
    generator = MigrationGenerator(2 * seed + is_binary)
    with run_postgres_server() as server, server.open_connection() as subscriber:
        subscriber.execute(SCHEMA)
        for number in range(MAX_ADDED_COLUMN_COUNT):
            subscriber.execute(f"ALTER TABLE parents ADD extra_{number} int8")
        command = """CREATE SUBSCRIPTION s CONNECTION {} PUBLICATION changes
                     WITH (binary = {}, copy_data = false)"""
        subscriber.execute(sql.SQL(command).format(cluster.get_conninfo(), is_binary))
        for steps, session in zip(generator.generate_transactions(), itertools.cycle(sessions)):
            session.run_query(f"BEGIN; {'; '.join(steps)}; COMMIT")
        errors_query = "SELECT apply_error_count FROM pg_stat_subscription_stats"
        wait_until(
            lambda: subscriber.execute("TABLE markers").rowcount
            or subscriber.execute(errors_query).fetchone()[0]
        )
        for query in (
            f"SELECT id, code, label, {', '.join(generator.column_names)} FROM parents",
            "SELECT * FROM children",
            "SELECT * FROM markers",
        ):
            expected_rows = sessions[0].run_query(f"{query} WHERE id > 0 ORDER BY id")
            check_equal(subscriber.execute(f"{query} ORDER BY id").fetchall(), expected_rows)

"""Reads of all shards, pipelines, locks, a queue and bulk updates. checker.py has the rules."""

import random
import time
from collections.abc import Callable
from functools import partial

from faults.history import COMMITTED
from faults.side.client import PipelineClient, Request

# A group has ROWS_PER_GROUP rows of one version, among IDS_PER_GROUP consecutive ids.
GROUP_COUNT = 4
ROWS_PER_GROUP = 5
IDS_PER_GROUP = 20
GROUP_STRIDE = 1000
BULK_ROW_SIZE = 1000
TRANSFER_ROW_COUNT = 50

_READ_TOKENS = "SELECT id, version FROM side_tokens WHERE "
READ_BY_INDEX = _READ_TOKENS + "group_id = $1"
READ_RANGE = _READ_TOKENS + "id BETWEEN $1 AND $2"
READ_FIRST_ROWS = _READ_TOKENS + f"id >= $1 ORDER BY id LIMIT {ROWS_PER_GROUP}"
READ_BY_KEY = _READ_TOKENS + "id = $1"
INSERT_TOKEN = "INSERT INTO side_tokens VALUES ($1, $2, $3) RETURNING id"
UPDATE_BY_KEY = "UPDATE side_tokens SET version = $2 WHERE id = $1 RETURNING id"
UPDATE_BY_INDEX = "UPDATE side_tokens SET version = $2 WHERE group_id = $1 RETURNING id"
DELETE_BY_KEY = "DELETE FROM side_tokens WHERE id = $1 RETURNING id"
DELETE_BY_INDEX = "DELETE FROM side_tokens WHERE group_id = $1 RETURNING id"
# Each of these excludes the other transactions of the series with its index.
LOCK_STATEMENTS = [
    "SELECT pg_advisory_xact_lock(71)",
    "SELECT pg_advisory_lock(72)",
    "SELECT pg_try_advisory_xact_lock(73)",
    "LOCK TABLE side_guard_table IN EXCLUSIVE MODE",
    "SELECT 1 FROM side_guard_rows WHERE id = 1 FOR UPDATE NOWAIT",
    "SELECT 1 FROM side_guard_rows WHERE label = 2 FOR UPDATE SKIP LOCKED",
]
READ_LAST_MARK = "SELECT coalesce(max(position), 0) FROM side_marks WHERE series = $1"
READ_MARKS = "SELECT number, series, position FROM side_marks"
READ_GENERATION = "SELECT count(*), min(generation), max(generation) FROM side_generations"
CLAIM_JOB = "SELECT id FROM side_jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
DELETE_JOB = "DELETE FROM side_jobs WHERE id = $1"
READ_JOBS = "SELECT id FROM side_jobs"
READ_RESULTS = "SELECT number, job_id FROM side_results"
BULK_TABLES = ("side_bulk", "side_bulk_local")
BULK_AUDITS = {
    table: f"SELECT count(*), sum(balance), min(version), max(version) FROM {table}"
    for table in BULK_TABLES
}
FINAL_READS: list[Request] = [
    *((READ_BY_INDEX, group) for group in range(GROUP_COUNT)),
    (READ_MARKS,), (READ_JOBS,), (READ_RESULTS,), *((sql,) for sql in BULK_AUDITS.values()),
]
DDL_STATEMENTS = [
    "CREATE INDEX CONCURRENTLY IF NOT EXISTS {0}_balance ON {0} (balance)",
    "CREATE INDEX IF NOT EXISTS {0}_balance ON {0} (balance)",
    "DROP INDEX IF EXISTS {0}_balance",
    "ALTER TABLE {0} ALTER COLUMN spare TYPE bigint USING spare + 1",
]
TABLES = {
    "side_tokens": "id bigint PRIMARY KEY, group_id int, version bigint",
    "side_marks": "number bigint PRIMARY KEY, series int, position int",
    "side_guard_table": "id int PRIMARY KEY",
    "side_guard_rows": "id int PRIMARY KEY, label int",
    "side_generations": "id int PRIMARY KEY, generation bigint",
    "side_jobs": "id bigint PRIMARY KEY",
    "side_results": "number bigint PRIMARY KEY, job_id bigint",
    **dict.fromkeys(
        BULK_TABLES, "id int PRIMARY KEY, balance int, version int, spare bigint, payload text"
    ),
}


def list_initial_ids(group: int) -> list[int]:
    return [group * GROUP_STRIDE + offset for offset in range(ROWS_PER_GROUP)]


def get_bulk_row_count(table: str, bulk_mib: int) -> int:
    return TRANSFER_ROW_COUNT + bulk_mib * (1000 if table == "side_bulk" else 250)


def list_setup_statements(bulk_mib: int) -> list[str]:
    statements = []
    for table, columns in TABLES.items():
        statements += [f"DROP TABLE IF EXISTS {table}", f"CREATE TABLE {table} ({columns})"]
        if table != "side_bulk_local":
            statements.append(f"SELECT create_distributed_table('{table}', '{columns.split()[0]}')")
    return statements + [
        "CREATE INDEX ON side_tokens (group_id, version)",
        "CREATE INDEX ON side_marks (series, position)",
        "INSERT INTO side_guard_rows VALUES (1, 1), (2, 2)",
        "INSERT INTO side_generations SELECT id, 0 FROM generate_series(1, 8) AS id",
        # These rows make the planner choose the index.
        "INSERT INTO side_tokens SELECT id, id, 0 FROM generate_series(100000, 103000) AS id",
        *(
            f"INSERT INTO side_tokens VALUES ({row_id}, {group}, 0)"
            for group in range(GROUP_COUNT)
            for row_id in list_initial_ids(group)
        ),
        *(
            f"INSERT INTO {table} SELECT id, 0, 0, 0, repeat('x', {BULK_ROW_SIZE})"
            f" FROM generate_series(1, {get_bulk_row_count(table, bulk_mib)}) AS id"
            for table in BULK_TABLES
        ),
    ]


class SideWorkload:
    """Each function of list_clients runs in a loop, on a connection of its own."""

    def __init__(self, seed: int):
        self.random = random.Random(seed)
        # Each group has one writer, which knows the outcomes of all of its transactions.
        self.group_ids = [list_initial_ids(group) for group in range(GROUP_COUNT)]

    def list_clients(self) -> list[tuple[Callable[[PipelineClient], None], float]]:
        """Returns each client's function, and the mean seconds between its calls."""
        return [
            *((partial(self.write_group, group=group), 0.02) for group in range(GROUP_COUNT)),
            *4 * [(self.read_group, 0.01)],
            *(
                (partial(self.insert_mark, series=series), 0.05)
                for series in 2 * list(range(len(LOCK_STATEMENTS)))
            ),
            *2 * [(self.read_generation, 0.2)],
            (self.replace_generation, 0.5),
            (self.produce_job, 0.05),
            *3 * [(self.consume_job, 0.05)],
            *((partial(self.update_all_rows, table=table), 0.3) for table in BULK_TABLES),
            *2 * [(self.transfer_balance, 0.05)],
            (self.audit_balances, 0.3),
            (self.change_bulk_table, 5),
        ]

    def write_group(self, client: PipelineClient, group: int) -> None:
        old_ids = new_ids = self.group_ids[group]
        with client.record_transaction(f"write_group {group}") as transaction:
            version, is_by_key = transaction.number, self.random.random() < 0.5
            requests: list[Request] = [(UPDATE_BY_INDEX, group, version)]
            if self.random.random() < 0.5:
                offsets = self.random.sample(range(IDS_PER_GROUP), ROWS_PER_GROUP)
                new_ids = [group * GROUP_STRIDE + offset for offset in offsets]
                requests = [(DELETE_BY_INDEX, group)]
                if is_by_key:
                    requests = [(DELETE_BY_KEY, row_id) for row_id in old_ids]
                requests += [(INSERT_TOKEN, row_id, group, version) for row_id in new_ids]
                if self.random.random() < 0.1:
                    requests.append(requests[-2])  # A duplicate key aborts the pipeline.
            elif is_by_key:
                requests = [(UPDATE_BY_KEY, row_id, version) for row_id in old_ids]
            if self.random.random() < 0.5:
                client.reserve_id()
                client.run_commit(*requests)
            else:
                client.send_requests(("BEGIN",), *requests, (READ_BY_INDEX, group))
                if self.random.random() < 0.9:
                    client.commit_block()
        if transaction.outcome == COMMITTED:
            self.group_ids[group] = new_ids

    def read_group(self, client: PipelineClient) -> None:
        group = self.random.randrange(GROUP_COUNT)
        first_id = group * GROUP_STRIDE
        choices: list[list[Request]] = [
            [(READ_BY_INDEX, group)],
            [(READ_RANGE, first_id, first_id + IDS_PER_GROUP - 1)],
            [(READ_RANGE, first_id, first_id + GROUP_STRIDE - 1)],
            [(READ_FIRST_ROWS, first_id)],
            [(READ_BY_KEY, first_id + offset) for offset in range(IDS_PER_GROUP)],
        ]
        with client.record_transaction(f"read_group {group}") as transaction:
            if self.random.random() < 0.85:
                client.run_commit(*self.random.choice(choices))
                return
            transaction.isolation = self.random.choice(["REPEATABLE READ", "READ COMMITTED"])
            client.run_statement(f"BEGIN ISOLATION LEVEL {transaction.isolation}")
            for requests in self.random.sample(choices, 3):
                client.send_requests(*requests)
                time.sleep(self.random.expovariate(20))
            client.run_commit(("COMMIT",))

    def insert_mark(self, client: PipelineClient, series: int) -> None:
        """Two commits store the same position unless the lock excludes one of them."""
        lock_sql = LOCK_STATEMENTS[series]
        is_session_lock = "pg_advisory_lock" in lock_sql
        with client.record_transaction("mark") as transaction:
            if not is_session_lock:
                client.run_statement("BEGIN")
            rows = client.run_statement(lock_sql)
            if rows == [["f"]] or "SKIP LOCKED" in lock_sql and not rows:
                return
            [[position]] = client.run_statement(READ_LAST_MARK, series)
            time.sleep(self.random.expovariate(10))
            request = ("INSERT INTO side_marks VALUES ($1, $2, $3)",
                       transaction.number, series, position + 1)
            if is_session_lock:
                client.reserve_id()
                client.run_commit(request)
                client.run_statement("SELECT pg_advisory_unlock_all()")
            else:
                client.send_requests(request)
                client.commit_block()
        if transaction.statements and transaction.statements[-1].sqlstate and is_session_lock:
            client.close_connection()

    def read_generation(self, client: PipelineClient) -> None:
        with client.record_transaction("read_generation"):
            client.send_requests(("BEGIN",), (READ_GENERATION,))
            time.sleep(self.random.uniform(0, 2))
            client.run_statement(READ_GENERATION)
            client.run_commit(("COMMIT",))

    def replace_generation(self, client: PipelineClient) -> None:
        with client.record_transaction("replace_generation") as transaction:
            client.run_statement("BEGIN")
            client.run_statement(self.random.choice([
                "TRUNCATE side_generations",
                "LOCK TABLE side_generations",
                "ALTER TABLE side_generations ALTER COLUMN generation SET DEFAULT 0",
            ]))
            client.run_statement("DELETE FROM side_generations")
            client.run_statement(
                "INSERT INTO side_generations SELECT id, $1 FROM generate_series(1, 8) AS id",
                transaction.number,
            )
            client.commit_block()

    def produce_job(self, client: PipelineClient) -> None:
        with client.record_transaction("produce") as transaction:
            client.reserve_id()
            client.run_commit(("INSERT INTO side_jobs VALUES ($1)", transaction.number))

    def consume_job(self, client: PipelineClient) -> None:
        with client.record_transaction("consume") as transaction:
            for (job_id,) in client.send_requests(("BEGIN",), (CLAIM_JOB,))[1].rows:
                time.sleep(self.random.expovariate(30))
                client.send_requests(
                    ("INSERT INTO side_results VALUES ($1, $2)", transaction.number, job_id),
                    (DELETE_JOB, job_id),
                )
                client.commit_block()

    def update_all_rows(self, client: PipelineClient, table: str) -> None:
        sql = f"UPDATE {table} SET version = version + 1"
        with client.record_transaction(f"update {table}"):
            client.send_requests(("BEGIN",), (sql,))
            if self.random.random() < 0.3:
                client.send_requests(("SAVEPOINT second",), (sql,), ("ROLLBACK TO second",))
            client.commit_block()

    def transfer_balance(self, client: PipelineClient) -> None:
        sql = f"UPDATE {self.random.choice(BULK_TABLES)} SET balance = balance + $2 WHERE id = $1"
        source_id, target_id = self.random.sample(range(1, TRANSFER_ROW_COUNT), 2)
        with client.record_transaction("transfer"):
            client.run_commit((sql, source_id, -7), (sql, target_id, 7))

    def audit_balances(self, client: PipelineClient) -> None:
        with client.record_transaction("audit"):
            client.run_commit((BULK_AUDITS[self.random.choice(BULK_TABLES)],))

    def change_bulk_table(self, client: PipelineClient) -> None:
        sql = self.random.choice(DDL_STATEMENTS).format(self.random.choice(BULK_TABLES))
        with client.record_transaction("ddl"):
            client.run_commit((sql,))

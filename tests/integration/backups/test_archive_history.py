"""Restores of an archive to many times of a history that clients have recorded under faults."""

import itertools
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime, timezone

import psycopg
import pytest

from harness.promises import check_equal, check_promise
from harness.seeds import list_seeds
from integration.backups.archive_support import SMALL_CLUSTER, find_archive_owner, wait_for_archive

ACCOUNT_COUNT = 40
WRITER_COUNT = 3
# The manual's precision of --to-time, which a fault can lower to that of the clock samples.
TIME_TOLERANCE_SECONDS = 0.25
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0);
CREATE TABLE fees (id int PRIMARY KEY, total bigint NOT NULL DEFAULT 0);
ALTER TABLE fees ALTER total SET (escrow = true);
CREATE TABLE transfers (number bigserial UNIQUE, id int PRIMARY KEY, payer int, payee int);
CREATE TABLE tokens (id int PRIMARY KEY, holder int);
CREATE TABLE receipts (holder int, transfer_id int);
CREATE TABLE migrations (id int PRIMARY KEY);
CREATE TABLE copies (id int, migration_id int);
SELECT create_distributed_table('accounts', 'id'), create_distributed_table('transfers', 'id'),
    create_distributed_table('tokens', 'holder'), create_distributed_table('receipts', 'holder');
INSERT INTO accounts SELECT generate_series(0, {ACCOUNT_COUNT - 1});
INSERT INTO fees VALUES (0);
INSERT INTO tokens SELECT id, 0 FROM generate_series(0, {WRITER_COUNT - 1}) id;
INSERT INTO receipts SELECT 0, -1 - id FROM generate_series(0, {WRITER_COUNT - 1}) id;
"""
# A token and a receipt change their shard with each transfer of their writer.
TRANSFER = """
UPDATE accounts SET balance = balance + CASE id WHEN {payer} THEN -1 ELSE 1 END
    WHERE id IN ({payer}, {payee});
UPDATE fees SET total = total + 1 WHERE id = 0;
INSERT INTO transfers (id, payer, payee) VALUES ({id}, {payer}, {payee});
UPDATE tokens SET holder = {id} WHERE id = {writer};
UPDATE receipts SET holder = {id} WHERE transfer_id = -1 - {writer}
"""
# Each leaves 3000 rows with its own id in `copies`.
MIGRATIONS = [
    "DROP TABLE copies; CREATE TABLE copies AS SELECT generate_series(1, 3000) id, {id} "
    "migration_id",
    "SELECT create_distributed_table('copies', 'id'); UPDATE copies SET migration_id = {id}",
    "ALTER TABLE copies ALTER migration_id TYPE bigint USING {id}; CREATE INDEX ON copies (id)",
    "TRUNCATE copies; INSERT INTO copies SELECT generate_series(1, 3000), {id}",
    "ALTER TABLE copies DROP migration_id, ADD migration_id int DEFAULT {id}",
]


@dataclass
class Attempt:
    start_time: float
    # Infinite unless the commit was acknowledged.
    end_time: float = math.inf


class History:
    """Runs transactions until `is_finished` is set. Each inserts its id into one table."""

    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.seed = seed
        self.attempts = {}
        self.ids = itertools.count(1)
        self.is_finished = threading.Event()

    def run_client(self, client_index, make_transaction, pause_seconds):
        for coordinator_index in itertools.count(client_index):
            with suppress(psycopg.OperationalError), self.cluster.open_connection(
                    coordinator_index) as connection:
                while not self.is_finished.wait(pause_seconds):
                    transaction_id = next(self.ids)
                    attempt = self.attempts[transaction_id] = Attempt(time.time())
                    connection.execute(make_transaction(transaction_id))
                    attempt.end_time = time.time()
            if self.is_finished.wait(0.02):
                return

    def run_transfers(self, writer):
        generator = random.Random(self.seed * WRITER_COUNT + writer)

        def make_transfer(transfer_id):
            payer, payee = generator.sample(range(ACCOUNT_COUNT), 2)
            return TRANSFER.format(id=transfer_id, payer=payer, payee=payee, writer=writer)

        self.run_client(writer, make_transfer, 0.005)

    def run_migrations(self):
        def make_migration(migration_id):
            with self.cluster.open_connection(migration_id) as connection:
                [count] = connection.execute("SELECT count(*) FROM migrations").fetchone()
            return (f"INSERT INTO migrations VALUES ({migration_id});"
                    + MIGRATIONS[count % len(MIGRATIONS)].format(id=migration_id))

        self.run_client(0, make_migration, 0.3)

    def check_restored_cluster(self, connection, target_time):
        self.check_commit_times(self.check_invariants(connection), target_time, target_time)
        check_promise(connection.execute(
            "SELECT nextval('transfers_number_seq') > coalesce(max(number), 0) FROM transfers"
        ).fetchone()[0], "the sequence repeats a value")

    def check_commit_times(self, restored_ids, min_time, max_time):
        """`restored_ids` are the commits up to some time from `min_time` to `max_time`."""
        for transaction_id, attempt in list(self.attempts.items()):
            if transaction_id in restored_ids:
                error_seconds = attempt.start_time - max_time
            else:
                error_seconds = min_time - attempt.end_time
            check_promise(error_seconds < TIME_TOLERANCE_SECONDS,
                          f"{attempt} is on the wrong side of {min_time} to {max_time}")

    def check_invariants(self, connection):
        """Returns the ids of the transactions that the tables have."""
        transfers = connection.execute("SELECT id, payer, payee FROM transfers").fetchall()
        migration_ids = [row[0] for row in connection.execute("TABLE migrations ORDER BY 1")]
        restored_ids = {row[0] for row in transfers} | set(migration_ids)
        balances = [0] * ACCOUNT_COUNT
        for _, payer, payee in transfers:
            balances[payer] -= 1
            balances[payee] += 1
        check_equal([row[0] for row in connection.execute(
            "SELECT balance FROM accounts ORDER BY id")], balances)
        check_equal(connection.execute("SELECT total FROM fees").fetchall(), [(len(transfers),)])
        holders = connection.execute("SELECT holder FROM tokens ORDER BY id").fetchall()
        check_equal(connection.execute(
            "SELECT holder FROM receipts ORDER BY transfer_id DESC").fetchall(), holders)
        check_promise(len(holders) == WRITER_COUNT
                      and {row[0] for row in holders} <= restored_ids | {0}, f"tokens: {holders}")
        check_equal(
            connection.execute("SELECT migration_id, count(*) FROM copies GROUP BY 1").fetchall(),
            [(migration_id, 3000) for migration_id in migration_ids[-1:]])
        return restored_ids


def inject_faults(cluster, generator):
    def restart_node(name):
        cluster.kill_nodes(name)
        time.sleep(1)
        cluster.start_nodes()
        assert cluster.wait_for_catch_up()

    def pause_owner():
        with cluster.pause_node(find_archive_owner(cluster)):
            time.sleep(4)

    def move_shards():
        for shard_id in range(4):
            cluster.run_script(
                f"SELECT tessera_move_shard({shard_id}, 'worker-{generator.randint(1, 4)}')")

    faults = [lambda: restart_node(f"worker-{generator.randint(1, 4)}"),
              lambda: restart_node(find_archive_owner(cluster)), pause_owner, move_shards]
    generator.shuffle(faults)
    for inject_fault in faults:
        inject_fault()
        wait_for_archive(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("seed", list_seeds(1))
def test_restores_match_a_history_with_faults(start_cluster, create_cluster, tmp_path, seed):
    """BAK-1, BAK-3: each restore has exactly the transactions of its time, each one entirely."""
    generator = random.Random(seed)
    source = start_cluster(threads=1, coordinators=2, shards=12)
    source.run_script(SCHEMA)
    source.run_tool("archive", "start", tmp_path, "--base-interval=7s")
    history = History(source, seed)
    start_time = time.time()
    with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        clients = [executor.submit(history.run_transfers, index) for index in range(WRITER_COUNT)]
        clients.append(executor.submit(history.run_migrations))
        try:
            inject_faults(source, generator)
            end_time = datetime.fromisoformat(wait_for_archive(source)).timestamp()
            source.kill_nodes()
        finally:
            history.is_finished.set()
    for client in clients:
        client.result()
    assert sum(attempt.end_time < end_time for attempt in history.attempts.values()) > 50

    for index, shard_count in enumerate([12, 1, 5, 64, 12, 7]):
        target_time = start_time + (end_time - start_time) * (index + generator.random()) / 6
        text = datetime.fromtimestamp(target_time, timezone.utc).isoformat()
        target = create_cluster(**SMALL_CLUSTER, shards=shard_count)
        target.run_tool("restore", tmp_path, "--to-time", text)
        with target.open_connection() as connection:
            history.check_restored_cluster(connection, target_time)
        target.run_tool("check")
        target.kill_nodes()

"""create_distributed_table_concurrently beside transfers and a money audit."""

import itertools
import random
import threading
from contextlib import contextmanager

import pytest

from harness.concurrency import poll_until, start_thread
from harness.placements import locate_keys
from harness.session import retry_query

ACCOUNT_COUNT = 100_000
HOT_ACCOUNT_COUNT = 500
DISTRIBUTE = "SELECT create_distributed_table_concurrently('accounts', 'id')"
AUDIT = "SELECT count(*), sum(balance), sum(payment_count) FROM accounts"
RETRYABLE_STATES = ("40001", "40P01")

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def create_accounts(session, constraints="ADD PRIMARY KEY (id), ADD UNIQUE (code)"):
    session.run_query(f"""
        CREATE TABLE accounts AS SELECT n AS id, md5(n::text) AS code, 100 AS balance,
            0 AS payment_count FROM generate_series(1, {ACCOUNT_COUNT}) n;
        ALTER TABLE accounts {constraints}""")


def is_distributed(session):
    return len({placement.shard_id for placement in locate_keys(session, "accounts", range(9))}) > 1


def fetch_phases(session):
    return [phase for phase, in session.run_query("SELECT phase FROM tessera_progress")]


class Bank:
    """Clients of the second coordinator, which transfer money and audit it."""

    def __init__(self, cluster):
        self.cluster, self.is_stopping = cluster, threading.Event()
        self.acknowledged_transfers, self.unknown_transfers = [], []

    def run_transfers(self, session, seed):
        generator = random.Random(seed)
        while not self.is_stopping.is_set():
            first_id, second_id = sorted(generator.sample(range(1, HOT_ACCOUNT_COUNT), 2))
            result = session.try_query(f"""
                UPDATE accounts SET balance = balance - 3, payment_count = payment_count + 1
                WHERE id = {first_id};
                UPDATE accounts SET balance = balance + 3 WHERE code = md5('{second_id}')""")
            if result.sqlstate is None:
                self.acknowledged_transfers.append(first_id)
            elif result.sqlstate == "08007":
                self.unknown_transfers.append(first_id)
            else:
                assert result.sqlstate in RETRYABLE_STATES, result.error_message

    def audit_money(self, session):
        min_count = len(self.acknowledged_transfers)
        [(row_count, balance, payment_count)] = retry_query(session, AUDIT, 60).rows
        assert (row_count, balance) == (ACCOUNT_COUNT, 100 * ACCOUNT_COUNT)
        assert payment_count >= min_count
        return payment_count

    def run_audits(self, session):
        while not self.is_stopping.wait(0.1):
            self.audit_money(session)

    def wait_for_transfers(self):
        expected_count = len(self.acknowledged_transfers) + 20
        assert poll_until(lambda: len(self.acknowledged_transfers) >= expected_count, 60)

    @contextmanager
    def run_clients(self):
        sessions = [self.cluster.open_session(1) for _ in range(4)]
        clients = [start_thread(self.run_audits, sessions[0])]
        clients += map(start_thread, itertools.repeat(self.run_transfers), sessions[1:], range(3))
        try:
            self.wait_for_transfers()
            yield self
            self.wait_for_transfers()
        finally:
            self.is_stopping.set()
            for client in clients:
                client.result()
        max_count = len(self.acknowledged_transfers) + len(self.unknown_transfers)
        assert self.audit_money(sessions[0]) <= max_count
        sessions[0].run_query("SELECT tessera_check_indexes('accounts')")


@contextmanager
def hold_final_lock(cluster):
    """Starts a distribution, and keeps it waiting for its final lock. Yields its future."""
    session, writer, observer = cluster.open_session(0), *map(cluster.open_session, [1, 1])
    writer.run_query(f"BEGIN; UPDATE accounts SET code = 'changed' WHERE id = {ACCOUNT_COUNT}")
    distribution = session.start_query(DISTRIBUTE, delay_seconds=0)
    assert poll_until(lambda: fetch_phases(observer) == ["waiting for writers"], 60)
    yield distribution
    writer.try_query("COMMIT")


@pytest.mark.parametrize("constraints", [
    "ADD PRIMARY KEY (id), ADD UNIQUE (code)",
    "ADD UNIQUE (id), ADD UNIQUE (code), ALTER balance SET (escrow = true)",
])
def test_keeps_the_transfers_that_run_meanwhile(cluster, constraints):
    session = cluster.open_session()
    create_accounts(session, constraints)
    with Bank(cluster).run_clients() as bank:
        start_count = len(bank.acknowledged_transfers)
        session.run_query(DISTRIBUTE)
        # A lock for the whole copy would admit about one transfer for each client.
        assert len(bank.acknowledged_transfers) - start_count > 10
    assert is_distributed(session)
    assert session.try_query("INSERT INTO accounts VALUES (0, md5('7'))").sqlstate == "23505"


def test_waits_for_an_open_writer_and_makes_ddl_wait(cluster):
    session = cluster.open_session()
    create_accounts(session)
    with hold_final_lock(cluster) as distribution:
        assert session.run_query(AUDIT) == [(ACCOUNT_COUNT, 100 * ACCOUNT_COUNT, 0)]
        alteration = cluster.open_session().start_query("ALTER TABLE accounts ADD note text")
        assert not alteration.done()
    assert (distribution.result().sqlstate, alteration.result().sqlstate) == (None, None)
    assert is_distributed(session)
    changed_rows = session.run_query("SELECT id, note FROM accounts WHERE code = 'changed'")
    assert changed_rows == [(ACCOUNT_COUNT, None)]


@pytest.mark.parametrize("fault", ["coordinator crash", "failover", "move"])
def test_fault_leaves_the_table_whole(cluster, fault):
    session = cluster.open_session(1)
    create_accounts(session)
    [source] = locate_keys(session, "accounts", [1])
    with Bank(cluster).run_clients():
        with hold_final_lock(cluster) as distribution:
            if fault == "move":
                move = cluster.open_session(1).start_query(
                    f"SELECT tessera_move_shard({source.shard_id}, '{source.get_followers()[0]}')"
                )
            else:
                cluster.kill_nodes(source.primary if fault == "failover" else "coordinator-1")
        if fault == "move":
            assert move.result().sqlstate is None
        if distribution.result().sqlstate is not None:
            assert retry_query(session, DISTRIBUTE, 60).sqlstate is None
    assert is_distributed(session)


def test_rollback_and_refusals_leave_the_table_undistributed(cluster):
    session = cluster.open_session()
    create_accounts(session)
    session.run_query(f"BEGIN; DELETE FROM accounts WHERE id = 1; {DISTRIBUTE}")
    assert session.fetch_value("SELECT count(*) FROM accounts") == ACCOUNT_COUNT - 1
    session.run_query("ROLLBACK")
    assert session.try_query(DISTRIBUTE.replace("'id'", "'absent'")).sqlstate == "42703"
    snapshot_call = f"BEGIN ISOLATION LEVEL REPEATABLE READ; {DISTRIBUTE}"
    assert session.try_query(snapshot_call).sqlstate == "0A000"
    session.run_query("ROLLBACK")
    assert not is_distributed(session)
    session.run_query(DISTRIBUTE)
    assert session.try_query(DISTRIBUTE).sqlstate == "42P16"


def test_transaction_inserts_before_and_after_without_a_primary_key(cluster):
    session = cluster.open_session()
    session.run_query("CREATE TABLE accounts (id int)")
    session.run_query(f"""
        BEGIN; INSERT INTO accounts SELECT generate_series(1, 200); {DISTRIBUTE};
        INSERT INTO accounts SELECT generate_series(201, 400); COMMIT""")
    assert session.run_query("SELECT count(*), count(DISTINCT id) FROM accounts") == [(400, 400)]

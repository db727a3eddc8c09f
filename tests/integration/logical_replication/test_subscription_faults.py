"""Subscriptions under load: through failures, within a small budget, and in the migration guide."""

import random
import re
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.concurrency import start_thread, wait_until
from harness.placements import move_to_spare_worker
from harness.promises import check_equal
from harness.session import Session
from integration.logical_replication.subscriptions import (
    TIMEOUT_SECONDS, Replication, fetch_rows, run_publisher,
)
from integration.recovery.test_operator_runbooks import abandon_workers

GUIDE_PATH = Path(__file__).parents[3] / "docs/guide/migration.md"
# `history` has no key, so a transaction that is applied twice causes no conflict.
SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int8);
    CREATE TABLE transfers (id bigserial PRIMARY KEY, account int REFERENCES accounts);
    CREATE TABLE history (account int, amount int, created timestamptz DEFAULT now())"""
DISTRIBUTION_COLUMNS = {"accounts": "id", "transfers": "account", "history": "account"}
ACCOUNT_INSERTION = "INSERT INTO accounts SELECT generate_series(0, 99), 0"
BALANCE_QUERY = """
    SELECT count(*) FROM accounts
    WHERE balance <> (SELECT coalesce(sum(amount), 0) FROM history WHERE account = accounts.id)"""


@contextmanager
def run_transfers(conninfo):
    stop_event = threading.Event()

    def run_client(generator):
        session = Session(conninfo)
        while not stop_event.wait(0.005):
            amount = generator.randint(1, 99)
            payer, payee = sorted(generator.sample(range(100), 2))
            result = session.try_query(f"""
                UPDATE accounts SET balance = balance - {amount} WHERE id = {payer};
                UPDATE accounts SET balance = balance + {amount} WHERE id = {payee};
                INSERT INTO transfers (account) VALUES ({payer});
                INSERT INTO history VALUES ({payer}, -{amount}), ({payee}, {amount})""")
            assert result.sqlstate in (None, "40001", "40P01"), result.error_message
        session.close_connection()

    clients = [start_thread(run_client, random.Random(seed)) for seed in range(2)]
    try:
        yield
    finally:
        stop_event.set()
        for client in clients:
            client.result()


def wait_for_transfers(session):
    """Waits for 100 more of them, and checks the balances meanwhile."""
    def count_transfers():
        check_equal(fetch_rows(session, BALANCE_QUERY), [(0,)])
        return fetch_rows(session, "SELECT count(*) FROM transfers")[0][0]

    first_count = count_transfers()
    wait_until(lambda: count_transfers() > first_count + 100, TIMEOUT_SECONDS)


def find_applying_coordinator(cluster):
    """Returns the index of the coordinator whose count of changes increases."""
    def read_counts():
        names = cluster.list_nodes("coordinator")
        return [cluster.read_metric(name, "subscription_changes_total") for name in names]

    first_counts = read_counts()
    wait_until(lambda: read_counts() != first_counts, TIMEOUT_SECONDS)
    return next(index for index, count in enumerate(read_counts()) if count != first_counts[index])


@pytest.mark.slow
def test_exactly_once_under_faults(start_cluster):
    cluster = start_cluster(workers=4, coordinators=2)
    cluster.session_type = Session
    with run_publisher() as publisher:
        replication = Replication(publisher.uri, cluster.get_conninfo(), "feed")
        replication.create_tables(SCHEMA, **DISTRIBUTION_COLUMNS)
        replication.source.run_query(ACCOUNT_INSERTION)
        with run_transfers(publisher.uri):
            replication.subscribe(options="disable_on_error")
            replication.wait_until_ready()
            move_to_spare_worker(cluster, replication.target.connection, 0)
            for name in cluster.list_nodes("worker")[:2]:
                cluster.wait_for_catch_up(TIMEOUT_SECONDS)
                cluster.kill_nodes(name)
                wait_for_transfers(replication.target)
                cluster.start_node(name)
            # The paused applier keeps its connection, and later tries to commit its batch.
            index = find_applying_coordinator(cluster)
            session = cluster.open_session(1 - index)
            with cluster.pause_node(cluster.list_nodes("coordinator")[index]):
                wait_for_transfers(session)
            wait_for_transfers(session)
            index = find_applying_coordinator(cluster)
            cluster.kill_nodes(cluster.list_nodes("coordinator")[index])
            replication.target = cluster.open_session(1 - index)
            wait_for_transfers(replication.target)
        # After a crash, the slot is older than the applied position.
        publisher.stop_server()
        publisher.start_server()
        replication.source = Session(publisher.uri)
        with run_transfers(publisher.uri):
            wait_for_transfers(replication.target)
        replication.check_tables(*DISTRIBUTION_COLUMNS)
        replication.target.run_query("DROP SUBSCRIPTION feed")
        check_equal(replication.source.run_query("SELECT 1 FROM pg_replication_slots"), [])


def test_coordinator_failure_during_copy(start_cluster):
    """The tables are copied from two snapshots, and each commit reaches each table once."""
    cluster = start_cluster(workers=3, coordinators=1)
    cluster.session_type = Session
    with run_publisher() as publisher:
        replication = Replication(publisher.uri, cluster.get_conninfo(), "feed")
        replication.create_tables(SCHEMA, **DISTRIBUTION_COLUMNS)
        replication.source.run_query(ACCOUNT_INSERTION)
        # The copy of `history` waits for the advisory lock after it has written its rows.
        replication.target.run_query("""
            CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                PERFORM pg_advisory_xact_lock(1); RETURN NULL; END $$;
            CREATE TRIGGER barrier AFTER INSERT ON history EXECUTE FUNCTION wait_for_lock();
            ALTER TABLE history ENABLE REPLICA TRIGGER barrier;
            SELECT pg_advisory_lock(1)""")
        with run_transfers(publisher.uri):
            wait_for_transfers(replication.source)
            replication.subscribe(options="disable_on_error")
            query = "SELECT srrelid::regclass::text FROM pg_subscription_rel WHERE srsubstate < 'r'"
            wait_until(lambda: fetch_rows(replication.target, query) == [("history",)],
                       TIMEOUT_SECONDS)
            cluster.kill_nodes(*cluster.list_nodes("coordinator"))
            wait_for_transfers(replication.source)
        cluster.start_nodes()
        replication.target = cluster.open_session()
        replication.check_tables(*DISTRIBUTION_COLUMNS)


@pytest.mark.slow
def test_abandonment_disables_subscription(start_cluster):
    """Its position can be past lost rows, so it continues only after ENABLE."""
    cluster = start_cluster(workers=3, coordinators=1, shards=2, threads=1)
    with run_publisher() as publisher:
        replication = Replication(publisher.uri, cluster.get_conninfo(), "feed")
        replication.create_tables("CREATE TABLE t (id int PRIMARY KEY)", t="id")
        replication.subscribe()
        replication.wait_until_ready()
        abandon_workers(cluster, ["worker-1"])
        assert "abandoned" in replication.wait_for_error("55000")
        replication.source.run_query("INSERT INTO t VALUES (1)")
        query = "SELECT subenabled, (SELECT count(*) FROM t) FROM pg_subscription"
        check_equal(fetch_rows(replication.target, query), [(False, 0)])
        replication.alter_subscription("ENABLE")
        replication.check_tables("t")


def test_large_transaction_and_backup(start_cluster, tmp_path):
    """It is many times the applier's queue. A restored cluster does not use or drop the slot."""
    cluster = start_cluster(workers=3, coordinators=1, memory_mib=256)
    with run_publisher() as publisher:
        replication = Replication(publisher.uri, cluster.get_conninfo(), "feed")
        replication.create_tables("CREATE TABLE t (id int PRIMARY KEY, v text)", t="id")
        replication.subscribe(options="copy_data = false")
        replication.target.run_query("INSERT INTO t VALUES (30000, '')")
        replication.source.run_query("""
            INSERT INTO t SELECT g, repeat('x', 200) FROM generate_series(1, 30000) AS g;
            UPDATE t SET v = id WHERE id % 3 = 0; DELETE FROM t WHERE id % 5 = 0""")
        assert "(id)=(30000)" in replication.wait_for_error("23505")
        check_equal(fetch_rows(replication.target, "DELETE FROM t RETURNING id"), [(30000,)])
        replication.check_tables("t")
        cluster.run_tool("backup", tmp_path / "backup")
        replication.alter_subscription("DISABLE")
        restored = start_cluster(workers=3, coordinators=1)
        restored.run_tool("restore", tmp_path / "backup")
        query = "SELECT subname, subenabled, subconninfo FROM pg_subscription"
        check_equal(restored.open_session().run_query(query), [("feed", False, publisher.uri)])
        restored.run_script("DROP SUBSCRIPTION feed")
        query = "SELECT slot_name FROM pg_replication_slots"
        check_equal(replication.source.run_query(query), [("feed",)])


def test_migration_guide(database, tmp_path):
    """Runs the guide's commands while the application writes to one server and then the other."""
    steps = re.split(r"^## \d+\. ", GUIDE_PATH.read_text(), flags=re.MULTILINE)[1:]
    scripts = ["".join(re.findall(r"```sh\n(.*?)```", step, re.DOTALL)) for step in steps]
    [function] = re.findall(r"^wait_for_target\(\) \{.*?^\}\n", "".join(scripts), re.S | re.M)
    (tmp_path / "distribute.sql").write_text("".join(
        f"SELECT create_distributed_table('{table}', '{column}');"
        for table, column in DISTRIBUTION_COLUMNS.items()))
    with run_publisher() as publisher:
        replication = Replication(publisher.uri, database.get_conninfo(), "migration")
        environment = publisher.get_environment() | {
            "SOURCE": publisher.uri, "TARGET": database.get_conninfo(),
        }

        def run_steps(step_scripts):
            command = ["bash", "-eo", "pipefail", "-c", function + "".join(step_scripts)]
            subprocess.run(command, check=True, cwd=tmp_path, env=environment)

        replication.source.run_query(f"{SCHEMA}; {ACCOUNT_INSERTION}")
        with run_transfers(publisher.uri):
            wait_for_transfers(replication.source)
            run_steps(scripts[:4])
            wait_for_transfers(replication.target)
        stop_time = time.monotonic()
        run_steps(scripts[4:])
        print(f"writes were paused for {time.monotonic() - stop_time:.1f} s")
        check_equal(len((tmp_path / "target.txt").read_text().splitlines()), 3)
        with run_transfers(database.get_conninfo()):
            wait_for_transfers(replication.source)
        query = (tmp_path / "compare.sql").read_text().replace(";\n", " UNION ALL ")
        query = query.removesuffix(" UNION ALL ") + " ORDER BY 1"
        expected_rows = fetch_rows(replication.target, query)
        wait_until(lambda: replication.source.run_query(query) == expected_rows, TIMEOUT_SECONDS)
        replication.source.run_query("DROP SUBSCRIPTION fallback")

"""A slot's snapshot plus its stream equal the tables, or the slot is invalidated."""

import random
import threading
import time

import psycopg2
import pytest

from harness.concurrency import start_thread, wait_until
from harness.placements import move_to_spare_worker
from harness.promises import check_equal, check_promise
from harness.session import Session, retry_query
from integration.logical_replication.consumer import Consumer
from integration.logical_replication.mirror import Mirror
from integration.recovery.test_operator_runbooks import abandon_workers

ACCOUNT_TABLES = ("accounts", "escrow_accounts", "speculative_accounts")
TABLE_NAMES = (*ACCOUNT_TABLES, "entries")
TRIGGER_SCRIPT = """
    CREATE TABLE entries (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), amount int8);
    CREATE FUNCTION record_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO entries (amount) VALUES (NEW.balance - OLD.balance); RETURN NULL; END $$;
    CREATE TRIGGER audit AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION record_entry()"""


def create_accounts(cluster):
    cluster.session_type = Session
    session = cluster.open_session()
    for name in ACCOUNT_TABLES:
        session.run_query(f"""
            CREATE TABLE {name} (id int PRIMARY KEY, balance int8);
            SELECT create_distributed_table('{name}', 'id');
            ALTER TABLE {name} REPLICA IDENTITY FULL;
            INSERT INTO {name} SELECT generate_series(0, 49), 0""")
    session.run_query(f"""{TRIGGER_SCRIPT};
        ALTER TABLE escrow_accounts ALTER balance SET (escrow = true);
        ALTER TABLE speculative_accounts SET (speculative_increments = true);
        CREATE TABLE markers (id int);
        CREATE PUBLICATION changes FOR ALL TABLES""")
    return session


def run_transfers(parameters, seed, stop_event):
    generator = random.Random(seed)
    while not stop_event.wait(0.1):
        try:
            connection = psycopg2.connect(**parameters)
            connection.autocommit = True
            while not stop_event.is_set():
                amount = generator.randint(1, 99)
                connection.cursor().execute(f"""
                    UPDATE accounts SET balance = balance - {2 * amount}
                        WHERE id = {generator.randrange(50)};
                    UPDATE escrow_accounts SET balance = balance + {amount} WHERE id = 1;
                    UPDATE speculative_accounts SET balance = balance + {amount} WHERE id = 2;
                    {"ROLLBACK" if amount > 90 else ""}""")
        except psycopg2.Error as error:
            assert error.pgcode in (None, "08007", "40001", "40P01"), error


def sum_amounts(rows):
    return sum(int(row[1]) for row in rows.elements())


def check_total(tables):
    check_equal(sum(sum_amounts(tables[name]) for name in ACCOUNT_TABLES), 0)


@pytest.mark.slow
def test_stream_under_faults(start_cluster):
    """The total is exact after each transaction, also with shared increments and triggers."""
    cluster = start_cluster(workers=4, coordinators=2)
    session = create_accounts(cluster)
    stop_event = threading.Event()
    clients = [
        start_thread(run_transfers, cluster.get_connection_parameters(seed % 2), seed, stop_event)
        for seed in range(8)
    ]

    def wait_for_transactions():
        expected_count = mirror.transaction_count + 200
        wait_until(lambda: reader.done() or mirror.transaction_count >= expected_count)
        assert not reader.done(), reader.result()

    try:
        wait_until(lambda: session.fetch_value("SELECT count(*) FROM entries") > 50)
        mirror = Mirror(cluster, TABLE_NAMES)
        reader = start_thread(mirror.apply_until_marker, check_total)
        wait_for_transactions()
        session.run_query("SELECT create_distributed_table_concurrently('entries', 'id')")
        session.run_query("CREATE INDEX CONCURRENTLY ON entries (amount)")
        move_to_spare_worker(cluster, session.connection, 0)
        for name in ("worker-2", "coordinator-1"):
            wait_for_transactions()
            with cluster.pause_node(name):
                time.sleep(2)
        for names in (["worker-1"], ["coordinator-1"], cluster.list_nodes()):
            wait_for_transactions()
            cluster.kill_nodes(*names)
            # An empty etcd recovers its state from the workers.
            for name in set(names) & set(cluster.list_nodes("etcd")):
                cluster.wipe_node(name)
            cluster.start_nodes()
        wait_for_transactions()
    finally:
        stop_event.set()
    for client in clients:
        client.result()
    session = cluster.open_session()
    assert not retry_query(session, "INSERT INTO markers VALUES (1)", 60).sqlstate
    reader.result()
    for name in TABLE_NAMES:
        mirror.check_table(session.connection, name)
    check_equal(sum_amounts(mirror.tables["entries"]), sum_amounts(mirror.tables["accounts"]))


@pytest.mark.slow
def test_abandonment_invalidates_slots(start_cluster):
    """A slot can have sent commits that are lost now, so only a new slot can be read."""
    cluster = start_cluster(workers=3, coordinators=2, shards=2, threads=1)
    session = create_accounts(cluster)
    consumer = Mirror(cluster, []).consumer
    reader = start_thread(consumer.read_transaction)
    lost_names = ["worker-1", "worker-2"]
    abandon_workers(cluster, lost_names)
    statement = "UPDATE accounts SET balance = balance + 1; INSERT INTO markers VALUES (1)"
    for name in lost_names:
        cluster.wipe_node(name)
    cluster.start_nodes()
    assert not retry_query(session, statement, 60).sqlstate
    check_promise("abandoned" in str(reader.exception()), f"the stream has ended as {reader}")
    cluster.kill_nodes()
    cluster.start_nodes()
    with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="abandoned"):
        Consumer(cluster, 1).start_stream()
    session = cluster.open_session()
    session.run_query(f"SELECT pg_drop_replication_slot('{consumer.slot_name}')")
    mirror = Mirror(cluster, ["accounts"])
    assert not retry_query(session, statement, 60).sqlstate
    mirror.apply_until_marker()
    mirror.check_table(session.connection, "accounts")


@pytest.mark.exclusive
def test_abandonment_of_streamed_commit_fails_slot(start_cluster):
    """A stream that has sent a lost commit ends with an error, and its slot is invalid."""
    cluster = start_cluster(workers=3, coordinators=2, shards=2, threads=1)
    session = create_accounts(cluster)
    mirror = Mirror(cluster, [])
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes("worker-3")
    assert not retry_query(session, "INSERT INTO markers VALUES (1)", 60).sqlstate
    mirror.apply_until_marker()
    reader = start_thread(mirror.read_transaction)
    cluster.kill_nodes("worker-1", "worker-2")
    cluster.start_node("worker-3")
    for name in ("worker-1", "worker-2"):
        cluster.run_admin("abandon", name, "--accept-data-loss")
    assert not retry_query(session, "INSERT INTO markers VALUES (2)", 60).sqlstate
    assert retry_query(session, "TABLE markers", 60).rows == [(2,)]
    check_promise("abandoned" in str(reader.exception()), f"the stream has ended as {reader}")
    with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="abandoned"):
        Consumer(cluster, 1).start_stream(mirror.end_lsn)

"""An unmodified PostgreSQL 15 subscribes to a cluster."""

import random
import threading
from contextlib import contextmanager

import pytest
from psycopg import sql

from harness.concurrency import start_thread, wait_until
from harness.placements import move_to_spare_worker
from harness.postgres_server import run_postgres_server
from harness.promises import check_equal
from harness.session import Session, retry_query

SCHEMA = """
    CREATE TYPE state AS ENUM ('open', 'paid');
    CREATE TABLE accounts (id int PRIMARY KEY, balance int8);
    CREATE TABLE transfers (
        id uuid PRIMARY KEY DEFAULT gen_random_uuid(), amount numeric(9, 2), state state,
        created timestamptz DEFAULT now(), details jsonb DEFAULT '{"a": [1]}',
        doubled numeric GENERATED ALWAYS AS (2 * amount) STORED)"""
CONTENT_QUERY = """
    SELECT (SELECT array_agg(balance ORDER BY id) FROM accounts), count(*), sum(doubled),
        max(created), max(state)::text, max(details::text) FROM transfers"""


@contextmanager
def run_transfers(cluster):
    stop_event = threading.Event()

    def run_client(session, generator):
        while not stop_event.wait(0.005):
            amount = generator.randint(1, 99)
            source, target = generator.sample(range(100), 2)
            result = session.try_query(f"""
                UPDATE accounts SET balance = balance - {amount} WHERE id = {source};
                UPDATE accounts SET balance = balance + {amount} WHERE id = {target};
                INSERT INTO transfers (amount, state) VALUES ({amount}, 'paid')""")
            assert result.sqlstate in (None, "40001", "40P01", "08007"), result.error_message

    clients = [
        start_thread(run_client, cluster.open_session(1), random.Random(seed)) for seed in range(4)
    ]
    try:
        yield
    finally:
        stop_event.set()
        for client in clients:
            client.result()


@pytest.mark.parametrize("is_binary", [False, True])
def test_subscription_under_faults(start_cluster, is_binary):
    """The subscriber's total is always exact, and its tables end up equal to the cluster's."""
    cluster = start_cluster(workers=4, coordinators=2)
    cluster.session_type = Session
    session = cluster.open_session(1)
    session.run_query(f"""{SCHEMA};
        SELECT create_distributed_table('accounts', 'id');
        SELECT create_distributed_table('transfers', 'id');
        ALTER TABLE accounts ALTER balance SET (escrow = true);
        INSERT INTO accounts SELECT generate_series(0, 99), 10;
        CREATE PUBLICATION changes FOR TABLE accounts, transfers""")
    with run_postgres_server() as server, server.open_connection() as subscriber:
        def fetch_row(query):
            return subscriber.execute(query).fetchone()

        def count_transfers():
            check_equal(fetch_row("SELECT sum(balance) FROM accounts"), (1000,))
            return fetch_row("SELECT count(*) FROM transfers")[0]

        def wait_for_transfers():
            [(row_count,)] = retry_query(session, "SELECT count(*) FROM transfers", 60).rows
            wait_until(lambda: count_transfers() > row_count + 100)

        subscriber.execute(SCHEMA)
        subscriber.execute("ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'")
        subscriber.execute("SELECT pg_reload_conf()")
        with run_transfers(cluster):
            command = "CREATE SUBSCRIPTION s CONNECTION {} PUBLICATION changes WITH (binary = {})"
            subscriber.execute(sql.SQL(command).format(cluster.get_conninfo(), is_binary))
            query = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
            wait_until(lambda: fetch_row(query)[0])
            move_to_spare_worker(cluster, session.connection, 0)
            for name in (cluster.list_nodes("worker")[0], cluster.list_nodes("coordinator")[0]):
                wait_for_transfers()
                cluster.kill_nodes(name)
                cluster.start_node(name)
            wait_for_transfers()
        [expected_content] = retry_query(session, CONTENT_QUERY, 60).rows
        wait_until(lambda: fetch_row(CONTENT_QUERY) == expected_content)
        subscriber.execute("DROP SUBSCRIPTION s")
    check_equal(session.run_query("SELECT slot_name FROM pg_replication_slots"), [])

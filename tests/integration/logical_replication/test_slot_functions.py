"""Temporary slots and the slot functions."""

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.session import Session
from integration.logical_replication.consumer import Consumer
from integration.logical_replication.subscriptions import Replication, fetch_rows

SLOT_CONDITION = "FROM pg_replication_slots WHERE database = current_database()"


@pytest.fixture(name="session")
def create_published_table(database):
    database.session_type = Session
    session = database.open_session()
    session.run_query("""
        CREATE TABLE items (id int PRIMARY KEY, amount int);
        SELECT create_distributed_table('items', 'id');
        CREATE PUBLICATION changes FOR ALL TABLES""")
    return session


def create_slot(session, is_temporary=False):
    """Returns its LSN."""
    return session.fetch_value(f"""SELECT lsn FROM pg_create_logical_replication_slot(
        current_database(), 'pgoutput', temporary => {is_temporary})""")


def test_advance_slot(database, session):
    """The slot omits exactly the commits that precede pg_current_wal_lsn."""
    first_lsn = create_slot(session)
    session.run_query("INSERT INTO items VALUES (1, 10)")
    # Debezium's query.
    lsn = session.fetch_value("""select (case pg_is_in_recovery() when 't'
        then pg_last_wal_receive_lsn() else pg_current_wal_lsn() end) AS pg_current_wal_lsn""")
    session.run_query("INSERT INTO items VALUES (2, 20)")
    advance = "SELECT * FROM pg_replication_slot_advance(current_database(), '{}')"
    check_equal(session.run_query(advance.format(lsn)), [(database.database_name, lsn)])
    for target, sqlstate in ((first_lsn, "55000"), ("0/0", "22023")):
        check_equal(session.try_query(advance.format(target)).sqlstate, sqlstate)
    consumer = Consumer(database)
    consumer.start_stream()
    check_equal(consumer.read_transaction(), [("I", "items", ("2", "20"))])
    check_equal(session.try_query(advance.format(lsn)).sqlstate, "55006")
    consumer.connection.close()


def test_temporary_slot(database, session):
    """It belongs to its session, and ends with it."""
    owner = database.open_session()
    create_slot(owner, is_temporary=True)
    owner.run_query("SELECT pg_replication_slot_advance(current_database(), 'FFFFFFFF/0')")
    check_equal(session.run_query(f"SELECT temporary, active {SLOT_CONDITION}"), [(True, True)])
    result = session.try_query("SELECT pg_drop_replication_slot(current_database())")
    check_equal(result.sqlstate, "55006")
    owner.close_connection()
    wait_until(lambda: not session.run_query(f"SELECT {SLOT_CONDITION}"))
    create_slot(session)


def test_subscription_to_cluster(database, session):
    """The initial copy uses a temporary slot."""
    target = database.create_database()
    replication = Replication(database.get_conninfo(), target.get_conninfo(), target.database_name)
    replication.target.run_query("CREATE TABLE items (id int PRIMARY KEY, amount int)")
    session.run_query("DROP PUBLICATION changes; INSERT INTO items VALUES (1, 10), (2, 20)")
    replication.subscribe()
    replication.wait_until_ready()
    session.run_query("UPDATE items SET id = 3 WHERE id = 1; UPDATE items SET amount = 0")
    query = "SELECT * FROM items ORDER BY id"
    wait_until(lambda: fetch_rows(replication.target, query) == [(2, 0), (3, 0)])
    replication.target.run_query(f"DROP SUBSCRIPTION {replication.name}")
    wait_until(lambda: not session.run_query(f"SELECT {SLOT_CONDITION}"))

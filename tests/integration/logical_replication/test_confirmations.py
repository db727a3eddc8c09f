"""No LSN that a client derives from a message confirms a change that it has not received."""

from harness.concurrency import wait_until
from harness.promises import check_equal
from harness.session import Session
from integration.logical_replication.consumer import Consumer, format_lsn

SCHEMA = "CREATE TABLE items (id int PRIMARY KEY); CREATE PUBLICATION changes FOR ALL TABLES"


def open_slot(server):
    server.session_type = Session
    session = server.open_session()
    session.run_query(SCHEMA)
    Consumer(server).create_slot()
    return session


def confirm_and_disconnect(session, consumer, lsn):
    """Returns after the slot has saved `lsn` and is free."""
    query = "SELECT {} FROM pg_replication_slots WHERE database = current_database()"
    consumer.cursor.send_feedback(flush_lsn=lsn, force=True)
    wait_until(lambda: session.fetch_value(query.format("confirmed_flush_lsn")) == format_lsn(lsn))
    consumer.connection.close()
    wait_until(lambda: not session.fetch_value(query.format("active")))


def test_resumed_begin_confirms_no_row(database):
    """FEED-3: after a start at the slot's own LSN, that of Begin plus 1 confirms nothing."""
    session = open_slot(database)
    session.run_query("INSERT INTO items VALUES (1), (2)")
    session.run_query("INSERT INTO items VALUES (3)")
    lsn = 0
    for _ in range(2):
        consumer = Consumer(database)
        consumer.start_stream(lsn)
        lsn = consumer.read_message().data_start + 1
        confirm_and_disconnect(session, consumer, lsn)
    consumer = Consumer(database)
    consumer.start_stream(lsn)
    check_equal(consumer.read_transaction(), [("I", "items", ("1",)), ("I", "items", ("2",))])

"""No LSN that a client derives from a message confirms a change that it has not received."""

from harness.concurrency import wait_until
from harness.promises import check_equal
from integration.logical_replication.consumer import Consumer, fetch_slot_column, format_lsn


def confirm_lsn(session, consumer, lsn):
    """Returns after the slot has saved `lsn`."""
    consumer.cursor.send_feedback(flush_lsn=lsn, force=True)
    wait_until(lambda: fetch_slot_column(session, "confirmed_flush_lsn") == format_lsn(lsn))


def test_resumed_begin_confirms_no_row(database, session):
    """FEED-3: after a start at the slot's own LSN, that of Begin plus 1 confirms nothing."""
    Consumer(database).create_slot()
    session.run_query("DELETE FROM items")
    session.run_query("INSERT INTO items VALUES (3)")
    lsn = 0
    for _ in range(2):
        consumer = Consumer(database)
        consumer.start_stream(lsn)
        lsn = consumer.read_message().data_start + 1
        confirm_lsn(session, consumer, lsn)
        consumer.connection.close()
        wait_until(lambda: not fetch_slot_column(session, "active"))
    consumer = Consumer(database)
    consumer.start_stream(lsn)
    check_equal([change[0] for change in consumer.read_transaction()], ["D", "D"])


def test_blocked_stream_saves_confirmation(session, consumer):
    """FEED-4: the slot saves the position of a client that accepts no further output."""
    session.run_query("ALTER TABLE items ADD body text; DELETE FROM items")
    session.run_query("INSERT INTO items SELECT generate_series(1, 40), 0, repeat('x', 1 << 20)")
    consumer.read_transaction()
    # The large transaction exceeds the socket's buffers, which are full after a few saves.
    first_lsn = consumer.read_message().data_start
    for lsn in range(first_lsn - 2, first_lsn + 1):
        confirm_lsn(session, consumer, lsn)


def test_slot_lsn_is_compared_as_number(session, consumer):
    """FEED-4: a slot's LSNs are compared as numbers, and can be cast to text."""
    comparisons = session.run_query("""
        SELECT confirmed_flush_lsn > 'F/0', restart_lsn > 'F/0',
            length(split_part(confirmed_flush_lsn::text, '/', 1))
        FROM pg_replication_slots WHERE database = current_database()""")
    check_equal(comparisons, [(True, True, 8)])

"""The old row versions that a replication slot retains."""

from contextlib import closing

from harness.promises import check_equal
from integration.logical_replication.consumer import Consumer


def test_vacuum_keeps_unread_changes(database):
    """VACUUM FULL removes no version that a slot has yet to send."""
    session = database.open_session()
    session.run_query("CREATE TABLE items (id int PRIMARY KEY, amount int)")
    session.run_query("CREATE PUBLICATION changes FOR ALL TABLES")
    # Closing the connection ends the exported snapshot, which would also hold the horizon.
    consumer = Consumer(database)
    with closing(consumer.connection):
        consumer.create_slot()
    session.run_query("INSERT INTO items VALUES (1, 10)")
    session.run_query("DELETE FROM items")
    session.run_query("VACUUM FULL items")
    consumer = Consumer(database)
    with closing(consumer.connection):
        consumer.start_stream()
        check_equal(consumer.read_transaction(), [("I", "items", ("1", "10"))])
        check_equal(consumer.read_transaction(), [("D", "items", ("1", None))])

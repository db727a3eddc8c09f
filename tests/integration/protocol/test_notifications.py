"""LISTEN and NOTIFY between coordinators."""

import select
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.placements import read_replica_roles
from harness.statements import fetch_value, receive_sqlstate, send_statement


def open_listener(server, coordinator_index=1):
    connection = server.open_connection(coordinator_index)
    connection.execute("LISTEN events")
    return connection


def read_payloads(connection, count):
    """Waits for at least `count` notifications without sending a statement."""
    payloads = []
    deadline = time.monotonic() + 60
    while len(payloads) < count:
        assert time.monotonic() < deadline, f"{len(payloads)} of {count} notifications in 60 s"
        select.select([connection.fileno()], [], [], 0.1)
        connection.pgconn.consume_input()
        while notification := connection.pgconn.notifies():
            payloads.append(notification.extra.decode())
    return payloads


def test_only_committed_notifications_arrive(server):
    listener = open_listener(server)
    sender = server.open_connection()
    sender.execute("""
        CREATE TABLE items (id int PRIMARY KEY, parent int REFERENCES items INITIALLY DEFERRED);
        SELECT create_distributed_table('items', 'id')""")
    sender.execute("""
        BEGIN; NOTIFY events, 'a'; NOTIFY other, 'b'; SELECT pg_notify('events', 'a');
        SAVEPOINT attempt; NOTIFY events, 'c'; NOTIFY events, 'undone'; ROLLBACK TO attempt;
        SELECT pg_notify('events', NULL); NOTIFY events, 'c'; COMMIT;
        BEGIN; NOTIFY events, 'aborted'; ROLLBACK""")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        sender.execute("INSERT INTO items VALUES (1, 2) RETURNING pg_notify('events', 'failed')")
    sender.execute("INSERT INTO items VALUES (1) RETURNING pg_notify('events', 'd')")
    sender.execute("""DO $$ BEGIN
        BEGIN NOTIFY events, 'raised'; RAISE 'failure'; EXCEPTION WHEN OTHERS THEN NULL; END;
        NOTIFY events, 'e'; END $$""")
    sender.execute("BEGIN READ ONLY; NOTIFY events, 'f'; COMMIT")
    assert read_payloads(listener, 6) == ["a", "", "c", "d", "e", "f"]


def test_listening_starts_and_ends_with_a_commit(server):
    connection = server.open_connection()
    received = []
    connection.add_notify_handler(lambda message: received.append(message.payload))
    for statement in [
        "NOTIFY events, 'before'", "BEGIN; LISTEN events; ROLLBACK", "NOTIFY events, 'aborted'",
        "NOTIFY events, 'a'; LISTEN events", "BEGIN; UNLISTEN *; ROLLBACK", "NOTIFY events, 'b'",
        "UNLISTEN events; LISTEN events; NOTIFY events, 'c'", "NOTIFY events, 'late'; UNLISTEN *",
        "LISTEN events", "DISCARD ALL", "NOTIFY events, 'discarded'", "LISTEN events", "BEGIN",
    ]:
        connection.execute(statement)
    server.open_connection(1).execute("NOTIFY events, 'd'")
    connection.execute("SELECT pg_sleep(0.2)")
    assert received == ["a", "b", "c"]
    connection.execute("COMMIT; NOTIFY events, 'e'")
    assert received == ["a", "b", "c", "d", "e"]


def test_listening_channels_are_those_of_committed_commands(server):
    connection = server.open_connection()
    for statement, expected_channels in [
        ("LISTEN orders; LISTEN events; LISTEN orders", ["orders", "events"]),
        ("BEGIN; LISTEN audits; UNLISTEN orders", ["orders", "events"]),
        ("COMMIT", ["events", "audits"]),
        ("BEGIN; UNLISTEN *; LISTEN orders; ROLLBACK", ["events", "audits"]),
        ("UNLISTEN events; LISTEN events", ["audits", "events"]), ("DISCARD ALL", []),
    ]:
        connection.execute(statement)
        for query in ["SELECT pg_listening_channels()", "SELECT * FROM pg_listening_channels()"]:
            assert [row[0] for row in connection.execute(query)] == expected_channels, statement


def test_queue_is_empty_after_its_transactions_have_ended(database):
    connection = open_listener(database)
    connection.execute("NOTIFY events")
    wait_until(lambda: fetch_value(connection, "SELECT pg_notification_queue_usage()") == 0)


def test_restarted_statement_notifies_once(database):
    """The UPDATE starts again after its wait, and calls pg_notify with the new value."""
    listener = open_listener(database)
    writer, sender, monitor = (database.open_connection() for _ in range(3))
    writer.execute("""CREATE TABLE items (id int PRIMARY KEY, value int);
        SELECT create_distributed_table('items', 'id'); INSERT INTO items VALUES (1, 0)""")
    writer.execute("BEGIN; UPDATE items SET value = 1")
    send_statement(sender, """UPDATE items
        SET value = value + length(pg_notify('events', value::text)::text)""")
    wait_until(lambda: fetch_value(monitor, f"SELECT pg_blocking_pids({sender.info.backend_pid})"))
    writer.execute("COMMIT")
    assert receive_sqlstate(sender) == "00000"
    sender.execute("NOTIFY events, 'end'")
    payloads = read_payloads(listener, 2)
    assert payloads == ["1", "end"]


@pytest.mark.parametrize("arguments", ["'', ''", "NULL, ''", "repeat('x', 64), ''",
                                       "'events', repeat('x', 8000)"])
def test_invalid_notification_is_refused(database, arguments):
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        database.open_connection().execute(f"SELECT pg_notify({arguments})")


def test_listeners_get_the_order_of_commits(database):
    listeners = [open_listener(database, index) for index in (0, 1)]
    database.open_connection().execute("""
        CREATE TABLE counters (id int PRIMARY KEY, value int);
        SELECT create_distributed_table('counters', 'id');
        INSERT INTO counters VALUES (1, 0);
        CREATE FUNCTION send_value() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN PERFORM pg_notify('events', NEW.value::text); RETURN NULL; END $$;
        CREATE TRIGGER send AFTER UPDATE ON counters FOR EACH ROW EXECUTE FUNCTION send_value()""")

    def increment_counter(client_index):
        connection = database.open_connection(client_index % 2)
        for _ in range(100):
            connection.execute("UPDATE counters SET value = value + 1 WHERE id = 1")

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(increment_counter, range(6)))
    for listener in listeners:
        assert read_payloads(listener, 600) == [str(value) for value in range(1, 601)]


def test_listener_that_does_not_read_is_disconnected(database):
    reader, blocked = open_listener(database), open_listener(database)
    blocked.execute("BEGIN")
    sender = database.open_connection()
    statement = "SELECT pg_notify('events', lpad(n::text, 7000)) FROM generate_series(1, {}) n"
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        sender.execute(statement.format(3000))
    for _ in range(5):
        sender.execute(statement.format(1000))
        assert len(read_payloads(reader, 1000)) == 1000
    with pytest.raises(psycopg.OperationalError):
        read_payloads(blocked, 1)


def test_listener_is_disconnected_when_the_queue_is_lost(cluster):
    listener = open_listener(cluster)
    cluster.kill_nodes(read_replica_roles(listener, 0)[0])
    with pytest.raises(psycopg.OperationalError):
        read_payloads(listener, 1)
    listener = open_listener(cluster)
    cluster.open_connection().execute("NOTIFY events, 'after'")
    assert read_payloads(listener, 1) == ["after"]

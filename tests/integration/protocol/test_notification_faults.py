"""Checks what listeners receive while nodes fail under a load of notifying transactions."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import psycopg

from harness.placements import read_replica_roles

COUNTER_COUNT = 4
READ_COUNTERS = "SELECT id, value FROM counters"


@dataclass
class Subscription:
    """The record of one connection. Both dictionaries are by counter id."""

    # From a query after LISTEN.
    initial_values: dict[int, int]
    received_values: dict[int, list[int]] = field(default_factory=dict)

    def record_notification(self, notification):
        counter_id, value = map(int, notification.payload.split())
        self.received_values.setdefault(counter_id, []).append(value)

    def get_latest_values(self):
        return {counter_id: max([value, *self.received_values.get(counter_id, [])])
                for counter_id, value in self.initial_values.items()}


def repeat_session(cluster, coordinator_index, stop, run_session):
    while not stop.is_set():
        try:
            with cluster.open_connection(coordinator_index) as connection:
                run_session(connection)
        except psycopg.OperationalError:
            time.sleep(0.02)


def test_listeners_miss_no_commit_during_failures(cluster):
    cluster.open_connection().execute(f"""
        CREATE TABLE counters (id int PRIMARY KEY, value int);
        SELECT create_distributed_table('counters', 'id');
        INSERT INTO counters SELECT id, 0 FROM generate_series(1, {COUNTER_COUNT}) id""")
    stop_senders, stop_listeners = threading.Event(), threading.Event()
    subscriptions = [[], []]

    def send_notifications(counter_id, coordinator_index):
        def run_session(connection):
            while not stop_senders.is_set():
                connection.execute(f"""UPDATE counters SET value = value + 1 WHERE id = {counter_id}
                                       RETURNING pg_notify('events', id || ' ' || value)""")

        repeat_session(cluster, coordinator_index, stop_senders, run_session)

    def receive_notifications(coordinator_index):
        def run_session(connection):
            subscription = Subscription({})
            connection.add_notify_handler(subscription.record_notification)
            connection.execute("LISTEN events")
            subscription.initial_values = dict(connection.execute(READ_COUNTERS))
            subscriptions[coordinator_index].append(subscription)
            while not stop_listeners.wait(0.02):
                notified_values = subscription.get_latest_values()
                for counter_id, value in connection.execute(READ_COUNTERS):
                    assert value >= notified_values[counter_id], "notified before the commit"

        repeat_session(cluster, coordinator_index, stop_listeners, run_session)

    def wait_for_listeners(is_final=False):
        """Requires a new commit on each counter, or with `is_final` the last one."""
        deadline = time.monotonic() + 60
        while True:
            try:
                with cluster.open_connection(1) as connection:
                    values = dict(connection.execute(READ_COUNTERS))
                break
            except psycopg.OperationalError:
                assert time.monotonic() < deadline, "the counters are unavailable"
        increment = 0 if is_final else 20
        while not all(records and records[-1].get_latest_values()[counter_id] >= value + increment
                      for records in subscriptions for counter_id, value in values.items()):
            assert time.monotonic() < deadline, f"the listeners have not reached {values}"
            time.sleep(0.05)

    def get_queue_workers():
        return read_replica_roles(cluster.open_connection(1), 0)

    coordinator = cluster.list_nodes("coordinator")[0]
    with ThreadPoolExecutor(2 * COUNTER_COUNT + 2) as executor:
        tasks = [executor.submit(receive_notifications, index) for index in (0, 1)]
        senders = [executor.submit(send_notifications, counter_id, index)
                   for counter_id in range(1, COUNTER_COUNT + 1) for index in (0, 1)]
        try:
            wait_for_listeners()
            for kills_worker, kills_coordinator in [(False, True), (True, True), (True, False)]:
                names = [get_queue_workers()[0]] * kills_worker + [coordinator] * kills_coordinator
                cluster.kill_nodes(*names)
                time.sleep(1)
                cluster.restart_nodes(*names)
                cluster.wait_for_catch_up()
                wait_for_listeners()
            for name in [coordinator, get_queue_workers()[0]]:
                with cluster.pause_node(name):
                    time.sleep(2.5)
                cluster.wait_for_catch_up()
                wait_for_listeners()
            cluster.run_admin("move", 0, get_queue_workers()[1][0])
            wait_for_listeners()
            stop_senders.set()
            for sender in senders:
                sender.result()
            wait_for_listeners(is_final=True)
        finally:
            stop_senders.set()
            stop_listeners.set()
            for task in tasks:
                task.result()

    for subscription in subscriptions[0] + subscriptions[1]:
        for counter_id, values in subscription.received_values.items():
            assert values[0] <= subscription.initial_values[counter_id] + 1
            assert values == list(range(values[0], values[0] + len(values)))

"""What a slot needs of the shards and databases that it does not publish."""

import time
from contextlib import closing

import psycopg
import pytest

from harness.concurrency import poll_until
from harness.placements import find_key, read_placements
from harness.preload import build_clock_fault_environment, set_clock_offsets
from harness.promises import check_equal, check_promise, known_bug, require_timing
from harness.session import Session
from integration.logical_replication.consumer import SCHEMA, Consumer, fetch_slot_column


def test_stream_waits_only_for_published_shards(start_cluster):
    """FEED-2: an unavailable shard pauses a stream from the publication of its table on."""
    cluster = start_cluster(workers=2, shards=2, replicas=1, threads=1)
    cluster.session_type = Session
    session = cluster.open_session()
    session.run_query(f"""{SCHEMA}; TRUNCATE items; CREATE TABLE notes (id int PRIMARY KEY);
        CREATE PUBLICATION local_changes FOR TABLE notes""")
    placements = read_placements(session.connection)
    assert placements[0][0] != placements[1][0]
    first_key, second_key = (find_key(session.connection, "items", index) for index in (1, 0))
    consumer = Consumer(cluster)
    consumer.create_slot()
    session.run_query("INSERT INTO notes VALUES (1)")
    session.run_query("ALTER PUBLICATION local_changes ADD TABLE items")
    for key in (first_key, second_key):
        session.run_query(f"INSERT INTO items VALUES ({key})")
    cluster.kill_nodes(placements[1][0])
    consumer.start_stream(publication_name="local_changes")
    check_equal(consumer.read_transaction(), [("I", "notes", ("1",))])
    cluster.restart_nodes(placements[1][0])
    check_equal([int(consumer.read_transaction()[0][2][0]) for _ in range(2)],
                [first_key, second_key])


@known_bug
def test_outage_prevents_invalidation_of_last_slot(start_cluster):
    """FEED-10: a slot past its limit is invalidated while a shard other than 0 is unavailable."""
    cluster = start_cluster(workers=3, shards=3, replicas=1, threads=1)
    cluster.session_type = Session
    session = cluster.open_session()
    session.run_query(SCHEMA)
    placements = read_placements(session.connection)
    assert placements[0][0] != placements[1][0]
    Consumer(cluster, options="-c tessera.max_slot_lag=5s").create_slot()
    cluster.kill_nodes(placements[1][0])
    require_timing(fetch_slot_column(session, "now() - confirmed_flush_time < '5 s'"),
                   "the slot reached max_slot_lag before the outage")
    check_promise(poll_until(lambda: fetch_slot_column(session, "wal_status") == "lost", 15),
                  "expected an invalid slot within 15 s")


def measure_vacuumed_size(connection):
    connection.execute("VACUUM FULL documents")
    return connection.execute("SELECT pg_total_relation_size('documents')").fetchone()[0]


@known_bug
def test_slot_retains_versions_of_other_database(start_cluster):
    """VACUUM frees the deleted rows of a database that has no slot."""
    cluster = start_cluster(workers=1, shards=1, replicas=1, threads=1)
    cluster.open_connection().execute("CREATE DATABASE other")
    parameters = cluster.get_connection_parameters() | {"dbname": "other"}
    with psycopg.connect(autocommit=True, **parameters) as connection:
        connection.execute("""CREATE TABLE documents AS
            SELECT id, md5(id::text) FROM generate_series(1, 20000) id""")
        loaded_size = measure_vacuumed_size(connection)
        assert loaded_size > 0
        consumer = Consumer(cluster)
        with closing(consumer.connection):
            consumer.create_slot()
        connection.execute("DELETE FROM documents")
        size = measure_vacuumed_size(connection)
    check_promise(size < loaded_size / 10, f"expected a tenth of {loaded_size} bytes; got {size}")


@pytest.mark.exclusive
def test_steps_during_outage_count_as_lag_later(start_cluster, tmp_path):
    """FEED-10: clock steps from before a client's last confirmation never count as its lag."""
    names = ["worker-1", "worker-2", "worker-3"]
    for name in names:
        set_clock_offsets(tmp_path, name)
    cluster = start_cluster(build_clock_fault_environment(tmp_path), workers=3, shards=3, threads=1)
    cluster.session_type = Session
    session = cluster.open_session()
    session.run_query(SCHEMA)
    consumer = Consumer(cluster, options="-c tessera.max_slot_lag=60s")
    consumer.create_slot()
    consumer.start_stream()
    time.sleep(1)
    cluster.kill_nodes(*cluster.list_nodes("controller"))
    for step in range(1, 12):
        for name in names:
            set_clock_offsets(tmp_path, name, wall_offset=10 * min(step, 8) * 10**9)
        session.run_query(f"INSERT INTO items VALUES ({1000 + step})")
        consumer.read_transaction()
        consumer.confirm_transactions()
        time.sleep(1)
    assert fetch_slot_column(session, "wal_status") == "reserved"
    cluster.restart_nodes(*cluster.list_nodes("controller"))
    check_promise(not poll_until(lambda: fetch_slot_column(session, "wal_status") == "lost", 40),
                  "expected a valid slot 40 s after its last confirmation")

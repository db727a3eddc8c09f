"""A dropped sequence leaves no state."""

import time

import pytest

from harness.concurrency import poll_until
from harness.promises import check_promise
from harness.statements import get_sqlstate

# With one shard, it counts the rows of the catalog and of all sequence states.
ROW_COUNT_QUERY = "SELECT tessera_check_replicas()"


def test_dropped_temporary_sequence_leaves_no_row(start_cluster):
    repetition_count = 5
    session = start_cluster(workers=3, shards=1, coordinators=1).open_session()
    session.run_query("CREATE TEMPORARY SEQUENCE ids; DROP SEQUENCE ids")
    row_count = session.fetch_value(ROW_COUNT_QUERY)
    for level in ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE") * repetition_count:
        session.run_query(f"BEGIN ISOLATION LEVEL {level}; CREATE TEMPORARY SEQUENCE ids")
        session.run_query("SELECT nextval('ids'); SAVEPOINT before_drop; DROP SEQUENCE ids")
        assert session.fetch_value("ROLLBACK TO before_drop; SELECT nextval('ids')") == 2
        session.run_query("DROP SEQUENCE ids; COMMIT")
    # Background work can add a few rows to the catalog.
    assert session.fetch_value(ROW_COUNT_QUERY) - row_count < repetition_count


@pytest.mark.exclusive
def test_dropped_sequence_leaves_no_row(start_cluster):
    """The rows of dropped and replaced definitions are deleted, and no others."""
    sequence_count = 10
    session = start_cluster(workers=3, shards=1, coordinators=1).open_session()
    session.run_query("CREATE SEQUENCE kept; SELECT nextval('kept')")
    row_count = session.fetch_value(ROW_COUNT_QUERY)
    for index in range(sequence_count):
        session.run_query("CREATE SEQUENCE ids; SELECT nextval('ids'); DROP SEQUENCE ids")
        session.run_query(f"ALTER SEQUENCE kept MAXVALUE {100 + index}")
    session.run_query("BEGIN; SAVEPOINT early; DROP SEQUENCE kept; ROLLBACK TO early; COMMIT")
    check_promise(
        poll_until(lambda: session.fetch_value(ROW_COUNT_QUERY) - row_count < 5, 90),
        "the rows remain",
    )
    assert session.fetch_value("SELECT nextval('kept')") == 2


def test_rolled_back_sequence_leaves_no_row(start_cluster):
    """The rows of undone definitions are deleted, and no others."""
    session = start_cluster(workers=3, shards=1, coordinators=1).open_session()
    session.run_query("CREATE TABLE items (id serial); INSERT INTO items DEFAULT VALUES")
    row_count = session.fetch_value(ROW_COUNT_QUERY)
    for _ in range(10):
        session.run_query("BEGIN; CREATE SEQUENCE ids; SELECT nextval('ids'); ROLLBACK")
        session.run_query(
            "BEGIN; TRUNCATE items RESTART IDENTITY; INSERT INTO items DEFAULT VALUES; ROLLBACK")
        session.run_query(
            "BEGIN; SAVEPOINT s; ALTER SEQUENCE items_id_seq RESTART 9; ROLLBACK TO s; COMMIT")
    session.run_query(
        """BEGIN; CREATE SEQUENCE ids; SELECT nextval('ids'); ALTER SEQUENCE ids RENAME TO kept;
        SAVEPOINT s; ALTER SEQUENCE kept RESTART 9; ROLLBACK TO s; COMMIT AND CHAIN; ROLLBACK""")
    check_promise(
        poll_until(lambda: session.fetch_value(ROW_COUNT_QUERY) - row_count < 5, 60),
        "the rows remain",
    )
    assert session.fetch_value("SELECT nextval('items_id_seq') = 2 AND nextval('kept') = 2")


def test_sequence_of_ended_session_leaves_no_row(start_cluster):
    cluster = start_cluster(workers=3, shards=1, coordinators=1)
    session = cluster.open_session()
    session.run_query("CREATE SEQUENCE kept; SELECT nextval('kept')")
    row_count = session.fetch_value(ROW_COUNT_QUERY)
    for _ in range(10):
        connection = cluster.open_connection()
        connection.execute("BEGIN; CREATE SEQUENCE ids; SELECT nextval('ids')")
        connection.close()
    check_promise(
        poll_until(lambda: session.fetch_value(ROW_COUNT_QUERY) - row_count < 5, 60),
        "the rows remain",
    )
    assert session.fetch_value("SELECT nextval('kept')") == 2


def test_sequence_of_failed_commit_leaves_no_row(start_cluster):
    cluster = start_cluster(workers=3, shards=1, coordinators=1)
    session, creator = cluster.open_session(), cluster.open_connection()
    session.run_query("CREATE TABLE items (id serial); INSERT INTO items DEFAULT VALUES")
    row_count = session.fetch_value(ROW_COUNT_QUERY)
    for _ in range(10):
        creator.execute("""BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE items;
            CREATE SEQUENCE ids; SELECT nextval('ids')""")
        session.run_query("UPDATE items SET id = id + 1")
        assert get_sqlstate(creator, "COMMIT") == "40001"
    check_promise(
        poll_until(lambda: session.fetch_value(ROW_COUNT_QUERY) - row_count < 5, 60),
        "the rows remain",
    )
    assert session.fetch_value("SELECT nextval('items_id_seq')") == 2


@pytest.mark.exclusive
def test_sequence_of_dead_coordinator_leaves_no_row(start_cluster):
    cluster = start_cluster(workers=3, shards=1, coordinators=2)
    session, creator = cluster.open_session(), cluster.open_connection(1)
    session.run_query("CREATE SEQUENCE kept; SELECT nextval('kept')")
    row_count = session.fetch_value(ROW_COUNT_QUERY)
    creator.execute("BEGIN")
    for index in range(20):
        creator.execute(f"CREATE SEQUENCE ids_{index}; SELECT nextval('ids_{index}')")
    cluster.kill_nodes("coordinator-2")
    cluster.start_node("coordinator-2")
    check_promise(
        poll_until(lambda: session.fetch_value(ROW_COUNT_QUERY) - row_count < 10, 40),
        "the rows remain",
    )


def test_sequence_removal_appears_as_client(start_cluster):
    """MON-2: pg_stat_activity lists no session while the removal of a sequence's row is delayed."""
    session = start_cluster(workers=3, shards=1, coordinators=1).open_session()
    session.run_query("CREATE TABLE items (id serial); DROP TABLE items")
    time.sleep(0.5)
    query = "SELECT count(*) FROM pg_stat_activity WHERE pid = 0"
    check_promise(poll_until(lambda: session.fetch_value(query) == 0, 15), "pid 0 is listed")

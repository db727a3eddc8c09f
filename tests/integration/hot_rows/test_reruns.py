"""No client gets an error or a result that reveals a hidden increment or its rerun."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import start_thread, wait_until
from harness.wire_client import SYNC, SqlError, encode_query, encode_statement, extract_rows

CLIENT_COUNT = 8
RERUN_TIMEOUT_SECONDS = 60
INCREMENT = "UPDATE counters SET total = total + 1 WHERE id = 1"

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


@pytest.fixture(name="connection")
def start_increments(cluster):
    """A connection to a coordinator on which other clients keep running INCREMENT."""
    connection = cluster.open_wire_connection()
    connection.run_query(f"""
        CREATE TABLE counters (id int PRIMARY KEY, total bigint);
        CREATE TABLE jobs (id int PRIMARY KEY, state text);
        SELECT create_distributed_table('counters', 'id'), create_distributed_table('jobs', 'id');
        INSERT INTO counters VALUES (1, 0);
        INSERT INTO jobs VALUES (1), (2);
        CREATE PROCEDURE increment_counter() LANGUAGE plpgsql AS $$ BEGIN {INCREMENT}; END $$""")
    stop_event = threading.Event()

    def run_client():
        client = cluster.open_wire_connection()
        while not stop_event.is_set():
            client.run_query("CALL increment_counter()")

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(run_client) for _ in range(CLIENT_COUNT)]
        yield connection
        stop_event.set()
    for future in futures:
        future.result()


def repeat_until_reruns(cluster, clients, run_scenario, rerun_count):
    """Repeats `run_scenario`, and makes `clients` speculate again before each repetition."""
    deadline = time.monotonic() + RERUN_TIMEOUT_SECONDS
    expected_count = cluster.read_metric("coordinator-1", "speculation_reruns_total") + rerun_count
    while cluster.read_metric("coordinator-1", "speculation_reruns_total") < expected_count:
        assert time.monotonic() < deadline, f"fewer than rerun_count={rerun_count} reruns"
        for client in clients:
            client.run_query("CALL increment_counter()")
        run_scenario()


def update_job(job_id):
    return f"UPDATE jobs SET state = 'done' WHERE id = {job_id}"


def test_rerun_for_a_lock_probe_speculates_again(cluster, connection):
    """A run with exclusive locks is never repeated, so a second rerun follows a speculative one."""
    blocker, prober = (cluster.open_wire_connection() for _ in range(2))
    # The other clients do not lock job 2, so its probes repeat only this transaction.
    statements = ["CALL increment_counter()", update_job(2), update_job(1)]

    def count_reruns():
        return cluster.read_metric("coordinator-1", "speculation_reruns_total")

    def has_reruns_after_probe(expected_count):
        try:
            prober.run_query("SELECT id FROM jobs WHERE id = 2 FOR UPDATE SKIP LOCKED")
        except SqlError as error:
            assert "40001" in str(error)
        return count_reruns() >= expected_count

    for request in [encode_query("; ".join(statements)),
                    b"".join(map(encode_statement, statements)) + SYNC]:
        blocker.run_query(f"BEGIN; {update_job(1)}")
        expected_count = count_reruns() + 2
        future = start_thread(connection.exchange_messages, request)
        wait_until(lambda count=expected_count: has_reruns_after_probe(count),
                   RERUN_TIMEOUT_SECONDS)
        blocker.run_query("ROLLBACK")
        extract_rows(future.result())


def test_deferred_constraint_causes_no_error(cluster, connection):
    connection.run_query(
        "CREATE TABLE steps (job_id int REFERENCES jobs DEFERRABLE INITIALLY DEFERRED)")
    statements = ["CALL increment_counter()", "INSERT INTO steps VALUES (1)"]
    text = "; ".join(statements)
    for request in [
        encode_query(text),
        encode_query(f"BEGIN; {text}; COMMIT"),
        encode_query(f"DO $$ BEGIN {text}; COMMIT; END $$"),
        b"".join(map(encode_statement, statements)) + SYNC,
    ]:
        def insert_step(request=request):
            extract_rows(connection.exchange_messages(request))
            assert connection.run_query("DELETE FROM steps RETURNING job_id") == [("1",)]

        repeat_until_reruns(cluster, [connection], insert_step, rerun_count=2)


def test_indirect_reads_have_the_mutex(cluster, connection):
    connection.run_query("""
        CREATE FUNCTION check_mutex() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE initial_total bigint := (SELECT total FROM counters); BEGIN
            PERFORM pg_sleep(0.01);
            IF initial_total <> (SELECT total FROM counters) THEN RAISE 'total changed'; END IF;
            RETURN 0;
        END $$;
        CREATE FUNCTION check_mutex_in_trigger() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM check_mutex(); RETURN NEW; END $$;
        CREATE TABLE with_default (id int DEFAULT check_mutex());
        CREATE TABLE with_trigger (id int);
        CREATE TRIGGER check_mutex AFTER INSERT ON with_trigger
        EXECUTE FUNCTION check_mutex_in_trigger()""")
    for table_name in ["with_default", "with_trigger"]:
        text = f"CALL increment_counter(); INSERT INTO {table_name} DEFAULT VALUES"
        repeat_until_reruns(
            cluster, [connection], lambda text=text: connection.run_query(text), rerun_count=2)


@pytest.mark.parametrize("loop_body", ["NULL", update_job(2)], ids=["computation", "writes"])
def test_skip_locked_gets_the_row_of_a_long_transaction(cluster, connection, loop_body):
    consumer = cluster.open_wire_connection()
    initial_count = cluster.read_metric("coordinator-1", "speculation_reruns_total")

    def has_rerun_after_probe():
        assert consumer.run_query(
            "SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED") == [("1",)]
        return cluster.read_metric("coordinator-1", "speculation_reruns_total") > initial_count

    future = start_thread(connection.run_query, f"""
        DO $$ BEGIN
            CALL increment_counter(); {update_job(1)}; LOOP {loop_body}; END LOOP;
        END $$""")
    try:
        wait_until(has_rerun_after_probe, RERUN_TIMEOUT_SECONDS)
    finally:
        consumer.run_query(f"SELECT pg_cancel_backend({connection.process_id})")
    with pytest.raises(SqlError, match="57014"):
        future.result()


def test_mutex_prevents_the_deadlock_of_another_transaction(cluster, connection):
    """The cycle needs two transactions that are past the increment at once."""
    second, interactive, blocker = (cluster.open_wire_connection() for _ in range(3))
    for index in range(4):
        connection.run_query(f"""
            CREATE TABLE flags_{index} (id int PRIMARY KEY, is_set bool);
            INSERT INTO flags_{index} VALUES (1)""")
    updates = [f"UPDATE flags_{index} SET is_set = true WHERE id = 1" for index in range(4)]

    def start_updates(client, *statements):
        text = "; ".join(["CALL increment_counter()", *statements])
        future = start_thread(client.run_query, text)
        time.sleep(0.02)
        return future

    def run_transactions():
        blocker.run_query(f"BEGIN; {updates[0]}")
        futures = [start_updates(connection, updates[1], updates[0], updates[3]),
                   start_updates(second, updates[2], updates[1])]
        interactive.run_query(f"BEGIN; {updates[3]}")
        blocker.run_query("ROLLBACK")
        try:
            interactive.run_query(updates[2])
        finally:
            interactive.run_query("ROLLBACK")
        for future in futures:
            future.result()

    repeat_until_reruns(cluster, [connection, second], run_transactions, rerun_count=5)

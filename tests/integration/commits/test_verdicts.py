"""Lookups of transactions that are still open."""

import psycopg
import pytest

from harness.concurrency import wait_until


@pytest.fixture
def sessions(shared_cluster):
    with shared_cluster.open_connection(0) as writer, shared_cluster.open_connection(1) as observer:
        writer.execute(
            "DROP TABLE IF EXISTS counters;"
            "CREATE TABLE counters (id int PRIMARY KEY, value int);"
            "SELECT create_distributed_table('counters', 'id');"
            "INSERT INTO counters SELECT id, 0 FROM generate_series(1, 20) id"
        )
        yield writer, observer


def query_value(connection, query):
    return connection.execute(query).fetchone()[0]


def test_lookup_does_not_abort_a_transaction_with_a_reserved_id(sessions):
    writer, observer = sessions
    for row_id in range(1, 21):
        transaction_id = query_value(writer, "SELECT tessera_next_xact_id('counters', 1)")
        writer.execute(f"BEGIN; UPDATE counters SET value = 1 WHERE id = {row_id}")
        status_query = f"SELECT pg_xact_status('{transaction_id}')"
        assert query_value(observer, status_query) == "in progress"
        writer.execute("COMMIT")
        assert query_value(observer, status_query) == "committed"


def test_failed_transaction_consumes_the_reserved_id(sessions):
    writer, observer = sessions
    transaction_id = query_value(writer, "SELECT tessera_next_xact_id()")
    with pytest.raises(psycopg.errors.UndefinedColumn):
        writer.execute("UPDATE counters SET missing = 1")
    writer.execute("UPDATE counters SET value = 1")
    assert query_value(observer, f"SELECT pg_xact_status('{transaction_id}')") == "aborted"


def test_forced_abort_releases_the_locks_on_every_shard(sessions):
    writer, observer = sessions
    writer.execute("BEGIN; UPDATE counters SET value = 1")
    transaction_id = query_value(writer, "SELECT pg_current_xact_id()")
    assert query_value(observer, f"SELECT tessera_resolve_xact('{transaction_id}')") == "aborted"
    free_rows = "SELECT id FROM counters FOR UPDATE SKIP LOCKED"
    wait_until(lambda: observer.execute(free_rows).rowcount == 20)
    with pytest.raises(psycopg.errors.SerializationFailure):
        writer.execute("COMMIT")
    assert query_value(observer, "SELECT sum(value) FROM counters") == 0


def test_reserved_id_skips_reads_and_names_exactly_one_write(sessions):
    writer, observer = sessions
    transaction_id = query_value(writer, "SELECT tessera_next_xact_id()")
    writer.execute("SELECT value FROM counters WHERE id = 1")
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(value) FROM counters; COMMIT")
    write_query = "WITH updated AS (UPDATE counters SET value = 1) SELECT txid_current()"
    assert query_value(writer, write_query) == int(transaction_id)
    assert query_value(writer, write_query) != int(transaction_id)
    assert query_value(observer, f"SELECT pg_xact_status('{transaction_id}')") == "committed"


def test_write_of_no_rows_consumes_the_reserved_id(sessions):
    writer, observer = sessions
    for condition in ("id = 0", "value < 0", "false", "id = NULL"):
        transaction_id = query_value(writer, "SELECT tessera_next_xact_id()")
        assert writer.execute(f"UPDATE counters SET value = 1 WHERE {condition}").rowcount == 0
        assert query_value(writer, "SELECT txid_current()") != int(transaction_id), condition
        assert query_value(observer, f"SELECT pg_xact_status('{transaction_id}')") == "committed"

"""Indexes on real processes: plans, errors, and builds beside other sessions."""

import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster

ROW_COUNT = 5000


@pytest.fixture
def connection(shared_cluster: LocalCluster) -> Iterator[psycopg.Connection]:
    with shared_cluster.open_connection() as connection:
        connection.execute(f"""
            DROP TABLE IF EXISTS parcels;
            CREATE TABLE parcels (id int PRIMARY KEY, depot int, weight int, label text);
            SELECT create_distributed_table('parcels', 'depot');
            INSERT INTO parcels SELECT n, n % 50, n % 100, 'L' || n
                FROM generate_series(1, {ROW_COUNT}) AS n
        """)
        yield connection


def explain_query(connection: psycopg.Connection, query: str) -> str:
    lines = connection.execute(f"EXPLAIN {query}")
    return "\n".join(line for (line,) in lines if not line.startswith("Suggested Index"))


def check_indexes(connection: psycopg.Connection) -> int:
    return connection.execute("SELECT tessera_check_indexes('parcels')").fetchall()[0][0]


@pytest.mark.parametrize(
    ("definition", "query", "expected", "unexpected"),
    [
        ("(weight)", "SELECT * FROM parcels WHERE id = 1",
         "global index parcels_pkey", "Index Scan"),
        ("(weight)", "DELETE FROM parcels WHERE weight IN (1, 2)", "Index Scan using", "global"),
        ("(weight)", "SELECT * FROM parcels WHERE weight = ANY('{1}')",
         "Index Scan using", "global"),
        ("(weight) WITH (global = true)", "UPDATE parcels SET label = '' WHERE weight = 1",
         "global index tested", "Seq Scan"),
        ("(weight) WITH (global = true)", "SELECT * FROM parcels WHERE weight > 95",
         "Index Scan using", "global"),
        ("(lower(label))", "SELECT * FROM parcels WHERE lower(label) LIKE 'l1%' FOR UPDATE",
         "Index Scan using", "Seq Scan"),
        ("(lower(label))", "SELECT * FROM parcels WHERE label = 'L1'", "Seq Scan", "Index Scan"),
        ("(label) WHERE weight > 90", "SELECT * FROM parcels WHERE label = '' AND weight = 95",
         "Index Scan using", "Seq Scan"),
        ("(label) WHERE weight > 90", "SELECT * FROM parcels WHERE label = ''",
         "Seq Scan", "Index"),
        ("(depot, weight)", "SELECT * FROM parcels WHERE depot = 1 ORDER BY weight DESC LIMIT 1",
         "Index Scan Backward using", "Sort"),
        ("(weight)", "SELECT * FROM parcels ORDER BY weight LIMIT 3",
         "Index Scan using", "Seq Scan"),
        ("(weight)", "SELECT * FROM parcels ORDER BY weight", "Seq Scan", "Index Scan"),
        ("(weight)", "SELECT max(weight) FROM parcels", "Index Scan Backward using", "Seq Scan"),
        ("(label)", "SELECT * FROM parcels a JOIN parcels b ON b.label = a.label WHERE a.id = 1",
         "Lookup Join", "Seq Scan"),
    ],
)
def test_plan_uses_index(
    connection: psycopg.Connection, definition: str, query: str, expected: str, unexpected: str
) -> None:
    connection.execute(f"CREATE INDEX tested ON parcels {definition}")
    plan = explain_query(connection, query)
    assert expected in plan and unexpected not in plan, plan


def test_violations_name_the_key_and_the_line(connection: psycopg.Connection) -> None:
    with pytest.raises(psycopg.errors.UniqueViolation) as failure:
        connection.execute("CREATE UNIQUE INDEX ON parcels (weight) WHERE id IN (7, 107)")
    message = failure.value.diag.message_primary
    assert message == 'could not create unique index "parcels_weight_idx"'
    assert failure.value.diag.message_detail == "Key (weight)=(7) is duplicated."
    connection.execute("CREATE UNIQUE INDEX by_label ON parcels (lower(label), weight)")
    with pytest.raises(psycopg.errors.UniqueViolation) as failure:
        with connection.cursor().copy("COPY parcels FROM STDIN") as copy:
            copy.write("-1\t1\t1\tnew\n-2\t2\t7\tl7\n")
    assert failure.value.diag.constraint_name == "by_label"
    assert failure.value.diag.message_detail == "Key (lower(label), weight)=(l7, 7) already exists."
    assert failure.value.diag.context == "COPY parcels, line 2"
    assert check_indexes(connection) == 3 * ROW_COUNT


def test_indexed_escrow_column_is_locked_exclusively(connection: psycopg.Connection) -> None:
    increment = "UPDATE parcels SET weight = weight + 1000 WHERE id = 1 AND depot = 1"
    connection.execute("ALTER TABLE parcels ALTER weight SET (escrow = true)")
    assert "escrow" in explain_query(connection, increment)
    connection.execute("CREATE INDEX ON parcels (label) WHERE weight >= 1000")
    assert "escrow" not in explain_query(connection, increment)
    connection.execute(increment)
    assert check_indexes(connection) == ROW_COUNT + 1


def test_old_snapshot_cannot_read_a_newer_index(
    shared_cluster: LocalCluster, connection: psycopg.Connection
) -> None:
    with shared_cluster.open_connection(1) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("SELECT 1")
        # The index has no entry for this row.
        assert connection.execute("DELETE FROM parcels WHERE id = 1").rowcount == 1
        connection.execute("CREATE INDEX CONCURRENTLY ON parcels (weight)")
        assert reader.execute("SELECT count(*) FROM parcels").fetchall() == [(ROW_COUNT,)]
        query = "SELECT count(*) FROM parcels WHERE weight = 1"
        assert "Index Scan" in explain_query(connection, query)
        assert connection.execute("DELETE FROM parcels WHERE weight = 1").rowcount > 0
        assert reader.execute(query).fetchall() == [(ROW_COUNT // 100,)]


def test_concurrent_build_waits_for_a_writer_without_blocking_others(
    shared_cluster: LocalCluster, connection: psycopg.Connection
) -> None:
    validity_query = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('by_label')"
    with (ThreadPoolExecutor() as pool, shared_cluster.open_connection(1) as writer,
          shared_cluster.open_connection(0) as builder):
        writer.execute("BEGIN")
        writer.execute("INSERT INTO parcels VALUES (-1, 1, 1, 'open')")
        build = pool.submit(builder.execute,
                            "CREATE UNIQUE INDEX CONCURRENTLY by_label ON parcels (label)")
        wait_until(lambda: connection.execute(validity_query).fetchall() == [(False,)])
        connection.execute("UPDATE parcels SET label = label || '!' WHERE id % 10 = 0")
        assert not build.done()
        writer.execute("COMMIT")
        build.result()
    assert connection.execute(validity_query).fetchall() == [(True,)]
    assert check_indexes(connection) == 3 * (ROW_COUNT + 1)


def test_concurrent_changes_of_indexes_fail_no_writer(
    shared_cluster: LocalCluster, connection: psycopg.Connection
) -> None:
    writer_count = 4
    is_done = threading.Event()
    commit_counts = [0] * writer_count

    def write_rows(writer_index: int) -> None:
        """Each writer has its own rows, so that only the changes of indexes could make it fail."""
        generator = random.Random(writer_index)
        with shared_cluster.open_connection(writer_index % 2) as writer:
            while not is_done.is_set():
                owned_ids = range(1 + writer_index, ROW_COUNT, writer_count)
                first, second = generator.sample(owned_ids, 2)
                with writer.transaction():
                    writer.execute("UPDATE parcels SET label = label || 'x', depot = depot + 1"
                                   " WHERE id = %s", [first])
                    writer.execute("DELETE FROM parcels WHERE id = %s", [second])
                    writer.execute("INSERT INTO parcels VALUES (%s, 3, 3, 'L' || %s)", [second] * 2)
                commit_counts[writer_index] += 1

    with ThreadPoolExecutor(writer_count) as pool:
        writers = [pool.submit(write_rows, index) for index in range(writer_count)]
        try:
            wait_until(lambda: all(commit_counts))
            connection.execute("CREATE UNIQUE INDEX CONCURRENTLY by_label ON parcels (label)")
            connection.execute("CREATE INDEX CONCURRENTLY by_weight ON parcels (weight)")
            connection.execute("REINDEX INDEX CONCURRENTLY by_label")
            assert check_indexes(connection) == 4 * ROW_COUNT
            connection.execute("DROP INDEX CONCURRENTLY by_weight")
        finally:
            is_done.set()
        for writer in writers:
            writer.result()
    assert check_indexes(connection) == 3 * ROW_COUNT

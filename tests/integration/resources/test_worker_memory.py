"""A worker stays within --memory-mib, also with transactions that exceed it."""

import re
from pathlib import Path

MEMORY_MIB = 256
INSERT_STATEMENT = (
    "INSERT INTO documents SELECT id, repeat(md5(id::text), 32) FROM generate_series({}, {}) id"
)


def get_peak_memory_mib(node):
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def test_worker_stays_within_its_memory_budget(create_cluster):
    cluster = create_cluster(workers=3, threads=1, cache_mib=None, memory_mib=MEMORY_MIB)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("SELECT create_distributed_table('documents', 'id')")
        # Each statement writes more than the budget.
        connection.execute(INSERT_STATEMENT.format(1, 320_000))
        connection.execute("UPDATE documents SET body = upper(body)")
        summary_query = "SELECT count(*), count(*) FILTER (WHERE body = upper(body)) FROM documents"
        assert connection.execute(summary_query).fetchone() == (320_000, 320_000)
    assert max(get_peak_memory_mib(node) for node in cluster.get_nodes("worker")) < MEMORY_MIB


def test_repeated_truncate_stays_within_budget(create_cluster):
    cluster = create_cluster(shards=1, threads=1, cache_mib=None, memory_mib=MEMORY_MIB)
    with cluster.open_connection() as connection:
        connection.execute("""
            CREATE TEMPORARY TABLE staging (id int);
            DO $$BEGIN
              FOR number IN 1..3500 LOOP
                TRUNCATE staging;
                INSERT INTO staging VALUES (number);
              END LOOP;
            END$$""")
        assert connection.execute("TABLE staging").fetchall() == [(3500,)]
    assert max(get_peak_memory_mib(node) for node in cluster.get_nodes("worker")) < MEMORY_MIB


def test_coordinator_routes_small_rows_after_a_large_one_within_its_budget(create_cluster):
    cluster = create_cluster(shards=512, threads=1, cache_mib=None, memory_mib=2 * MEMORY_MIB)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE documents (id int, body text)")
        connection.execute("SELECT create_distributed_table('documents', 'id')")
        connection.execute("""
            INSERT INTO documents SELECT id, repeat('x', CASE id WHEN 1 THEN 5000000 ELSE 1 END)
            FROM generate_series(1, 20000) id""")
        assert connection.execute("SELECT count(*) FROM documents").fetchone() == (20_000,)
    assert max(map(get_peak_memory_mib, cluster.get_nodes("coordinator"))) < 2 * MEMORY_MIB

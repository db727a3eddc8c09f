"""Upserts of many rows, while the coordinator has little memory."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.promises import check_equal
from harness.statements import get_sqlstate

SESSION_COUNT = 12


@pytest.mark.exclusive
def test_small_chunks_deadlock_upserts(start_cluster):
    """LOCK-4: upserts of 800 kB in key order give no 40P01, also with RETURNING."""
    cluster = start_cluster(memory_mib=256, workers=2, replicas=1, shards=8)
    cluster.run_script(
        "CREATE TABLE t (id int PRIMARY KEY, v text); SELECT create_distributed_table('t', 'id')")

    def run_upserts(index):
        connection = cluster.open_connection()
        statement = f"""
            INSERT INTO t SELECT g, repeat('a', 2000) FROM generate_series(1, 2600) g
            WHERE g > 2400 OR g % {SESSION_COUNT} = {index}
            ON CONFLICT (id) DO UPDATE SET v = 'b' RETURNING id"""
        return {get_sqlstate(connection, statement) for _ in range(10)}

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        check_equal(set().union(*executor.map(run_upserts, range(SESSION_COUNT))), {"00000"})

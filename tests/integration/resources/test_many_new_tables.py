"""The cost of a table does not depend on how many its transaction has created before."""

import os
from pathlib import Path

import pytest

from harness.promises import check_equal, check_promise
from harness.statements import fetch_value, get_sqlstate

CREATE_TABLE = "CREATE TEMPORARY TABLE t{0} (id int PRIMARY KEY); INSERT INTO t{0} VALUES (1)"
TABLE_COUNT_QUERY = "SELECT count(*) FROM pg_tables WHERE tablename ~ '^t[0-9]+$'"


def test_savepoints_copy_catalog_changes(start_cluster):
    """MEM-1: 800 nested savepoints with a table each fit into a small budget."""
    connection = start_cluster(workers=1, replicas=1, memory_mib=256).open_connection()
    connection.execute("BEGIN")
    for index in range(800):
        statement = f"SAVEPOINT s{index}; {CREATE_TABLE.format(index)}"
        check_equal(get_sqlstate(connection, statement), "00000")
    connection.execute("DROP TABLE t0; ALTER TABLE t1 RENAME TO renamed; RELEASE s700; RELEASE s20")
    check_equal(fetch_value(connection, TABLE_COUNT_QUERY), 798)
    connection.execute("ROLLBACK TO s10; DROP TABLE t2; ROLLBACK TO s10; COMMIT")
    check_equal(fetch_value(connection, TABLE_COUNT_QUERY), 10)
    check_equal(fetch_value(connection, "SELECT count(*) FROM t0, t1, t2, t9"), 1)


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.exclusive
def test_many_new_tables_take_quadratic_time(start_cluster):
    cluster = start_cluster(workers=1, replicas=1, coordinators=1)
    pids = cluster.get_pids()
    connection = cluster.open_connection()
    connection.execute("BEGIN")
    batch_seconds = {"coordinator-1": [], "worker-1": []}
    for batch_index in range(8):
        start_seconds = {name: read_cpu_seconds(pids[name]) for name in batch_seconds}
        for index in range(1000 * batch_index, 1000 * (batch_index + 1)):
            connection.execute(f"SAVEPOINT s; {CREATE_TABLE.format(index)}; RELEASE s")
        for name, seconds in batch_seconds.items():
            seconds.append(round(read_cpu_seconds(pids[name]) - start_seconds[name], 2))
    print(batch_seconds)
    check_promise(all(seconds[-1] < 2.5 * seconds[0] for seconds in batch_seconds.values()),
                  f"the CPU seconds of each 1,000 tables are {batch_seconds}")

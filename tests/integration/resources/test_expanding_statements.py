"""Short statements whose plans, values or state are large."""

import pytest

from harness.monitors import MemoryMonitor
from harness.promises import check_promise
from harness.statements import run_statement


def repeat_text(text, count):
    return ",".join([text] * count)


COLUMNS = ",".join(f"id AS c{index}" for index in range(1600))
CASES = {
    "star_expansion": [
        "SELECT "
        + repeat_text(f"ARRAY[{repeat_text('ROW(c.*)', 1000)}]", 50)
        + f" FROM (SELECT {COLUMNS} FROM t WHERE false) c"
    ],
    "view_expansion": [
        "CREATE TEMPORARY VIEW w AS SELECT id FROM t WHERE id IN (" + "1," * 100_000 + "1)",
        "SELECT 1" + " UNION ALL SELECT id FROM w" * 400,
    ],
    "explain_output": [
        f"EXPLAIN SELECT {repeat_text('a', 1600)} FROM (SELECT v || '{'a' * 1_000_000}' AS a FROM"
        " t) s ORDER BY "
        + ",".join(f"a || {index}" for index in range(50))
    ],
    "savepoint_settings": [
        "BEGIN",
        "SELECT length(set_config('a.b', repeat('a', 1000000), false))",
    ] + ["SAVEPOINT s; SET a.c = 1"] * 2500,
    "savepoint_ddl": ["BEGIN"] + [
        f"SAVEPOINT s; CREATE TEMPORARY SEQUENCE q{index}" for index in range(5000)
    ],
    "array_arguments": [
        "SELECT cardinality(ARRAY["
        + ",".join(f"repeat(v, {400_000 + index})" for index in range(3000))
        + "]) FROM t WHERE id = 1"
    ],
}


@pytest.mark.exclusive
@pytest.mark.parametrize("case_name", CASES)
def test_small_statements_exhaust_node_memory(start_cluster, case_name):
    """MEM-1: statements of at most 1 MB stay within the memory budget."""
    cluster = start_cluster(memory_mib=512)
    memory = MemoryMonitor(cluster, kill_limit_mib=1500)
    cluster.create_role("client")
    session = cluster.open_role_connection("client", options="-c statement_timeout=20s")
    session.execute(
        "CREATE TEMPORARY TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'ab')"
    )
    for text in CASES[case_name]:
        result = run_statement(session, text)
        if isinstance(result, str) and result != "ok":
            break
    name, peak_mib = memory.get_peak_node()
    check_promise(
        peak_mib <= 640,
        f"expected every node near its budget of 512 MiB; got {name} at {peak_mib} MiB",
    )

"""One ordinary session cannot take a node far past its --memory-mib."""

import signal
import time

import psycopg
import pytest

from harness.monitors import MemoryMonitor
from harness.promises import check_promise, known_bug
from harness.statements import run_statement


@pytest.mark.exclusive
def test_comments_exhaust_coordinator_memory(start_cluster):
    """MEM-1: 30 comments of 10 MB stay within the budget."""
    cluster = start_cluster(memory_mib=512)
    memory = MemoryMonitor(cluster, kill_limit_mib=2000)
    cluster.create_role("client")
    session = cluster.open_role_connection("client")
    comment = "a" * 10_000_000
    for index in range(30):
        run_statement(
            session,
            f"CREATE TEMPORARY SEQUENCE q{index}; COMMENT ON SEQUENCE q{index} IS '{comment}'",
        )
    other_sessions = [cluster.open_connection() for _ in range(2)]
    for other_session in other_sessions:
        start_time = time.monotonic()
        result = run_statement(other_session, "SELECT count(*) FROM pg_class")
        seconds = time.monotonic() - start_time
    name, peak_mib = memory.get_peak_node()
    check_promise(
        peak_mib <= 640,
        "expected every node near its budget of 512 MiB; "
        f"got {name} at {peak_mib} MiB, pg_class gave {result} in {seconds:.1f} s",
    )


@pytest.mark.exclusive
def test_copy_padding_exhausts_coordinator_memory(start_cluster):
    """MEM-1, MEM-2: a COPY of short lines into char(1000000) stays within the budget."""
    cluster = start_cluster(memory_mib=512)
    memory = MemoryMonitor(cluster, kill_limit_mib=1500)
    cluster.create_role("client")
    session = cluster.open_role_connection("client", options="-c statement_timeout=15s")
    session.execute("CREATE TEMPORARY TABLE t (c char(1000000))")
    result = "ok"
    try:
        with session.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("a\n" * 20_000)
    except psycopg.Error as error:
        result = error.sqlstate or "connection lost"
    name, peak_mib = memory.get_peak_node()
    check_promise(
        peak_mib <= 640,
        f"expected every node near its budget of 512 MiB; got {result}, {name} at {peak_mib} MiB",
    )


@pytest.mark.exclusive
def test_key_ranges_exhaust_worker_memory(start_cluster):
    """MEM-1: 4,000 key ranges with a prefix of 1 MB stay within the budget."""
    cluster = start_cluster(memory_mib=512)
    memory = MemoryMonitor(cluster, kill_limit_mib=2000)
    cluster.create_role("client")
    session = cluster.open_role_connection("client")
    session.execute("CREATE TEMPORARY TABLE t (a text, b int, PRIMARY KEY (a, b))")
    prefix_size = 1_000_000
    values = ", ".join(map(str, range(4000)))
    result = run_statement(
        session, f"SELECT * FROM t WHERE a = repeat('a', {prefix_size}) AND b IN ({values})"
    )
    name, peak_mib = memory.get_peak_node()
    check_promise(
        peak_mib <= 640 and result in ([], "53200", "54000"),
        "expected no rows, 53200 or 54000, and every node near its budget of 512 MiB; got"
        f" {result}, {name} at {peak_mib} MiB, killed at the limit:"
        f" {sorted(memory.killed_nodes)}",
    )


ROW_COUNT = 1_000_000


@pytest.mark.exclusive
def test_statement_text_exhausts_coordinator_memory(start_cluster):
    """MEM-1, LIM-3: an INSERT of 22 MB succeeds or gets a limit error within the budget."""
    cluster = start_cluster(memory_mib=512)
    memory = MemoryMonitor(cluster, kill_limit_mib=3000)
    cluster.create_role("client")
    session = cluster.open_role_connection("client")
    session.execute(
        "CREATE TEMPORARY TABLE t (id bigint PRIMARY KEY, a int, b int, c int, status text)"
    )
    rows = ",".join(f"({index},1,2,3,'paid')" for index in range(ROW_COUNT))
    result = run_statement(session, "INSERT INTO t VALUES " + rows)
    name, peak_mib = memory.get_peak_node()
    check_promise(
        peak_mib <= 640 and result in {"ok", "53200", "54000", "54001"},
        "expected success or a limit error, and every node near its budget of 512 MiB; "
        f"got {result}, {name} at {peak_mib} MiB",
    )


@pytest.mark.exclusive
def test_unread_notices_exhaust_coordinator_memory(start_cluster):
    """MEM-1: warnings that the client does not read stay within the budget."""
    cluster = start_cluster(memory_mib=256)
    memory = MemoryMonitor(cluster, kill_limit_mib=600)
    cluster.create_role("client")
    session = cluster.open_role_connection("client", options="-c client_min_messages=notice")
    session.pgconn.send_query(
        b"SELECT count(pg_advisory_unlock(g)) FROM generate_series(1, 100000000) g"
    )
    session.pgconn.flush()
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline and not memory.killed_nodes:
        time.sleep(0.2)
    name, peak_mib = memory.get_peak_node()
    check_promise(
        peak_mib <= 320,
        f"expected every node near its budget of 256 MiB; got {name} at {peak_mib} MiB",
    )


@pytest.mark.exclusive
def test_bulk_changes_exceed_worker_memory(start_cluster):
    """MEM-1: updating and rewriting a table of 1 GB stays within the smallest budget."""
    signal.alarm(900)
    cluster = start_cluster(memory_mib=256)
    memory = MemoryMonitor(cluster)
    session = cluster.open_connection()
    for text in [
        "CREATE TABLE t (id int PRIMARY KEY, n int, note text)",
        "SELECT create_distributed_table('t', 'id')",
        "INSERT INTO t SELECT n, n, repeat(md5(n::text), 6) FROM generate_series(1, 4500000) n",
        "UPDATE t SET n = n + 1",
        "SELECT count(*) FROM t",
        "ALTER TABLE t ALTER n TYPE bigint USING n + 1",
        "CREATE INDEX ON t (n)",
    ]:
        session.execute(text)
    name, peak_mib = memory.get_peak_node()
    check_promise(peak_mib <= 256, f"expected at most 256 MiB; got {name} at {peak_mib} MiB")


@pytest.mark.exclusive
def test_record_types_exhaust_coordinator_memory(start_cluster):
    """MEM-1: the record types of finished statements stay within the budget."""
    cluster = start_cluster(memory_mib=256)
    memory = MemoryMonitor(cluster)
    cluster.create_role("client")
    session = cluster.open_role_connection("client")
    for type_index in range(1200):
        columns = ",".join(f"1 AS c{type_index:050}_{index}" for index in range(1500))
        session.execute(f"SELECT r FROM (SELECT {columns}) r")
    name, peak_mib = memory.get_peak_node()
    check_promise(peak_mib <= 320, f"expected about 256 MiB; got {name} at {peak_mib} MiB")


@pytest.mark.parametrize("checks_peak", [False, pytest.param(True, marks=pytest.mark.exclusive)])
def test_record_types_in_use_are_not_freed(start_cluster, checks_peak):
    """MEM-1: workers free record types too, and no node frees one that a session still uses."""
    cluster = start_cluster(memory_mib=256, coordinators=1)
    memory = MemoryMonitor(cluster)
    session = cluster.open_connection()
    session.execute(
        """CREATE TABLE items (id int CHECK (ROW(id, 'checked')::text <> ''));
        INSERT INTO items VALUES (1);
        PREPARE nested AS SELECT o::text FROM (SELECT i FROM (SELECT id AS a FROM items) i) o;
        DECLARE held CURSOR WITH HOLD FOR SELECT r FROM (SELECT id AS b FROM items) r"""
    )
    for type_index in range(1200):
        columns = ",".join(f"id AS c{type_index:050}_{index}" for index in range(1500))
        session.execute(f"SELECT FROM (SELECT {columns} FROM items) r WHERE r::text = ''")
    assert session.execute("EXECUTE nested").fetchall() == [('("(1)")',)]
    assert session.execute("FETCH held").fetchall() == [(("1",),)]
    session.execute("UPDATE items SET id = 2")
    name, peak_mib = memory.get_peak_node()
    if checks_peak:
        check_promise(peak_mib <= 320, f"expected about 256 MiB; got {name} at {peak_mib} MiB")


@pytest.mark.exclusive
@pytest.mark.parametrize("template", [
    pytest.param("CREATE VIEW v AS SELECT r::text FROM (SELECT {columns}) r", id="view"),
    pytest.param("CREATE TYPE e AS ENUM ({labels}); SELECT NULL::e", id="enum", marks=known_bug)])
def test_record_types_of_dropped_views_remain(start_cluster, template):
    """MEM-1: the types of definitions that no longer exist stay within the budget."""
    cluster = start_cluster(memory_mib=256)
    memory = MemoryMonitor(cluster)
    session = cluster.open_connection()
    for type_index in range(1200):
        columns = ",".join(f"1 AS c{type_index:050}_{index}" for index in range(1500))
        labels = ",".join(f"'c{type_index:050}_{index}'" for index in range(1500))
        session.execute(f"BEGIN; {template.format(columns=columns, labels=labels)}; ABORT")
    name, peak_mib = memory.get_peak_node()
    check_promise(peak_mib <= 320, f"expected about 256 MiB; got {name} at {peak_mib} MiB")

"""One session's statements, transactions and dead rows do not stall or fail other sessions."""

import signal

import pytest

from harness.concurrency import poll_until, start_thread

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, amount int);
    SELECT create_distributed_table('items', 'id');
    INSERT INTO items SELECT n, n FROM generate_series(1, 100) n;
    CREATE TABLE probes (id int PRIMARY KEY, update_count int);
    SELECT create_distributed_table('probes', 'id');
    INSERT INTO probes SELECT n, 0 FROM generate_series(1, 100) n"""
# About 10^12 byte comparisons in one function call.
SLOW_TEST = "(repeat('a', 2000000 + {}) LIKE '%' || repeat('a', 1000000) || '_b')"
SLOW_ROW_TEST, SLOW_CONSTANT_TEST = SLOW_TEST.format("id"), SLOW_TEST.format(0)
SLOW_STATEMENTS = [
    f"SELECT {SLOW_CONSTANT_TEST}",
    f"SELECT count(*) FROM items WHERE {SLOW_ROW_TEST}",
    f"SELECT * FROM items WHERE id = {SLOW_CONSTANT_TEST}::int",
    f"SELECT * FROM items WHERE id > {SLOW_CONSTANT_TEST}::int",
    f"SELECT * FROM items LIMIT {SLOW_CONSTANT_TEST}::int",
    f"SELECT generate_series(1, {SLOW_ROW_TEST}::int) FROM items",
    f"SELECT * FROM items, generate_series(1, {SLOW_ROW_TEST}::int)",
    f"SELECT sum({SLOW_ROW_TEST}::int) OVER (ORDER BY id) FROM items",
    f"SELECT {SLOW_TEST.format('(SELECT count(*)::int FROM generate_series(1, id))')} FROM items",
    f"SELECT {SLOW_TEST.format('length(current_user)')}",
    f"UPDATE items SET amount = {SLOW_ROW_TEST}::int WHERE id = 1",
    "INSERT INTO indexed VALUES (1)",
]
WIDE_ROWS = "(SELECT n, repeat('x', 1000) || n AS body FROM generate_series(1, {}) n) AS wide"

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


@pytest.mark.cluster_options(threads=1)
def test_expensive_expression_leaves_event_loops_responsive(server):
    session, other_session = server.open_sessions(2)
    session.run_query(SCHEMA)
    session.run_query(f"CREATE TABLE indexed (id int); CREATE INDEX ON indexed ({SLOW_ROW_TEST})")
    for sql in SLOW_STATEMENTS:
        statement = session.start_query(sql, delay_seconds=0.3)
        other_session.run_query("UPDATE probes SET update_count = update_count + 1")
        assert not statement.done(), (sql, statement.result())
        assert poll_until(lambda: session.connection.cancel() or statement.done(), 60), sql
        assert statement.result().sqlstate == "57014", sql


def test_sigterm_interrupts_an_expensive_expression(cluster):
    cluster.open_session().start_query(SLOW_STATEMENTS[0])
    cluster.signal_nodes(signal.SIGTERM, "coordinator-1")
    assert poll_until(lambda: "coordinator-1" in cluster.list_exited_nodes(), 60)


def test_aggregate_with_a_large_state_is_complete(server):
    session = server.open_session()
    session.run_query(SCHEMA)
    assert session.run_query("""
        SELECT count(*), length(string_agg(repeat('x', 100000 + id), ',')),
               length(max(repeat('x', 300000 + id))) FROM items""") == [(100, 10005149, 300100)]


@pytest.mark.cluster_options(memory_mib=256)
def test_concurrent_sorts_spill_within_the_node_budget(cluster):
    sql = f"SELECT n FROM {WIDE_ROWS.format(40000)} ORDER BY body OFFSET 39999"
    results = [start_thread(session.fetch_value, sql) for session in cluster.open_sessions(8)]
    assert [result.result() for result in results] == [9999] * 8


@pytest.mark.cluster_options(memory_mib=256)
def test_statement_beyond_the_node_budget_fails_and_releases_its_memory(cluster):
    session = cluster.open_session()
    session.run_query(SCHEMA)
    # Without OFFSET 0, the window would buffer only n, and compute each body when it uses it.
    window_sql = (f"SELECT length(max(body) OVER ()) FROM (SELECT * FROM {WIDE_ROWS} OFFSET 0) w"
                  " LIMIT 1")
    for _ in range(3):
        for role, sql in [("coordinator", window_sql.format(200000)),
                          ("worker", "SELECT repeat('x', 60000000 + id) FROM items WHERE id = 1")]:
            result = session.try_query(sql)
            assert result.sqlstate == "53200" and f"on a {role}" in result.error_message, result
        assert session.fetch_value(window_sql.format(30000)) == 1004


@pytest.mark.cluster_options(memory_mib=256)
def test_largest_transaction_leaves_memory_to_others(cluster):
    loader, writer = cluster.open_sessions(2)
    loader.run_query("""
        CREATE TABLE imports (id bigint PRIMARY KEY, body text);
        SELECT create_distributed_table('imports', 'id');
        CREATE TABLE notes (body text)""")
    loader.run_query("BEGIN")
    for offset in range(0, 200_000, 2000):
        loader.run_query(f"""
            SAVEPOINT batch; INSERT INTO imports
            SELECT generate_series({offset}, {offset + 1999}), repeat('x', 1000)""")
        writer.run_query("INSERT INTO notes VALUES (repeat('x', 1000000))")
    loader.run_query("ROLLBACK TO batch")
    loader.run_query("COMMIT")
    assert writer.fetch_value("SELECT count(*) FROM imports") == offset


@pytest.mark.cluster_options(memory_mib=256)
def test_transaction_that_cannot_spill_leaves_memory_to_others(cluster):
    """Rows whose keys have more than 16 KiB stay in memory."""
    loader, writer = cluster.open_sessions(2)
    loader.run_query("""
        CREATE TABLE imports (id bigint, name text, PRIMARY KEY (id, name));
        SELECT create_distributed_table('imports', 'id');
        CREATE TABLE notes (body text)""")
    loader.run_query("BEGIN")
    for offset in range(0, 20_000, 100):
        result = loader.try_query(f"""
            SAVEPOINT batch; INSERT INTO imports
            SELECT generate_series({offset}, {offset + 99}), repeat('x', 17000)""")
        if result.sqlstate is not None:
            break
    assert result.sqlstate == "53200" and offset > 0, result
    loader.run_query("ROLLBACK TO batch")
    writer.run_query("INSERT INTO notes VALUES (repeat('x', 1000000))")
    loader.run_query("COMMIT")
    assert writer.fetch_value("SELECT count(*) FROM imports") == offset


def test_index_scans_pass_many_invisible_entries(server):
    reader, writer = server.open_sessions(2)
    writer.run_query("""
        CREATE TABLE counters (id int PRIMARY KEY, rising int, falling int);
        CREATE INDEX ON counters (rising);
        CREATE INDEX ON counters (falling) WHERE id > 10;
        INSERT INTO counters SELECT n, nullif(n, 500), n FROM generate_series(1, 1000) n""")
    queries = [
        "SELECT max(rising) FROM counters",
        "SELECT id FROM counters WHERE rising > 990 ORDER BY rising DESC LIMIT 20",
        "SELECT id FROM counters ORDER BY rising DESC LIMIT 3",
        "SELECT id FROM counters WHERE id > 10 ORDER BY falling LIMIT 3",
        "SELECT count(*) FROM counters WHERE id > 10 AND falling < 100",
    ]
    reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.run_query("INSERT INTO counters VALUES (1001, 1001, 0)")
    expected_results = [reader.run_query(sql) for sql in queries]
    for _ in range(100):
        writer.run_query("UPDATE counters SET rising = rising + 2000, falling = falling - 2000")
    assert [reader.run_query(sql) for sql in queries] == expected_results


def test_scans_skip_a_deleted_range_only_while_it_is_empty(server):
    session, old_reader = server.open_sessions(2)
    session.run_query("""
        CREATE TABLE jobs (id int PRIMARY KEY);
        INSERT INTO jobs SELECT generate_series(1, 50000)""")
    sql = "SELECT min(id), count(*) FROM jobs"
    old_reader.run_query(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {sql}")
    for change, expected_row in [
        ("DELETE FROM jobs WHERE id < 50000", (50000, 1)),
        ("INSERT INTO jobs VALUES (25000)", (25000, 2)),
        ("INSERT INTO jobs VALUES (40000), (1)", (1, 4)),
        ("DELETE FROM jobs WHERE id < 30000", (40000, 2)),
    ]:
        session.run_query(change)
        for _ in range(2):
            assert session.run_query(sql) == [expected_row], change
            assert old_reader.run_query(sql) == [(1, 50000)], change

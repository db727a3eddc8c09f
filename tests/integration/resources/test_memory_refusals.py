"""The memory budget refuses no ordinary use, and a refusal leaves the session usable."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness.monitors import MemoryMonitor
from harness.wire_client import (
    SYNC, encode_bind, encode_execute, encode_message, encode_parse, encode_query, extract_rows,
)

COPY_QUERY = encode_query("COPY t FROM STDIN")
KEY_LIST = ",".join(map(str, range(40_000)))


def list_sqlstates(messages):
    return [value[0] for message_type, value in messages if message_type == "E"]


@contextmanager
def fill_statement_memory(cluster):
    """Holds the coordinator's share in savepoints. Charges below 4 MiB can use more of it."""
    holders = []
    for setting_size in [8 << 20, 1 << 20] + [300_000] * 5:
        holders.append(holder := cluster.open_wire_connection())
        holder.run_query(f"BEGIN; SELECT set_config('a.b', repeat('a', {setting_size}), true) = ''")
        messages = holder.exchange_messages(encode_query("SET LOCAL a.c = 1; SAVEPOINT s;" * 13))
    assert list_sqlstates(messages) == ["53200"]
    yield
    for holder in holders:
        holder.close_connection()


def test_refused_query_gets_one_error(start_cluster):
    cluster = start_cluster(memory_mib=256)
    connection = cluster.open_wire_connection()
    query = encode_query(f"SELECT length('{'a' * (3 << 20)}')")
    with fill_statement_memory(cluster):
        assert list_sqlstates(connection.exchange_messages(query)) == ["53200"]
        assert connection.fetch_value("SELECT 1") == "1"


def test_refused_parse_closes_the_unnamed_statement(start_cluster):
    connection = start_cluster(memory_mib=256).open_wire_connection()
    extract_rows(connection.exchange_messages(encode_parse("SELECT 1"), SYNC))
    messages = connection.exchange_messages(encode_parse(f"SELECT '{'a' * (100 << 20)}'"), SYNC)
    assert list_sqlstates(messages) == ["53200"]
    assert list_sqlstates(connection.exchange_messages(encode_bind(), SYNC)) == ["26000"]


@pytest.mark.usefixtures("detached_computations")
def test_large_bind_and_parsing_obey_statement_timeout(start_cluster):
    connection = start_cluster(memory_mib=2048).open_wire_connection()
    extract_rows(connection.exchange_messages(encode_parse("SELECT $1::jsonb", "p"), SYNC))
    connection.run_query("SET statement_timeout = 10")
    bind = encode_bind(["[" + "1," * 3_000_000 + "1]"], "p")
    assert list_sqlstates(connection.exchange_messages(bind, SYNC)) == ["57014"]
    invalid_query = encode_query("SELECT " + "1," * 1_000_000)
    assert list_sqlstates(connection.exchange_messages(invalid_query)) == ["57014"]


@pytest.mark.exclusive
def test_parallel_copies_stay_near_the_budget(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.open_connection().execute(
        "CREATE TABLE t (id int PRIMARY KEY, v text); SELECT create_distributed_table('t', 'id')"
    )
    connections = [cluster.open_connection() for _ in range(16)]
    memory = MemoryMonitor(cluster, kill_limit_mib=1500)

    def copy_rows(index):
        with connections[index].cursor().copy("COPY t FROM STDIN") as copy:
            for key in range(index * 4000, (index + 1) * 4000):
                copy.write(b"%d\t%s\n" % (key, b"a" * 4096))

    with ThreadPoolExecutor(len(connections)) as pool:
        list(pool.map(copy_rows, range(len(connections))))
    name, peak_mib = memory.get_peak_node()
    assert peak_mib <= 320, name


def start_stalled_copy(connection, holder):
    connection.run_query("CREATE TABLE t (id int PRIMARY KEY, v text)")
    holder.send_messages(COPY_QUERY, encode_message(b"d", b"9\t" + b"a" * 12_000_000))
    progress_query = "SELECT count(*) FROM pg_stat_progress_copy WHERE bytes_processed > 10000000"
    while connection.fetch_value(progress_query) == "0":
        time.sleep(0.05)


def test_stalled_copy_delays_another_copy_once(start_cluster):
    cluster = start_cluster(memory_mib=256)
    connection, holder = [cluster.open_wire_connection(timeout_seconds=80) for _ in range(2)]
    start_stalled_copy(connection, holder)
    lines = [encode_message(b"d", b"%d\t%s\n" % (key, b"a" * 6_000_000)) for key in range(4)]
    start_time = time.monotonic()
    assert ("C", "COPY 4") in connection.exchange_messages(COPY_QUERY, *lines, encode_message(b"c"))
    assert time.monotonic() - start_time < 80


def test_stalled_copy_releases_line_memory(start_cluster):
    """A long line does not wait for the 30 s timeout, and the stalled COPY can continue."""
    cluster = start_cluster(memory_mib=256)
    connection, holder = [cluster.open_wire_connection(timeout_seconds=80) for _ in range(2)]
    start_stalled_copy(connection, holder)
    line = encode_message(b"d", b"1\t%s\n" % (b"a" * 6_000_000))
    start_time = time.monotonic()
    assert ("C", "COPY 1") in connection.exchange_messages(COPY_QUERY, line, encode_message(b"c"))
    assert time.monotonic() - start_time < 28
    messages = holder.exchange_messages(encode_message(b"d", b"a\n"), encode_message(b"c"))
    assert ("C", "COPY 1") in messages


def test_idle_sessions_release_large_plans(start_cluster):
    cluster = start_cluster(memory_mib=256)
    text = f"SELECT $1::int IN ({KEY_LIST})"
    statements = [(cluster.open_wire_connection(), name) for name in ["", "p"] * 6]
    for connection, name in statements:
        extract_rows(connection.exchange_messages(encode_parse(text, name), SYNC))
    for connection, name in statements:
        messages = connection.exchange_messages(encode_bind([7], name), encode_execute(), SYNC)
        assert extract_rows(messages) == [("t",)]


def test_evicted_statement_keeps_its_meaning(start_cluster):
    connection = start_cluster(memory_mib=256).open_wire_connection()
    connection.run_query(f"""
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (-1), (7);
        PREPARE p AS SELECT *, extract(epoch FROM '1970-01-01'::timestamptz)::int
        FROM t WHERE id IN ({KEY_LIST}) AND id < $1""")
    connection.run_query("SET TimeZone = 'Asia/Tokyo'")
    execution = [encode_bind([9], "p"), encode_execute(), SYNC]
    description = dict(connection.exchange_messages(encode_message(b"D", b"Sp\0"), SYNC))
    assert [column[0] for column in description["T"]] == ["id", "extract"]
    assert connection.run_query("EXECUTE p(9)") == [("7", "0")]
    connection.run_query("BEGIN")
    extract_rows(connection.exchange_messages(encode_bind([9], "p", "c"), SYNC))
    assert extract_rows(connection.exchange_messages(encode_execute("c"), SYNC)) == [("7", "0")]
    connection.run_query("COMMIT; BEGIN; ALTER TABLE t ADD COLUMN v int")
    assert list_sqlstates(connection.exchange_messages(*execution)) == ["0A000"]
    assert list_sqlstates(connection.exchange_messages(*execution)) == ["25P02"]
    connection.run_query("ROLLBACK")
    assert extract_rows(connection.exchange_messages(*execution)) == [("7", "0")]


def test_committed_result_is_not_refused(start_cluster):
    cluster = start_cluster(memory_mib=256)
    connection = cluster.open_wire_connection()
    connection.run_query("CREATE TABLE t (id int PRIMARY KEY, n int, v text)")
    connection.run_query("INSERT INTO t VALUES (1, 0, repeat('a', 2000000))")
    with fill_statement_memory(cluster):
        value = connection.fetch_value("UPDATE t SET n = 1 WHERE id = 1 RETURNING v")
    assert len(value) == 2_000_000

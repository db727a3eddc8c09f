"""A statement beyond a node's budget gets an error, and an ordinary large one succeeds."""

import psycopg
import pytest

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=256, cache_mib=None)


def join_texts(template, count):
    return ",".join(template.format(index) for index in range(count))


def test_statements_beyond_the_budget_fail_and_release_their_memory(cluster):
    session = cluster.open_session()
    session.run_query("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (-1, 'a')")
    for sql, parameters in [
        ("INSERT INTO t VALUES " + join_texts("({},'paid')", 500_000), None),
        ("SELECT jsonb_array_length(%s::jsonb)", ["[" + "1," * 8_000_000 + "1]"]),
        ("SELECT length(%s)", ["a" * 100_000_000]),
        ("SELECT array_fill(1e100000, ARRAY[2000])", None),
        (f"SELECT ARRAY[{join_texts('repeat(v, 900000 + {})', 200)}] IS NULL FROM t", None),
    ]:
        assert session.try_query(sql, parameters).sqlstate == "53200", sql[:50]
    session.run_query("INSERT INTO t VALUES " + join_texts("({},'paid')", 30_000))
    keys = join_texts("{}", 100_000)
    assert session.fetch_value(f"SELECT count(*) FROM t WHERE id IN ({keys})") == 30_000


def test_large_values_pass_through_parameters_copy_and_results(cluster):
    session = cluster.open_session()
    session.run_query("CREATE TABLE t (id int PRIMARY KEY, v text)")
    rows = [(0, "a"), (1, "0123456" * 800_000), (2, "b"), (3, "abc" * 1_000_000)]
    session.run_query("INSERT INTO t VALUES (%s, %s)", rows[3])
    with session.connection.cursor().copy("COPY t FROM STDIN"):
        data = "".join(f"{key}\t{value}\n" for key, value in rows[:3])
        assert session.connection.pgconn.put_copy_data(data.encode()) == 1
    assert session.run_query("SELECT * FROM t ORDER BY id") == rows


def test_key_ranges_with_large_values_select_the_same_rows(cluster):
    session = cluster.open_session()
    session.run_query("""
        CREATE TABLE t (a text, b int, PRIMARY KEY (a, b));
        CREATE TABLE u (a text, b int, PRIMARY KEY (b, a));
        INSERT INTO t SELECT repeat(letter, 10000), b
        FROM unnest('{a,b}'::text[]) letter, unnest('{1,7,9000}'::int[]) b;
        INSERT INTO u TABLE t""")
    for table in "tu":
        for operator in ("=", "<="):
            assert session.run_query(f"""
                SELECT b FROM {table} WHERE a {operator} repeat('a', 10000)
                AND b IN ({join_texts('{}', 4000)}) ORDER BY b""") == [(1,), (7,)]


def test_constant_expressions_obey_statement_timeout(cluster):
    session = cluster.open_session()
    session.run_query("CREATE TABLE t (id int PRIMARY KEY); PREPARE p(bool) AS SELECT $1")
    session.run_query("SET statement_timeout = '200ms'")
    for template in [
        "SELECT {} IS NULL",
        "EXPLAIN SELECT * FROM t WHERE id > {}::int",
        "CREATE TABLE u AS SELECT {}",
        "ALTER TABLE t ADD COLUMN c bool DEFAULT {}",
        "EXECUTE p({})",
    ]:
        literal_test = f"('{'a' * 2_000_000}' LIKE '%{'a' * 1_000_000}_b')"
        assert session.try_query(template.format(literal_test)).sqlstate == "57014", template


def test_role_cannot_raise_its_temp_file_limit(cluster):
    session = cluster.open_session()
    session.run_query("CREATE ROLE client LOGIN PASSWORD 'secret'")
    session.run_query("ALTER ROLE client SET temp_file_limit = '2MB'")
    conninfo = session.connection.info.dsn
    login = {"user": "client", "password": "secret", "autocommit": True}
    with psycopg.connect(conninfo, **login) as connection:
        for sql in [
            "SET temp_file_limit = -1",
            "SELECT set_config('temp_file_limit', '3MB', false)",
            "ALTER ROLE client SET temp_file_limit = -1",
            "ALTER ROLE client RESET temp_file_limit",
        ]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(sql)
        connection.execute("SET temp_file_limit = '1MB'; RESET temp_file_limit")
        connection.execute("ALTER ROLE client RESET ALL")
    with pytest.raises(psycopg.OperationalError, match="permission denied"):
        psycopg.connect(conninfo, **login, options="-c temp_file_limit=-1")

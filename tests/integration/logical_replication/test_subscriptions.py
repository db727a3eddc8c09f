"""A cluster subscribes to an unmodified PostgreSQL 15."""

import functools
import itertools
import random
import re

import pytest

from harness.concurrency import wait_until
from harness.programs import run_program
from harness.promises import check_equal, check_promise
from harness.session import Session
from integration.logical_replication.subscriptions import (
    TIMEOUT_SECONDS, Replication, fetch_rows, run_publisher,
)

NAME_INDEXES = itertools.count()


@pytest.fixture(name="publisher", scope="module")
def start_publisher():
    with run_publisher() as server:
        yield server


@pytest.fixture(name="replication")
def create_replication(publisher, database):
    name = f"feed_{next(NAME_INDEXES)}"
    with publisher.open_connection() as connection:
        connection.execute(f"CREATE DATABASE {name}")
    conninfo = f"host=127.0.0.1 port={publisher.port} user=postgres dbname={name} password=s3cret"
    replication = Replication(conninfo, database.get_conninfo(), name)
    yield replication
    replication.target.run_query(f"DROP SUBSCRIPTION IF EXISTS {name}")
    for session in (replication.source, replication.target):
        session.close_connection()


def test_types_and_names(replication):
    table = '"Odd schema"."a""b"'
    wide_columns = ", ".join(f"c{index} int DEFAULT {index}" for index in range(300))
    replication.create_tables(f"""
        CREATE SCHEMA "Odd schema";
        CREATE TYPE state AS ENUM ('open', 'paid');
        CREATE TYPE pair AS (a int, b text);
        CREATE DOMAIN code AS varchar(3) NOT NULL;
        CREATE TABLE wide (id int PRIMARY KEY, {wide_columns});
        CREATE TABLE {table} (
            id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "select" text, s state, p pair, d code,
            c char(4), b bit(3), n numeric(9, 2), f float8, t timestamptz, i interval, j json,
            jb jsonb, y bytea, a int[], e state[], u uuid, r tstzrange, ip inet, flag bool,
            doubled numeric GENERATED ALWAYS AS (2 * n) STORED)""", wide="id")
    insertion = rf"""
        INSERT INTO {table} VALUES (
            DEFAULT, E'\\N\t"é\n''', 'paid', (1, 'x, y'), 'abc', 'ab', '101',
            1.5, 0.1::float8 + 0.2, '2020-02-29 1:2:3.456+05', '1 mon -2 days 3 s', '{{"a":  1}}',
            '[1.0]', '\x00ff', '[0:1][1:1]={{{{1}},{{NULL}}}}', '{{open}}', gen_random_uuid(),
            '[2020-01-01,)', '10.0.0.1/8', true);
        INSERT INTO {table} (d) VALUES ('');
        INSERT INTO wide SELECT count(*) FROM wide"""
    replication.source.run_query(insertion)
    replication.subscribe()
    replication.wait_until_ready()
    replication.source.run_query(insertion)
    replication.check_tables(table, "wide")
    replication.source.run_query(f"UPDATE {table} SET n = n + 1; UPDATE wide SET c299 = 0")
    replication.check_tables(table, "wide")
    replication.source.run_query(f"UPDATE {table} SET id = DEFAULT")
    replication.check_tables(table)


def generate_statement(generator):
    table = generator.choice(["keyed", "indexed", "whole", "keyless"])
    key, other_key, code = (generator.randrange(12) for _ in range(3))
    document = f"repeat(md5('{generator.random()}'), 100)"
    return generator.choice([
        *[f"INSERT INTO {table} VALUES ({key}, {code}, {other_key}, {document})"] * 4,
        f"UPDATE {table} SET amount = nullif(coalesce(amount, 0) + 1, 5) WHERE id <= {key}",
        f"UPDATE {table} SET document = {document} WHERE id = {key}",
        f"UPDATE {table} SET id = {other_key} WHERE id = {key}",
        f"UPDATE {table} SET code = {code} WHERE id = {key}",
        f"DELETE FROM {table} WHERE ctid = (SELECT min(ctid) FROM {table} WHERE id = {key})",
        f"TRUNCATE {table}" if key == 0 else f"DELETE FROM {table} WHERE code = {code}",
    ])


@pytest.mark.parametrize("seed", range(2))
def test_random_changes(replication, seed):
    """Covers unchanged TOAST values, key changes, each replica identity and TRUNCATE in batches."""
    columns = "id int NOT NULL, code int NOT NULL, amount int, document text"
    replication.create_tables(f"""
        CREATE TABLE keyed ({columns}, PRIMARY KEY (id), UNIQUE (code));
        CREATE TABLE indexed ({columns}, CONSTRAINT identity UNIQUE (id, code));
        CREATE TABLE whole ({columns}, PRIMARY KEY (id));
        CREATE TABLE keyless ({columns})""", keyed="id", indexed="code", whole="code", keyless="id")
    tables = ["keyed", "indexed", "whole", "keyless"]
    for table, identity in zip(tables, ["DEFAULT", "USING INDEX identity", "FULL", "FULL"]):
        replication.source.run_query(
            f"ALTER TABLE {table} REPLICA IDENTITY {identity}, ALTER document SET STORAGE EXTERNAL")
    replication.subscribe()
    replication.wait_until_ready()
    generator = random.Random(seed)
    for _ in range(3):
        replication.alter_subscription("DISABLE")
        for _ in range(150):
            script = ";".join(generate_statement(generator) for _ in range(generator.randint(1, 3)))
            assert replication.source.try_query(script).sqlstate in (None, "23505")
        replication.alter_subscription("ENABLE")
        replication.check_tables(*tables)


def test_exchange_of_unique_values(replication):
    replication.create_tables("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE)", t="id")
    replication.source.run_query("INSERT INTO t VALUES (1, 1), (2, 2)")
    replication.subscribe(options="disable_on_error")
    replication.wait_until_ready()
    replication.source.run_query("""UPDATE t SET code = 0 WHERE id = 1;
        UPDATE t SET code = 1 WHERE id = 2; UPDATE t SET code = 2 WHERE id = 1""")
    replication.check_tables("t")


def test_conflicts(replication):
    """It stops directly before the transaction, and continues after a repair or SKIP."""
    source, target = replication.source, replication.target
    replication.create_tables("CREATE TABLE t (id int PRIMARY KEY, v int)", t="id")
    replication.subscribe(options="enabled = false, copy_data = false")
    target.run_query("INSERT INTO t VALUES (13, -1)")
    for key in range(0, 40, 2):
        source.run_query(f"INSERT INTO t VALUES ({key}, 0), ({key + 1}, 0)")
    replication.alter_subscription("ENABLE")
    message = replication.wait_for_error("23505")
    check_promise("table public.t" in message and "(id)=(13)" in message, message)
    check_equal(fetch_rows(target, "SELECT count(*), max(id) FROM t WHERE v = 0"), [(12, 11)])
    target.run_query("DELETE FROM t WHERE id = 13")
    replication.check_tables("t")
    wait_until(lambda: replication.fetch_error() == (None, None))

    replication.alter_subscription("SET (disable_on_error = true)")
    target.run_query("DELETE FROM t WHERE id = 7")
    source.run_query("UPDATE t SET v = 1")
    source.run_query("INSERT INTO t VALUES (50, 2)")
    message = replication.wait_for_error("P0002")
    check_promise("table public.t" in message and "(id)=(7)" in message, message)
    check_equal(fetch_rows(target, "SELECT subenabled FROM pg_subscription"), [(False,)])
    [lsn] = re.findall(r"finished at (\w+/\w+)", message)
    replication.alter_subscription(f"SKIP (lsn = '{lsn}')")
    replication.alter_subscription("ENABLE")
    replication.wait_for_catch_up()
    check_equal(fetch_rows(target, "SELECT id, v FROM t WHERE v > 0"), [(50, 2)])
    check_equal(fetch_rows(target, "SELECT subskiplsn::text FROM pg_subscription"), [("0/0",)])


@pytest.mark.parametrize("script", [
    "UPDATE t SET id = id + 1", "INSERT INTO t VALUES (2, 0); DELETE FROM t WHERE v = 2",
])
def test_temporary_duplicate_of_local_key(replication, script):
    """Two rows of the publisher with one value of the local key are a conflict, and not one row."""
    replication.source.run_query("""CREATE TABLE t (id int, v int);
        ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1), (2, 2)""")
    replication.target.run_query("CREATE TABLE t (id int PRIMARY KEY, v int)")
    replication.subscribe()
    replication.wait_until_ready()
    replication.source.run_query(script)
    check_promise("(id)=(2)" in replication.wait_for_error("23505"), "another key")
    replication.target.run_query("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD UNIQUE (id) DEFERRABLE")
    replication.check_tables("t")


def test_replaced_table_stops_subscription(replication):
    """Its changes are not skipped while another table has its name."""
    replication.create_tables("CREATE TABLE t (id int PRIMARY KEY)")
    replication.subscribe()
    replication.wait_until_ready()
    replication.target.run_query("ALTER TABLE t RENAME TO old; CREATE TABLE t (id int PRIMARY KEY)")
    replication.source.run_query("INSERT INTO t VALUES (1)")
    check_promise("has replaced" in replication.wait_for_error("55000"), "another error")
    replication.alter_subscription("REFRESH PUBLICATION")
    replication.check_tables("t")


def test_advanced_slot_stops_subscription(replication):
    replication.create_tables("CREATE TABLE t (id int PRIMARY KEY)")
    replication.subscribe(options="enabled = false, copy_data = false")
    replication.source.run_query("INSERT INTO t VALUES (1)")
    replication.source.run_query(
        f"SELECT pg_replication_slot_advance('{replication.name}', pg_current_wal_lsn())")
    replication.alter_subscription("ENABLE")
    check_promise("has only applied" in replication.wait_for_error("55000"), "another error")


def test_change_of_connection(replication):
    """The position means nothing to another server, even if that has such a slot."""
    replication.create_tables("CREATE TABLE t (id int PRIMARY KEY)")
    replication.subscribe(options="enabled = false")
    with run_publisher() as other, other.open_connection() as connection:
        connection.execute("CREATE TABLE t (id int); CREATE PUBLICATION changes FOR TABLE t")
        connection.execute(
            f"SELECT pg_create_logical_replication_slot('{replication.name}', 'pgoutput')")
        replication.alter_subscription(f"CONNECTION '{other.uri}'")
        replication.alter_subscription("ENABLE")
        check_promise("is system" in replication.wait_for_error("55000"), "another error")
    replication.wait_for_error("08006")
    replication.alter_subscription(f"CONNECTION '{replication.source_conninfo}'")
    replication.source.run_query("INSERT INTO t VALUES (1)")
    replication.check_tables("t")


def test_copy_waits_for_slot(replication):
    """A slot that is created after the copy would lack the commits in between."""
    source = replication.source
    replication.create_tables("CREATE TABLE t (id int PRIMARY KEY)")
    replication.subscribe(options="create_slot = false")
    replication.wait_for_error("42704")
    source.run_query("INSERT INTO t VALUES (1)")
    source.run_query(f"SELECT pg_create_logical_replication_slot('{replication.name}', 'pgoutput')")
    replication.check_tables("t")


def test_rewrite_after_snapshot_of_copy(replication):
    """PostgreSQL shows that snapshot an empty table, so the copy needs another one."""
    replication.create_tables("CREATE TABLE t (id int PRIMARY KEY, v int)")
    replication.source.run_query("INSERT INTO t VALUES (1, 1)")
    replication.subscribe(options="enabled = false")
    *blockers, rewriter = (Session(replication.source_conninfo) for _ in range(3))

    def wait_until_blocking(session):
        process_id = session.connection.info.backend_pid
        query = f"SELECT 1 FROM pg_stat_activity WHERE {process_id} = ANY (pg_blocking_pids(pid))"
        wait_until(lambda: replication.source.run_query(query), TIMEOUT_SECONDS)

    # A new slot waits twice for the running transactions, and its snapshot omits the later ones.
    blockers[0].run_query("BEGIN; SELECT txid_current()")
    replication.alter_subscription("ENABLE")
    scripts = {blockers[1]: "SELECT txid_current()", rewriter: "ALTER TABLE t ALTER v TYPE int8"}
    for blocker, (session, script) in zip(blockers, scripts.items()):
        wait_until_blocking(blocker)
        session.run_query(f"BEGIN; {script}")
        blocker.run_query("COMMIT")
    wait_until_blocking(rewriter)
    rewriter.run_query("COMMIT")
    replication.check_tables("t")


def test_replica_role(replication):
    """Only replica triggers fire, once for each change, and foreign keys do not act again."""
    replication.create_tables("""CREATE TABLE parents (id int PRIMARY KEY, v int);
        CREATE TABLE children (id int PRIMARY KEY REFERENCES parents ON DELETE CASCADE)""")
    replication.target.run_query("""
        CREATE TABLE events (position serial, name text);
        CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO public.events (name) VALUES (TG_NAME || ' ' || TG_OP); RETURN NULL; END $$;
        CREATE TRIGGER origin AFTER INSERT ON parents FOR EACH ROW EXECUTE FUNCTION record_event();
        CREATE TRIGGER replica AFTER INSERT OR UPDATE OR DELETE ON parents
            FOR EACH ROW EXECUTE FUNCTION record_event();
        ALTER TABLE parents ENABLE REPLICA TRIGGER replica""")
    replication.subscribe(options="copy_data = false")
    replication.source.run_query("""INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1);
        UPDATE parents SET v = 1; UPDATE parents SET v = 2; DELETE FROM parents""")
    replication.check_tables("parents", "children")
    check_equal(
        fetch_rows(replication.target, "SELECT name FROM events ORDER BY position"),
        [(f"replica {operation}",) for operation in ("INSERT", "UPDATE", "UPDATE", "DELETE")])


@pytest.mark.parametrize("definition", ["PRIMARY KEY", ""])
def test_trigger_skips_changes(replication, definition):
    """A skipped change is no conflict and fires nothing else, but a missing row still is one."""
    replication.create_tables(f"CREATE TABLE t (id int {definition}, version int)", t="id")
    replication.source.run_query(
        "ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t SELECT generate_series(1, 4), 10")
    replication.target.run_query("""
        ALTER TABLE t ADD is_deleted bool DEFAULT false;
        CREATE FUNCTION filter_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF TG_OP = 'DELETE' THEN UPDATE public.t SET is_deleted = true WHERE id = OLD.id;
            ELSIF NEW.version >= OLD.version THEN RETURN NEW; END IF;
            RETURN NULL; END $$;
        CREATE TRIGGER filter BEFORE UPDATE OF version OR DELETE ON t
            FOR EACH ROW EXECUTE FUNCTION filter_change();
        ALTER TABLE t ENABLE REPLICA TRIGGER filter""")
    replication.subscribe()
    replication.wait_until_ready()
    replication.source.run_query(
        "UPDATE t SET version = 7 * id WHERE id < 3; DELETE FROM t WHERE id = 3")
    replication.wait_for_catch_up()
    check_equal(fetch_rows(replication.target, "TABLE t ORDER BY id"),
                [(1, 10, False), (2, 14, False), (3, 10, True), (4, 10, False)])
    replication.target.run_query("DELETE FROM t WHERE id = 4")
    replication.source.run_query("UPDATE t SET version = 20 WHERE id = 4")
    replication.wait_for_error("P0002")


# The publisher's type, the local type, and a value that an assignment to the latter changes.
CONVERSIONS = [
    ("numeric(10, 1)", "numeric(12, 2)", "1.5"), ("numeric", "numeric(5)", "2.6"),
    ("timestamp", "timestamp(0)", "2026-01-02 03:04:05.678"), ("time", "time(1)", "01:02:03.46"),
    ("interval", "interval day", "2 days 03:00"), ("text", "varchar(2)", "ab   "),
    ("numeric", "cents", "0.126"), ("numeric[]", "numeric(3, 1)[]", "{1,2.25}"),
    ("text[]", "char(3)[]", "{a}"),
]


@pytest.mark.parametrize("identity", ["DEFAULT", "FULL"])
def test_old_values_get_local_type_modifiers(replication, identity):
    source, target = replication.source, replication.target
    target.run_query("CREATE DOMAIN cents AS numeric(8, 2)")
    for index, (source_type, local_type, value) in enumerate(CONVERSIONS):
        source.run_query(f"""
            CREATE TABLE t{index} (key {source_type}, id int, count int, PRIMARY KEY (key, id));
            ALTER TABLE t{index} REPLICA IDENTITY {identity};
            INSERT INTO t{index} VALUES ('{value}', 1, 0), ('{value}', 2, 0)""")
        target.run_query(f"CREATE TABLE t{index} (key {local_type}, id int, count int)")
    replication.subscribe(options="disable_on_error")
    replication.wait_until_ready()
    for index in range(len(CONVERSIONS)):
        source.run_query(f"UPDATE t{index} SET count = 1; DELETE FROM t{index} WHERE id = 2")
    replication.wait_for_catch_up()
    for index in range(len(CONVERSIONS)):
        check_equal(fetch_rows(target, f"SELECT id, count FROM t{index}"), [(1, 1)])


@pytest.mark.parametrize("key", ["id", "revision"])
def test_update_of_identity_column(replication, key):
    """It is an update, which keeps the unchanged TOAST value and the local column."""
    replication.create_tables(f"""CREATE TABLE t (
        id int, revision int GENERATED ALWAYS AS IDENTITY, body text,
        PRIMARY KEY ({key}))""", t=key)
    replication.source.run_query("""ALTER TABLE t ALTER body SET STORAGE EXTERNAL;
        INSERT INTO t (id, body) VALUES (1, repeat('x', 9000))""")
    replication.target.run_query("ALTER TABLE t ADD note text")
    replication.subscribe()
    replication.wait_until_ready()
    replication.target.run_query("UPDATE t SET note = 'local'")
    replication.source.run_query("UPDATE t SET revision = DEFAULT")
    replication.wait_for_catch_up()
    check_equal(fetch_rows(replication.target, "SELECT revision, length(body), note FROM t"),
                [(2, 9000, "local")])
    check_equal(replication.target.try_query("UPDATE t SET revision = 3").sqlstate, "428C9")


def test_refresh_and_schema_changes(replication):
    source, target = replication.source, replication.target
    replication.create_tables("""CREATE TABLE a (id int PRIMARY KEY);
        CREATE TABLE b (id int PRIMARY KEY, v int, hidden int DEFAULT 7)""", b="id")
    source.run_query("INSERT INTO b SELECT g, g, g FROM generate_series(1, 4) AS g")
    replication.subscribe("TABLE a")
    source.run_query("ALTER PUBLICATION changes ADD TABLE b (id, v) WHERE (id > 2)")
    source.run_query("INSERT INTO b VALUES (5, 5, 5)")
    replication.alter_subscription("REFRESH PUBLICATION")
    replication.wait_until_ready()
    source.run_query("UPDATE b SET v = 0; ALTER TABLE a ADD v int; INSERT INTO a VALUES (1, 2)")
    check_promise('column: "v"' in replication.wait_for_error("55000"), "another error")
    target.run_query("ALTER TABLE a ADD v int")
    replication.check_tables("a")
    check_equal(fetch_rows(target, "SELECT * FROM b ORDER BY id"), [(i, 0, 7) for i in (3, 4, 5)])


@pytest.mark.parametrize("is_via_root", [False, True])
def test_partitioned_table(replication, is_via_root):
    replication.create_tables("""
        CREATE TABLE t (id int, day int, v int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
        CREATE TABLE early PARTITION OF t FOR VALUES FROM (0) TO (5);
        CREATE TABLE late PARTITION OF t DEFAULT""", t="id")
    replication.source.run_query("INSERT INTO t SELECT g, g % 10 FROM generate_series(1, 40) AS g")
    replication.subscribe(f"TABLE t WITH (publish_via_partition_root = {is_via_root})")
    replication.wait_until_ready()
    replication.source.run_query("UPDATE t SET day = 9 - day WHERE id < 20; UPDATE t SET v = 1")
    replication.check_tables("t", "early")
    replication.source.run_query("TRUNCATE t; INSERT INTO t VALUES (1, 1), (2, 7)")
    replication.check_tables("t", "early")


def test_command_errors(replication):
    name, target = replication.name, replication.target
    replication.source.run_query("CREATE TABLE absent (); CREATE PUBLICATION p FOR TABLE absent")
    creation = f"CREATE SUBSCRIPTION {name} CONNECTION '{replication.source_conninfo}' PUBLICATION"
    expected_sqlstates = [
        (f"{creation} p", "42P01"),
        (f"{creation} missing", "42704"),
        (f"{creation} p, p", "42710"),
        (f"{creation} p WITH (binary)", "0A000"),
        (f"{creation} p WITH (unknown)", "42601"),
        (f"{creation} p WITH (connect = false, enabled)", "42601"),
        (f"{creation} p WITH (slot_name = 'A')", "42602"),
        (f"SELECT; {creation} p", "25001"),
        (f"CREATE SUBSCRIPTION {name} CONNECTION 's3cret' PUBLICATION p", "42601"),
        (f"ALTER SUBSCRIPTION {name} ENABLE", "42704"),
        (f"{creation} p WITH (connect = false, slot_name = NONE)", None),
        (f"{creation} p WITH (connect = false)", "42710"),
        (f"ALTER SUBSCRIPTION {name} ENABLE", "55000"),
        (f"ALTER SUBSCRIPTION {name} SKIP (lsn = 'x')", "22P02"),
        (f"ALTER SUBSCRIPTION {name} DROP PUBLICATION p", "42P17"),
        (f"ALTER SUBSCRIPTION {name} RENAME TO renamed", None),
        ("DROP SUBSCRIPTION renamed", None),
    ]
    check_equal(
        [(command, target.try_query(command).sqlstate) for command, _ in expected_sqlstates],
        expected_sqlstates)
    query = f"SELECT 1 FROM pg_replication_slots WHERE slot_name = '{name}'"
    check_equal(replication.source.run_query(query), [])


def test_password_is_hidden(replication, database):
    role = f"{replication.name}_monitor"
    replication.target.run_query(f"CREATE ROLE {role} IN ROLE pg_read_all_stats, pg_read_all_data")
    replication.target.run_query("SET log_min_duration_statement = 0")
    replication.subscribe()
    monitor = Session(database.get_conninfo())
    monitor.run_query(f"SET ROLE {role}")

    def shows_subscription(view):
        text = str(fetch_rows(monitor, f"SELECT * FROM {view}"))
        check_promise("s3cret" not in text, text)
        return "changes" in text

    for view in ("pg_stat_activity", "pg_stat_statements", "pg_subscription"):
        wait_until(functools.partial(shows_subscription, view))
    result = replication.target.try_query(f"ALTER SUBSCRIPTION {replication.name} OWNER TO {role}")
    check_equal(result.sqlstate, "42501")
    result = monitor.try_query(f"ALTER SUBSCRIPTION {replication.name} DISABLE")
    check_equal(result.sqlstate, "42501")
    monitor.close_connection()
    for node in database.list_nodes("coordinator"):
        check_promise("s3cret" not in database.read_log(node), f"{node} has logged the password")


def test_dump_restores_disabled_subscription(replication, database):
    replication.subscribe(options="disable_on_error")
    replication.target.run_query(f"COMMENT ON SUBSCRIPTION {replication.name} IS 'note'")
    restored = database.create_database()
    restored.run_script(run_program("pg_dump", environment=database.get_tool_environment()).stdout)
    query = "SELECT subname, subconninfo, subslotname, subpublications, subdisableonerr, "
    session = Session(restored.get_conninfo())
    check_equal(session.run_query(f"{query} subenabled FROM pg_subscription"),
                replication.target.run_query(f"{query} false FROM pg_subscription"))
    query = "SELECT obj_description(oid, 'pg_subscription') FROM pg_subscription"
    check_equal(session.fetch_value(query), "note")
    database_name = session.fetch_value("SELECT current_database()")
    session.close_connection()
    check_equal(replication.target.try_query(f"DROP DATABASE {database_name}").sqlstate, "55006")

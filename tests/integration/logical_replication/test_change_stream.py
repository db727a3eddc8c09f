"""What a replication slot sends for each kind of write."""

import psycopg2
import pytest

from harness.concurrency import start_thread, wait_until
from harness.monitors import MemoryMonitor
from harness.postgres_server import POSTGRES_BINARY_DIRECTORY
from harness.programs import run_program
from harness.promises import check_equal, check_promise
from integration.logical_replication.consumer import SCHEMA, Consumer, fetch_slot_column, format_lsn


def test_publication_commands(check_sql_case):
    """Publications and replica identities have PostgreSQL's catalogs and errors."""
    check_sql_case()


def test_publication_properties(check_sql_case):
    """Comments, owners, publishable relations and retyped identities are as in PostgreSQL."""
    check_sql_case()


@pytest.mark.exclusive
def test_expanding_value_is_charged(start_cluster):
    """MEM-6: a small row whose text exceeds the memory budget ends the stream with an error."""
    cluster = start_cluster(workers=3, shards=4, memory_mib=512)
    connection = cluster.open_connection()
    connection.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    consumer = Consumer(cluster)
    consumer.create_slot()
    type_name, value = "text", "'\"'"
    for level in range(30):
        connection.execute(f"CREATE TYPE level_{level} AS (content {type_name})")
        type_name, value = f"level_{level}", f"ROW({value})"
    connection.execute(f"CREATE TABLE nested (content {type_name})")
    connection.execute(f"INSERT INTO nested VALUES ({value})")
    consumer.start_stream()
    with pytest.raises(psycopg2.Error) as error:
        consumer.read_transaction()
    check_equal(error.value.pgcode, "53200")


def test_row_filter_is_charged(start_cluster):
    """MEM-6: a row filter can compute a large value, but none that exceeds the memory budget."""
    cluster = start_cluster(workers=3, shards=4, memory_mib=512)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sizes (size int)")
    connection.execute("CREATE PUBLICATION changes FOR TABLE sizes WHERE (repeat('x', size) > '')")
    consumer = Consumer(cluster)
    consumer.create_slot()
    consumer.start_stream()
    connection.execute("INSERT INTO sizes VALUES (0), (2000000)")
    check_equal(consumer.read_transaction(), [("I", "sizes", ("2000000",))])
    connection.execute("INSERT INTO sizes VALUES (250000000)")
    with pytest.raises(psycopg2.Error) as error:
        consumer.read_transaction()
    check_equal(error.value.pgcode, "53200")


@pytest.mark.exclusive
def test_update_of_large_row_with_unique_index(start_cluster):
    """FEED-13: an update that can be split has its rows only once in memory."""
    body_size = 30 << 20
    cluster = start_cluster(workers=1, replicas=1, shards=1, threads=1, memory_mib=512)
    connection = cluster.open_connection()
    connection.execute(f"""
        CREATE TABLE notes (id int PRIMARY KEY, code int UNIQUE, body text);
        INSERT INTO notes VALUES (1, 1, repeat('x', {body_size}));
        CREATE PUBLICATION changes FOR ALL TABLES""")
    consumer = Consumer(cluster)
    consumer.create_slot()
    connection.execute("UPDATE notes SET body = body || 'y'")
    connection.execute("UPDATE notes SET code = 2")
    consumer.start_stream()
    for expected_types in (["U"], ["D", "I"]):
        changes = consumer.read_transaction()
        check_equal([change[0] for change in changes], expected_types)
        check_equal(len(changes[-1][-1][2]), body_size + 1)


def test_net_effects(session, consumer):
    """Each transaction arrives with its net effect, under the definitions of its time."""
    cases = {
        "UPDATE items SET amount = 0 WHERE id = 1;"
        "UPDATE items SET amount = 11 WHERE id = 1": [("U", "items", ("1", "11"))],
        "UPDATE items SET id = 3 WHERE id = 2": [
            ("D", "items", ("2", None)), ("I", "items", ("3", "20"))
        ],
        "ALTER TABLE items REPLICA IDENTITY FULL, ADD note text DEFAULT 'a';"
        "DELETE FROM items WHERE id = 3": [("D", "items", ("3", "20", "a"))],
        "UPDATE items SET amount = 12; ALTER TABLE items ALTER amount TYPE numeric, DROP note;"
        "UPDATE items SET amount = 13": [
            ("U", "items", ("1", "11", "a"), ("1", "12", "a")),
            ("U", "items", ("1", "12"), ("1", "13")),
        ],
        "CREATE TABLE copies AS TABLE items; CREATE UNLOGGED TABLE drafts AS TABLE items":
            [("I", "copies", ("1", "13"))],
        "UPDATE copies SET amount = NULL": [("U", "copies", ("1", "13"), ("1", None))],
        "DELETE FROM items; TRUNCATE items; INSERT INTO items VALUES (4, 40)":
            [("T", "items"), ("I", "items", ("4", "40"))],
        "INSERT INTO copies VALUES (5, 50); ALTER TABLE copies RENAME TO renamed":
            [("I", "copies", ("5", "50"))],
    }
    for statement, expected_changes in cases.items():
        session.run_query(statement)
        check_equal(consumer.read_transaction(), expected_changes)


@pytest.mark.parametrize("actions", ["insert", "update", "truncate", "insert, update, delete"])
def test_subset_of_actions_is_refused(session, actions):
    """Net effects do not show which kind of statement has caused them."""
    for command in ("CREATE PUBLICATION p WITH", "ALTER PUBLICATION changes SET"):
        check_equal(session.try_query(f"{command} (publish = '{actions}')").sqlstate, "0A000")


def test_publication_without_actions(session, consumer):
    """An empty `publish` omits the transactions that commit while it is set."""
    for key, actions in ((3, ""), (4, "insert, update, delete, truncate")):
        session.run_query(f"ALTER PUBLICATION changes SET (publish = '{actions}')")
        session.run_query(f"INSERT INTO items VALUES ({key}, 0)")
    check_equal(consumer.read_transaction(), [("I", "items", ("4", "0"))])


def test_publication_change_skips_its_own_transaction(session, consumer):
    """An empty `publish` also omits the later writes of the transaction that sets it."""
    session.run_query("ALTER PUBLICATION changes SET (publish = ''); DELETE FROM items")
    session.run_query("ALTER PUBLICATION changes SET (publish = 'insert,update,delete,truncate')")
    session.run_query("INSERT INTO items VALUES (3, 30)")
    check_equal(consumer.read_transaction(), [("I", "items", ("3", "30"))])


def test_defined_types(session, consumer):
    """A Type message names each user-defined column type, or the base type of a domain."""
    session.run_query("""
        CREATE TYPE color AS ENUM ('red'); CREATE DOMAIN code AS varchar(3);
        CREATE DOMAIN shade AS color; CREATE TYPE pair AS (a int, b color);
        CREATE TABLE typed (a color, b color[], c code, d shade, e pair, f code[])""")
    session.run_query("INSERT INTO typed VALUES ('red', '{red}', 'x', 'red', '(1,red)', '{y}')")
    old_row = ("red", "{red}", "x", "red", "(1,red)", "{y}")
    check_equal(consumer.read_transaction(), [("I", "typed", old_row)])
    check_equal(
        " ".join(map(".".join, consumer.type_names)),
        "public.color public._color .varchar public.color public.pair public._code",
    )
    session.run_query("ALTER TYPE color RENAME VALUE 'red' TO 'tan'")
    session.run_query("DELETE FROM typed")
    new_row = tuple(value.replace("red", "tan") for value in old_row)
    check_equal(consumer.read_transaction(), [("D", "typed", new_row)])


def test_drop_database_drops_its_slots(database, session, consumer):
    """The slots of other databases remain."""
    session.run_query("CREATE DATABASE dropped")
    with database.open_connection(dbname="dropped", replication="database") as connection:
        connection.execute("CREATE_REPLICATION_SLOT dropped LOGICAL pgoutput")
    session.run_query("DROP DATABASE dropped")
    check_equal(session.try_query("SELECT pg_drop_replication_slot('dropped')").sqlstate, "42704")
    session.run_query("INSERT INTO items VALUES (3, 30)")
    check_equal(consumer.read_transaction(), [("I", "items", ("3", "30"))])


def test_rows_larger_than_a_batch(session, consumer):
    """Large rows arrive in commit order between small ones."""
    sizes = [1, 6 << 20, 2, 7 << 20, 3]
    session.run_query("ALTER TABLE items ADD body text")
    for size in sizes:
        session.run_query(f"UPDATE items SET body = repeat('x', {size})")
    for size in sizes:
        check_equal([len(change[2][2]) for change in consumer.read_transaction()], [size, size])


def test_unique_values_pass_between_rows(session, consumer):
    """A subscriber with the same unique indexes never has a duplicate."""
    session.run_query("CREATE UNIQUE INDEX ON items (abs(amount)); ALTER TABLE items ADD note int")
    session.run_query("UPDATE items SET amount = amount + 1; UPDATE items SET amount = 31 - amount")
    changes = consumer.read_transaction()
    check_equal([change[0] for change in changes], ["D", "D", "I", "I"])
    check_equal({change[2] for change in changes[2:]}, {("1", "20", None), ("2", "10", None)})
    session.run_query("UPDATE items SET note = 7 WHERE id = 1")
    check_equal(consumer.read_transaction(), [("U", "items", ("1", "20", "7"))])


def test_schema_changes_repeat_no_row(session, consumer):
    """Existing rows are not sent again, and new enum labels are known."""
    session.run_query("ALTER TABLE items SET UNLOGGED; CREATE TYPE color AS ENUM ('red')")
    session.run_query("ALTER TABLE items SET LOGGED, ADD UNIQUE (amount) DEFERRABLE, ADD c color")
    session.run_query("ALTER TABLE items ALTER amount TYPE numeric")
    session.run_query("ALTER TYPE color ADD VALUE 'blue' BEFORE 'red'")
    session.run_query("UPDATE items SET c = 'blue' WHERE id = 1")
    check_equal(consumer.read_transaction(), [("U", "items", ("1", "10", "blue"))])


def test_backup_has_publications(start_cluster, tmp_path):
    """A restored cluster publishes the same tables with the same identities."""
    source, target = start_cluster(), start_cluster()
    source.open_session().run_query(
        f"{SCHEMA}; CREATE PUBLICATION p FOR TABLE items; ALTER TABLE items REPLICA IDENTITY FULL"
    )
    source.run_tool("backup", tmp_path / "backup")
    target.run_tool("restore", tmp_path / "backup")
    rows = target.open_session().run_query(
        "SELECT pubname, relreplident FROM pg_publication_tables"
        " JOIN pg_class ON relname = tablename ORDER BY 1"
    )
    check_equal(rows, [("changes", "f"), ("p", "f")])


def test_large_transactions(session, consumer):
    """A bulk load and a change of all keys arrive whole, with deletions before insertions."""
    row_count, payload = 60000, "x" * 200
    session.run_query("CREATE TABLE loaded (id int PRIMARY KEY, payload text)")
    with session.connection.cursor().copy("COPY loaded FROM STDIN") as copy:
        copy.write("".join(f"{key}\t{payload}\n" for key in range(row_count)))
    session.run_query("SELECT create_distributed_table_concurrently('loaded', 'id')")
    session.run_query("UPDATE loaded SET id = -1 - id")
    session.run_query("DROP TABLE loaded")
    keys = range(row_count)
    insertions = sorted(("I", "loaded", (str(key), payload)) for key in keys)
    assert sorted(consumer.read_transaction()) == insertions
    changes = consumer.read_transaction()
    assert set(changes[:row_count]) == {("D", "loaded", (str(key), None)) for key in keys}
    insertions = sorted(("I", "loaded", (str(-1 - key), payload)) for key in keys)
    assert sorted(changes[row_count:]) == insertions


def test_exported_snapshot(database, session):
    """The snapshot lacks exactly the commits that the slot sends."""
    consumer = Consumer(database)
    snapshot_name = consumer.create_slot()
    session.run_query("INSERT INTO items VALUES (3, 30)")
    reader = database.open_session(1)
    reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.run_query(f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
    consumer.start_stream()
    check_equal(reader.fetch_value("SELECT count(*) FROM items"), 2)
    check_equal(consumer.read_transaction(), [("I", "items", ("3", "30"))])


def test_resumption(database, session, consumer):
    """A slot has one consumer, and repeats its unconfirmed transactions with the same LSNs."""
    for key in (3, 4):
        session.run_query(f"INSERT INTO items VALUES ({key}, 0)")
    consumer.read_transaction()
    consumer.confirm_transactions()
    unconfirmed_changes = consumer.read_transaction()
    with pytest.raises(psycopg2.errors.ObjectInUse):
        Consumer(database, 1).start_stream()
    consumer.connection.close()
    wait_until(lambda: not fetch_slot_column(session, "active"))
    successor = Consumer(database, 1)
    successor.start_stream()
    check_equal(successor.read_transaction(), unconfirmed_changes)
    check_equal(successor.end_lsn, consumer.end_lsn)


def test_partly_confirmed_transaction(database, session, consumer):
    """A transaction is repeated if its client has confirmed the LSN of a row plus 1, as npm's
    pg-logical-replication does for each message."""
    session.run_query("UPDATE items SET amount = 0")
    while (message := consumer.read_message()).payload[:1] != b"U":
        pass
    lsn = message.data_start + 1
    consumer.cursor.send_feedback(flush_lsn=lsn, force=True)
    wait_until(lambda: fetch_slot_column(session, "confirmed_flush_lsn") == format_lsn(lsn))
    consumer.connection.close()
    wait_until(lambda: not fetch_slot_column(session, "active"))
    session.run_query("DELETE FROM items")
    successor = Consumer(database, 1)
    successor.start_stream()
    check_equal([change[0] for change in successor.read_transaction()], ["U", "U"])


def test_invalidation(database, session):
    """A slot past its limit gives an error instead of a gap, and can be dropped."""
    consumer = Consumer(database, options="-c tessera.max_slot_lag=1s")
    consumer.create_slot()
    wait_until(lambda: fetch_slot_column(session, "wal_status") == "lost")
    with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="max_slot_lag"):
        consumer.start_stream()
    statement = f"SELECT pg_drop_replication_slot('{consumer.slot_name}')"
    check_equal([session.try_query(statement).sqlstate for _ in range(2)], [None, "42704"])


def test_replication_privilege(database, session):
    """Only a role with REPLICATION can connect for replication or drop a slot."""
    session.run_query("CREATE ROLE feed LOGIN PASSWORD 'secret'")
    login = {"user": "feed", "password": "secret"}
    with pytest.raises(psycopg2.OperationalError, match="replication role"):
        Consumer(database, **login)
    result = database.open_session(**login).try_query("SELECT pg_drop_replication_slot('a')")
    check_equal(result.sqlstate, "42501")
    session.run_query("ALTER ROLE feed REPLICATION")
    assert Consumer(database, **login).create_slot()


def test_invalid_commands(database, session):
    """Each error leaves the connection usable."""
    connection = database.open_session(replication="database")
    start = "START_REPLICATION SLOT a LOGICAL 0/0"
    expected_sqlstates = {
        "CREATE_REPLICATION_SLOT a PHYSICAL": "0A000",
        "CREATE_REPLICATION_SLOT a LOGICAL pgoutput TWO_PHASE": "0A000",
        "CREATE_REPLICATION_SLOT a LOGICAL wal2json": "0A000",
        'CREATE_REPLICATION_SLOT "A" LOGICAL pgoutput': "42602",
        "CREATE_REPLICATION_SLOT a LOGICAL pgoutput (SNAPSHOT 'use')": "25001",
        "DROP_REPLICATION_SLOT a": "42704",
        f"{start} (": "42601",
        f"{start} (proto_version '1')": "22023",
        f"{start} (proto_version '1', publication_names 'missing')": "42704",
        f"{start} (proto_version '1', publication_names 'not-created')": "42704",
        "IDENTIFY_SYSTEM": None,
    }
    sqlstates = {text: connection.try_query(text).sqlstate for text in expected_sqlstates}
    check_equal(sqlstates, expected_sqlstates)


def test_pg_recvlogical(database, session, tmp_path):
    """PostgreSQL's own client creates, reads and drops a slot."""
    def run_client(*arguments):
        program = POSTGRES_BINARY_DIRECTORY / "pg_recvlogical"
        arguments += ("--dbname", database.database_name, "--slot=tool", "--no-loop")
        run_program(program, *arguments, environment=database.get_tool_environment())

    run_client("--create-slot", "--plugin=pgoutput")
    for amount in (123456, 654321):
        session.run_query(f"UPDATE items SET amount = {amount} WHERE id = 1")
        lsn = database.open_session(replication="database").run_query("IDENTIFY_SYSTEM")[0][2]
        path = tmp_path / str(amount)
        options = ("-o", "proto_version=1", "-o", "publication_names=changes")
        run_client("--start", *options, f"--endpos={lsn}", f"--file={path}")
        output = path.read_bytes()
        check_equal([value for value in (123456, 654321) if b"%d" % value in output], [amount])
    run_client("--drop-slot")


@pytest.mark.exclusive
def test_many_streams_catch_up_within_budget(start_cluster):
    """MEM-6: streams that read a backlog at once stay within the budget, and omit nothing."""
    cluster = start_cluster(workers=3, coordinators=1, shards=4, threads=1, memory_mib=256)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    connection.execute("SELECT create_distributed_table('notes', 'id')")
    connection.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    consumers = [Consumer(cluster) for _ in range(100)]
    for index, consumer in enumerate(consumers):
        consumer.slot_name = f"slot_{index}"
    for future in [start_thread(consumer.create_slot) for consumer in consumers]:
        future.result(120)
    for key in range(200):
        connection.execute(f"INSERT INTO notes VALUES ({key}, repeat('x', 50000))")
    monitor = MemoryMonitor(cluster)

    def count_rows(consumer):
        consumer.start_stream()
        return sum(len(consumer.read_transaction()) for _ in range(200))

    futures = [start_thread(count_rows, consumer) for consumer in consumers]
    check_equal({future.result(200) for future in futures}, {200})
    print(monitor.peak_mib)
    check_promise(monitor.peak_mib["coordinator-1"] <= 256, str(monitor.peak_mib))


def test_stream_does_not_bypass_row_security(database, session):
    role = f"{database.database_name}_reader"
    session.run_query(f"""CREATE ROLE {role} LOGIN REPLICATION PASSWORD 'secret';
                          ALTER TABLE items ENABLE ROW LEVEL SECURITY""")
    consumer = Consumer(database, user=role, password="secret")
    consumer.create_slot()
    consumer.start_stream()
    session.run_query("INSERT INTO items VALUES (3, 30)")
    with pytest.raises(psycopg2.errors.InsufficientPrivilege):
        consumer.read_transaction()

"""Plan caching, foreign keys, concurrent DDL and sequences, in one coordinator event loop."""

import concurrent.futures
import itertools
import time

import psycopg
import pytest

from harness.concurrency import poll_until

LOCK_WAIT_SECONDS = 1
database_numbers = itertools.count()

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


@pytest.fixture(name="connection_parameters", scope="module")
def start_single_loop_cluster(create_shared_cluster):
    return create_shared_cluster(coordinators=1, threads=1, shards=16).get_connection_parameters()


@pytest.fixture
def open_session(connection_parameters):
    """Returns a function that opens an autocommit session, by default in a new database."""
    test_database = f"test_{next(database_numbers)}"
    sessions = []

    def connect_to_database(database=test_database):
        parameters = {**connection_parameters, "dbname": database}
        sessions.append(psycopg.connect(**parameters, autocommit=True, prepare_threshold=None))
        return sessions[-1]

    connect_to_database("postgres").execute(f"CREATE DATABASE {test_database}")
    yield connect_to_database
    for session in sessions:
        session.close()


def fetch_rows(session, query):
    return session.execute(query).fetchall()


def fetch_value(session, query):
    return session.execute(query).fetchone()[0]


def start_statement(session, statement):
    """Returns a future once `statement` has ended or has run for LOCK_WAIT_SECONDS."""
    executor = concurrent.futures.ThreadPoolExecutor(max_workers=1)
    future = executor.submit(session.execute, statement)
    executor.shutdown(wait=False)
    concurrent.futures.wait([future], timeout=LOCK_WAIT_SECONDS)
    return future


def run_overlapping_ddl(open_session, first_statement, second_statement):
    """Starts `second_statement` before the transaction of `first_statement` commits."""
    session = open_session()
    session.execute("BEGIN")
    session.execute(first_statement)
    future = start_statement(open_session(), second_statement)
    session.execute("COMMIT")
    future.result()


def test_cached_plans_are_not_shared_between_databases(open_session):
    """Sessions in two databases create a temporary table each, and run the same INSERT text."""
    first = open_session()
    # The sequence and the primary key use OIDs, which increases oid_distance.
    first.execute("CREATE TABLE events (id serial PRIMARY KEY, origin text)")
    second_database = first.info.dbname + "_second"
    first.execute(f"CREATE DATABASE {second_database}")
    second = open_session(second_database)
    second.execute("CREATE TABLE events (origin text)")
    oid_query = "SELECT oid::int8 FROM pg_database WHERE datname = current_database()"
    oid_distance = fetch_value(second, oid_query) - fetch_value(first, oid_query)

    for transaction_count in range(oid_distance):
        with open_session(second_database) as earlier, open_session() as later:
            earlier.execute("CREATE TEMPORARY TABLE staging (id int)")
            for _ in range(transaction_count):
                first.execute("SELECT txid_current()")
            later.execute("CREATE TEMPORARY TABLE staging (id int)")
            for session in (earlier, earlier, earlier, later):
                session.execute("INSERT INTO events (origin) VALUES (current_database())")

    assert fetch_rows(second, "SELECT origin FROM events WHERE origin <> current_database()") == []
    assert fetch_value(first, "SELECT count(*) FROM events") == oid_distance


def test_foreign_key_checks_every_inserted_value(open_session):
    """One INSERT has a value that equals two referenced rows, and a value that equals none.

    Both timestamps are the same instant, because 02:30 is skipped on that day.
    """
    session = open_session()
    session.execute("SET TimeZone = 'America/New_York'")
    session.execute("CREATE TABLE parents (start_time timestamp PRIMARY KEY)")
    session.execute("CREATE TABLE children (start_time timestamptz REFERENCES parents)")
    session.execute("INSERT INTO parents VALUES ('2020-03-08 02:30'), ('2020-03-08 03:30')")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        session.execute("INSERT INTO children VALUES ('2020-03-08 03:30'), ('1999-01-01')")


def test_cascade_compares_with_the_referenced_type(open_session):
    """A char(5) column references the varchar key 'a', and the other key 'a ' is deleted."""
    session = open_session()
    session.execute("CREATE TABLE parents (code varchar(5) PRIMARY KEY)")
    session.execute("CREATE TABLE children (code char(5) REFERENCES parents ON DELETE CASCADE)")
    session.execute("INSERT INTO parents VALUES ('a'), ('a ')")
    session.execute("INSERT INTO children VALUES ('a')")
    session.execute("DELETE FROM parents WHERE code = 'a '")
    assert fetch_value(session, "SELECT count(*) FROM children") == 1


@pytest.mark.parametrize(
    ("statement", "query", "expected_rows"),
    [
        ("ALTER SCHEMA shop RENAME TO store", "SELECT state::text FROM store.renamed", [("new",)]),
        (
            "DROP SCHEMA shop CASCADE; CREATE SCHEMA shop",
            "SELECT tablename FROM pg_tables WHERE schemaname = 'shop'",
            [],
        ),
        (
            "ALTER TYPE order_state RENAME VALUE 'new' TO 'open'",
            "SELECT state::text FROM shop.renamed",
            [("open",)],
        ),
    ],
    ids=["rename_schema", "drop_schema", "rename_enum_label"],
)
def test_ddl_includes_a_concurrently_renamed_table(open_session, statement, query, expected_rows):
    """DDL on a schema or an enum waits for a transaction that renames one of its tables."""
    session = open_session()
    session.execute("CREATE SCHEMA shop")
    session.execute("CREATE TYPE order_state AS ENUM ('new')")
    session.execute("CREATE TABLE shop.orders (state order_state)")
    session.execute("INSERT INTO shop.orders VALUES ('new')")
    run_overlapping_ddl(open_session, "ALTER TABLE shop.orders RENAME TO renamed", statement)
    assert fetch_rows(session, query) == expected_rows


def test_create_table_as_follows_a_concurrent_enum_change(open_session):
    """ALTER TYPE ADD VALUE overlaps CREATE TABLE AS, and the new label is copied to that table."""
    session = open_session()
    session.execute("CREATE TYPE order_state AS ENUM ('new')")
    session.execute("CREATE TABLE orders (state order_state)")
    run_overlapping_ddl(
        open_session,
        "CREATE TABLE archive AS SELECT * FROM orders",
        "ALTER TYPE order_state ADD VALUE 'paid'",
    )
    session.execute("INSERT INTO orders VALUES ('paid')")
    session.execute("INSERT INTO archive SELECT * FROM orders")
    time.sleep(2)  # Exceeds the 1 s lifetime of cached catalog entries.
    assert fetch_rows(open_session(), "SELECT state FROM archive") == [("paid",)]


def test_temporary_tables_with_a_foreign_key_are_dropped(open_session):
    """A session ends with a foreign key between temporary tables, and a view of a permanent table.
    """
    session = open_session()
    session.execute("CREATE TABLE orders (id int)")
    with open_session() as owner:
        owner.execute("CREATE TEMPORARY TABLE parents (id int PRIMARY KEY)")
        owner.execute("CREATE TEMPORARY TABLE children (parent_id int REFERENCES parents)")
        owner.execute("CREATE TEMPORARY VIEW order_ids AS SELECT id FROM orders")
    count_query = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'"
    poll_until(lambda: fetch_value(session, count_query) == 0, timeout_seconds=10)
    session.execute("DROP TABLE orders")
    assert fetch_value(session, count_query) == 0


def test_identity_type_change_does_not_deadlock_with_a_writer(open_session):
    """ALTER TYPE of an identity column waits for a writer, which then inserts a second row."""
    writer = open_session()
    writer.execute("CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)")
    writer.execute("BEGIN")
    writer.execute("INSERT INTO orders DEFAULT VALUES")
    future = start_statement(open_session(), "ALTER TABLE orders ALTER COLUMN id TYPE bigint")
    try:
        writer.execute("INSERT INTO orders DEFAULT VALUES")
    finally:
        writer.execute("COMMIT")
        future.result()
    assert fetch_value(writer, "SELECT count(*) FROM orders") == 2


def test_nextval_waits_for_truncate_restart_identity(open_session):
    """nextval runs during an uncommitted TRUNCATE RESTART IDENTITY, and its value is inserted."""
    session = open_session()
    session.execute("CREATE TABLE orders (id serial PRIMARY KEY)")
    session.execute("INSERT INTO orders VALUES (DEFAULT), (DEFAULT)")
    session.execute("BEGIN")
    session.execute("TRUNCATE orders RESTART IDENTITY")
    future = start_statement(open_session(), "SELECT nextval('orders_id_seq')")
    session.execute("COMMIT")
    session.execute("INSERT INTO orders VALUES (%s)", future.result().fetchone())
    session.execute("INSERT INTO orders VALUES (DEFAULT), (DEFAULT), (DEFAULT)")
    assert fetch_value(session, "SELECT count(*) FROM orders") == 4


def test_alter_sequence_after_nextval_under_repeatable_read(open_session):
    """The only open transaction calls nextval and then alters the sequence."""
    session = open_session()
    session.execute("CREATE SEQUENCE order_ids")
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    session.execute("SELECT nextval('order_ids')")
    session.execute("ALTER SEQUENCE order_ids RESTART WITH 10")
    session.execute("COMMIT")
    assert fetch_value(session, "SELECT nextval('order_ids')") == 10


def test_foreign_key_accepts_a_column_named_ordinal(open_session):
    """Two valid rows are inserted, and the referenced table has a column named ordinal."""
    session = open_session()
    session.execute("CREATE TABLE lines (id int, ordinal int, PRIMARY KEY (id, ordinal))")
    session.execute(
        "CREATE TABLE notes (id int, line int, FOREIGN KEY (id, line) REFERENCES lines)")
    session.execute("INSERT INTO lines VALUES (1, 1), (1, 2)")
    assert session.execute("INSERT INTO notes VALUES (1, 1), (1, 2)").rowcount == 2


def test_on_conflict_sees_a_global_key_from_its_with_query(open_session):
    """A WITH query inserts a global unique key, which the main INSERT has as its arbiter."""
    session = open_session()
    session.execute("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE)")
    session.execute("SELECT create_distributed_table('users', 'id')")
    session.execute(
        "WITH inserted AS (INSERT INTO users VALUES (1, 'a') RETURNING email) "
        "INSERT INTO users SELECT 2, email FROM inserted ON CONFLICT (email) DO NOTHING"
    )
    assert fetch_rows(session, "SELECT * FROM users") == [(1, "a")]


def test_drop_type_cascades_to_a_temporary_table_of_another_session(open_session):
    """DROP TYPE CASCADE runs while another session has a temporary table with that enum."""
    session = open_session()
    owner = open_session()
    session.execute("CREATE TYPE order_state AS ENUM ('new')")
    owner.execute("CREATE TEMPORARY TABLE staging (id int, state order_state)")
    owner.execute("INSERT INTO staging VALUES (1, 'new')")
    session.execute("DROP TYPE order_state CASCADE")
    assert fetch_rows(owner, "SELECT * FROM staging") == [(1,)]


def test_drop_column_does_not_shift_the_join_aliases_of_a_view(cluster):
    session = cluster.open_session()
    session.run_query("""
        CREATE TABLE crates AS SELECT 1 AS id, 2 AS weight;
        CREATE TABLE pallets AS SELECT 3 AS id, 4 AS height;
        CREATE VIEW pallet_ids AS SELECT c FROM (crates CROSS JOIN pallets) loads (a, b, c)""")
    assert session.try_query("ALTER TABLE crates DROP weight").sqlstate == "2BP01"
    assert session.run_query("TABLE pallet_ids") == [(3,)]

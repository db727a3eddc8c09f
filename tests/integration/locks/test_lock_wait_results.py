"""What a statement or a login finds after its wait for a lock. The tests share one cluster."""

import psycopg
import pytest

from harness.concurrency import start_thread, wait_until
from harness.session import Session

RESULT_TIMEOUT_SECONDS = 60


class Database:
    """A new database, with a new role that has the same name."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.sessions = cluster, name, []
        self.monitor = self.open_session(dbname="tessera")
        self.monitor.run_query(f"CREATE DATABASE {name}")
        self.monitor.run_query(f"CREATE USER {name} PASSWORD 'secret'")

    def open_session(self, coordinator_index=0, **overrides):
        parameters = self.cluster.get_connection_parameters(coordinator_index)
        self.sessions.append(Session(**parameters | {"dbname": self.name} | overrides))
        return self.sessions[-1]

    def open_role_session(self):
        return self.open_session(1, user=self.name, password="secret")

    def fetch_waiters(self):
        """Their count would not do, because a background transaction can stop waiting."""
        return set(self.monitor.run_query("SELECT xact_id FROM tessera_lock_waits"))

    def start_waiter(self, function, *arguments):
        """Returns the future of `function` once it waits for a lock."""
        earlier_waiters = self.fetch_waiters()
        future = start_thread(function, *arguments)
        wait_until(lambda: future.done() or self.fetch_waiters() - earlier_waiters)
        assert not future.done(), future.result()
        return future


@pytest.fixture(name="database")
def create_database(shared_cluster):
    with shared_cluster.open_connection() as connection:
        [(database_count,)] = connection.execute("SELECT count(*) FROM pg_database")
    database = Database(shared_cluster, f"shop_{database_count}")
    yield database
    for session in database.sessions:
        session.connection.cancel()
        session.close_connection()


def test_lock_of_catalog_view_requires_superuser_owner(database):
    admin, role = database.open_session(), database.open_role_session()
    admin.run_query("CREATE VIEW shared AS SELECT relname FROM pg_class")
    admin.run_query("GRANT ALL ON shared TO PUBLIC")
    role.run_query("CREATE TEMPORARY VIEW own AS SELECT relname FROM pg_class")
    role.run_query("CREATE TEMPORARY VIEW homonym AS WITH pg_class AS (SELECT 1) TABLE pg_class")
    role.run_query("BEGIN; LOCK shared, homonym; LOCK own IN ACCESS SHARE MODE")
    assert role.try_query("LOCK own IN ROW SHARE MODE").sqlstate == "42501"


def copy_row(session):
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        with session.connection.cursor().copy("COPY ledger FROM STDIN") as copy:
            copy.write_row((2,))


@pytest.mark.parametrize(
    ("mode", "statement"),
    [
        ("SHARE", "INSERT INTO ledger VALUES (2)"),
        ("EXCLUSIVE", "DELETE FROM ledger WHERE id = 1"),
        ("SHARE", "LOCK ledger IN EXCLUSIVE MODE; SELECT"),
        ("SHARE", "COPY"),
        ("ACCESS EXCLUSIVE", "SELECT * FROM ledger"),
    ],
)
def test_waiter_obeys_revoke_of_lock_holder(database, mode, statement):
    owner, client = database.open_session(), database.open_role_session()
    owner.run_query("CREATE TABLE ledger AS SELECT 1 AS id")
    owner.run_query(f"GRANT ALL ON ledger TO {database.name}")
    client.run_query("SELECT * FROM ledger")
    owner.run_query(f"BEGIN; LOCK ledger IN {mode} MODE; REVOKE ALL ON ledger FROM {database.name}")
    if statement == "COPY":
        future = database.start_waiter(copy_row, client)
    else:
        future = database.start_waiter(client.try_query, statement)
    owner.run_query("COMMIT")
    result = future.result(RESULT_TIMEOUT_SECONDS)
    assert statement == "COPY" or result.sqlstate == "42501"
    assert owner.run_query("TABLE ledger") == [(1,)]


def test_waiter_obeys_grant_of_lock_holder(database):
    owner, client = database.open_session(), database.open_role_session()
    owner.run_query("CREATE TABLE ledger (id int)")
    owner.run_query(f"BEGIN; LOCK ledger IN SHARE MODE; GRANT INSERT ON ledger TO {database.name}")
    future = database.start_waiter(client.try_query, "INSERT INTO ledger VALUES (1)")
    owner.run_query("COMMIT")
    assert future.result(RESULT_TIMEOUT_SECONDS).sqlstate is None


@pytest.mark.parametrize(
    ("kind", "definition", "sqlstate"),
    [("TABLE", "(id int)", "42P01"), ("TYPE", "AS ENUM ('a')", "42704"), ("SCHEMA", "", "3F000")],
)
def test_drop_spares_object_created_after_authorization(database, kind, definition, sqlstate):
    owner = database.open_session()
    client, holder = database.open_role_session(), database.open_role_session()
    owner.run_query(f"""
        GRANT ALL ON SCHEMA public TO {database.name};
        GRANT ALL ON DATABASE {database.name} TO {database.name}""")
    holder.run_query(f"CREATE {kind} gate {definition}")
    holder.run_query(f"BEGIN; COMMENT ON {kind} gate IS 'locked'")
    future = database.start_waiter(client.try_query, f"DROP {kind} private, gate CASCADE")
    owner.run_query(f"CREATE {kind} private {definition}")
    holder.run_query("COMMIT")
    assert future.result(RESULT_TIMEOUT_SECONDS).sqlstate in (sqlstate, "42501")


def test_waiting_insert_uses_renamed_enum_label(database):
    migration, writer = database.open_session(0), database.open_session(1)
    migration.run_query("CREATE TYPE state AS ENUM ('new', 'paid')")
    migration.run_query("CREATE TABLE orders (state state)")
    statement = "INSERT INTO orders VALUES (%s) RETURNING state::text"
    writer.run_query(statement, ["paid"])
    migration.run_query("""
        BEGIN;
        ALTER TYPE state RENAME VALUE 'paid' TO 'settled';
        ALTER TYPE state RENAME VALUE 'new' TO 'paid'""")
    future = database.start_waiter(writer.run_query, statement, ["paid"])
    migration.run_query("COMMIT")
    assert future.result(RESULT_TIMEOUT_SECONDS) == [("paid",)]


def test_login_continues_after_failed_drop_database(database):
    administrator = database.open_session(dbname="tessera")
    database.open_session().run_query("CREATE TABLE orders AS SELECT 1")
    drop = start_thread(administrator.try_query, f"DROP DATABASE {database.name}")

    def read_orders():
        session = database.open_session(1)
        assert session.run_query("TABLE orders") == [(1,)]
        return drop.done()

    wait_until(read_orders)
    assert drop.result().sqlstate == "55006"


def test_drop_sequence_waits_for_setval(database):
    writer, migration = database.open_session(0), database.open_session(1)
    writer.run_query("CREATE SEQUENCE numbers")
    writer.run_query("BEGIN; SELECT setval('numbers', 7)")
    future = database.start_waiter(migration.run_query, "DROP SEQUENCE numbers")
    assert writer.fetch_value("SELECT nextval('numbers')") == 8
    writer.run_query("COMMIT")
    future.result(RESULT_TIMEOUT_SECONDS)


@pytest.mark.parametrize("blocker", ["LOCK orders IN SHARE MODE", "CREATE INDEX ON orders (id)"])
@pytest.mark.parametrize(
    "statement", ["INSERT INTO orders VALUES (1)", "LOCK orders IN EXCLUSIVE MODE"]
)
def test_holder_alters_table_while_older_transaction_waits(database, blocker, statement):
    migration, writer = database.open_session(0), database.open_session(1)
    migration.run_query("CREATE TABLE orders (id int)")
    migration.run_query("SELECT create_distributed_table('orders', 'id')")
    writer.run_query("BEGIN; SELECT txid_current()")
    migration.run_query(f"BEGIN; {blocker}")
    future = database.start_waiter(writer.try_query, f"{statement}; COMMIT")
    migration.run_query("ALTER TABLE orders ADD note text; COMMIT")
    assert future.result(RESULT_TIMEOUT_SECONDS).sqlstate is None


def test_deadlock_of_key_check_and_truncate_ends_promptly(database):
    writer, migration = database.open_session(0), database.open_session(1)
    writer.run_query("""
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE lines (id int REFERENCES orders);
        SELECT create_distributed_table('lines', 'id');
        INSERT INTO orders SELECT generate_series(1, 8)""")
    writer.run_query("BEGIN; LOCK lines IN EXCLUSIVE MODE")
    future = database.start_waiter(migration.try_query, "TRUNCATE orders CASCADE")
    writer.run_query("SET statement_timeout = '5s'")
    result = writer.try_query("INSERT INTO lines SELECT generate_series(1, 8)")
    writer.run_query("ROLLBACK")
    assert {result.sqlstate, future.result(RESULT_TIMEOUT_SECONDS).sqlstate} == {"40P01", None}


@pytest.mark.parametrize("statement", ["PREPARE first AS SELECT 1", "EXPLAIN SELECT 1"])
def test_planning_fixes_repeatable_read_snapshot(database, statement):
    reader, writer = database.open_session(0), database.open_session(1)
    writer.run_query("CREATE TABLE orders (id int)")
    reader.run_query(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {statement}")
    writer.run_query("INSERT INTO orders VALUES (1)")
    assert reader.run_query("TABLE orders") == []


def test_share_locks_beside_concurrent_index_builds_give_no_deadlock(database):
    migration, locker = database.open_session(0), database.open_session(1)
    migration.run_query("CREATE TABLE orders (id int)")
    migration.run_query("SELECT create_distributed_table('orders', 'id')")

    def build_indexes():
        for _ in range(60):
            migration.run_query("CREATE INDEX CONCURRENTLY ON orders (id)")

    future = start_thread(build_indexes)
    while not future.done():
        locker.run_query("BEGIN; LOCK orders IN SHARE MODE; COMMIT")
    future.result()


def test_create_table_as_runs_again_after_index_build(database):
    migration, report = database.open_session(0), database.open_session(1)
    migration.run_query("CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
    migration.run_query("SELECT create_distributed_table('orders', 'id')")
    # The schema's lock delays the statement between its plan and its first read.
    migration.run_query("BEGIN; COMMENT ON SCHEMA public IS ''; CREATE INDEX ON orders (id)")
    future = database.start_waiter(report.try_query, "CREATE TABLE copies AS TABLE orders")
    migration.run_query("COMMIT")
    assert future.result(RESULT_TIMEOUT_SECONDS).sqlstate is None
    assert report.fetch_value("SELECT count(*) FROM copies") == 100


@pytest.mark.parametrize(
    "first_statement",
    ["CREATE INDEX ON orders (id)", "ALTER TABLE lines ADD FOREIGN KEY (id) REFERENCES orders"],
)
@pytest.mark.parametrize(
    "second_statement", ["CREATE TABLE notes (id int REFERENCES orders)", "REINDEX TABLE orders"]
)
def test_two_ddl_statements_queue_behind_writer(database, first_statement, second_statement):
    writer = database.open_session()
    writer.run_query("CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE)")
    writer.run_query("CREATE TABLE lines (id int)")
    writer.run_query("BEGIN; INSERT INTO orders VALUES (1)")
    futures = [
        database.start_waiter(database.open_session(index).try_query, statement)
        for index, statement in enumerate([first_statement, second_statement])
    ]
    writer.run_query("COMMIT")
    assert [future.result(RESULT_TIMEOUT_SECONDS).sqlstate for future in futures] == [None, None]

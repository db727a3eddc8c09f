"""LOCK TABLE excludes readers, and DDL blocks no more than in PostgreSQL."""

import time
from concurrent.futures import FIRST_COMPLETED, wait
from contextlib import suppress

import psycopg
import pytest

from harness.concurrency import poll_until, start_thread

CREATE_ACCOUNTS = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    SELECT create_distributed_table('accounts', 'id');
    INSERT INTO accounts VALUES (1, 100)"""
LOCKED_DEPOSIT = "BEGIN; LOCK accounts; UPDATE accounts SET balance = balance + 10; COMMIT"

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def open_session_with_retries(cluster, coordinator_index):
    while True:
        with suppress(psycopg.OperationalError):
            return cluster.open_session(coordinator_index)
        time.sleep(0.01)


def test_lock_table_waits_for_reader_on_another_coordinator(server):
    reader, locker = server.open_session(0), server.open_session(1)
    reader.run_query(CREATE_ACCOUNTS)
    balance = reader.fetch_value("BEGIN; SELECT balance FROM accounts")
    deposit = locker.start_query(LOCKED_DEPOSIT)
    reader.run_query(f"UPDATE accounts SET balance = {balance - 30}; COMMIT")
    assert deposit.result().sqlstate is None
    assert reader.fetch_value("SELECT balance FROM accounts") == 80


def test_concurrent_lockers_and_reader_lose_no_update(server):
    def run_increments(session, lock_statement):
        for _ in range(60):
            balance = session.fetch_value(f"BEGIN; {lock_statement}; SELECT balance FROM accounts")
            session.run_query(f"UPDATE accounts SET balance = {balance + 1} WHERE id = 1; COMMIT")

    session = server.open_session()
    session.run_query(CREATE_ACCOUNTS)
    futures = [
        start_thread(run_increments, server.open_session(index % 2), lock_statement)
        for index, lock_statement in enumerate(["LOCK accounts", "LOCK accounts", "SELECT 1"])
    ]
    for future in futures:
        future.result()
    assert session.fetch_value("SELECT balance FROM accounts") == 280


def test_lock_table_fails_while_coordinator_is_paused(cluster):
    locker, reader = cluster.open_session(0), cluster.open_session(1)
    locker.run_query(CREATE_ACCOUNTS)
    reader.run_query("BEGIN; SELECT balance FROM accounts")
    with cluster.pause_node("coordinator-2"):
        assert locker.try_query(LOCKED_DEPOSIT).sqlstate == "40001"
    cluster.kill_nodes("coordinator-2")
    assert locker.fetch_value(f"ROLLBACK; {LOCKED_DEPOSIT}; SELECT balance FROM accounts") == 110


def test_ddl_revokes_lock_of_paused_coordinator(cluster):
    migration, reader = cluster.open_session(0), cluster.open_session(1)
    migration.run_query(CREATE_ACCOUNTS)
    balance = reader.fetch_value("BEGIN; SELECT balance FROM accounts")
    with cluster.pause_node("coordinator-2"):
        migration.run_query("ALTER TABLE accounts ALTER balance TYPE bigint USING balance + 10")
    assert reader.try_query(f"UPDATE accounts SET balance = {balance - 30}").sqlstate == "40001"
    assert reader.fetch_value("ROLLBACK; SELECT balance FROM accounts") == 110


def test_reader_cannot_commit_after_losing_transferred_lock(cluster):
    """The reader's coordinator is paused after it has acknowledged the announcement."""
    locker, reader = cluster.open_session(0), cluster.open_session(1)
    locker.run_query(CREATE_ACCOUNTS)
    balance = reader.fetch_value("BEGIN; SELECT balance FROM accounts")
    deposit = locker.start_query(LOCKED_DEPOSIT)
    with cluster.pause_node("coordinator-2"):
        assert deposit.result().sqlstate is None
    result = reader.try_query(f"UPDATE accounts SET balance = {balance - 30}; COMMIT")
    assert result.sqlstate == "40001"
    assert locker.fetch_value("SELECT balance FROM accounts") == 110


def test_lock_table_blocks_reader_on_restarted_coordinator(cluster):
    """The pause delays the announcement until the reader has started its query."""
    locker = cluster.open_session(0)
    locker.run_query(CREATE_ACCOUNTS)
    locker.run_query("BEGIN; LOCK accounts; UPDATE accounts SET balance = balance + 10")
    cluster.kill_nodes("coordinator-2")
    with cluster.pause_node("coordinator-1"):
        restart = start_thread(cluster.start_nodes)
        reader = open_session_with_retries(cluster, 1)
        read = reader.start_query("BEGIN; SELECT balance FROM accounts", delay_seconds=0.1)
    is_committed = locker.try_query("COMMIT").sqlstate is None
    restart.result()
    assert read.result().rows == [(110 if is_committed else 100,)]


def test_readers_resume_after_coordinator_of_locker_fails(cluster):
    reader, locker = cluster.open_session(0), cluster.open_session(1)
    reader.run_query(CREATE_ACCOUNTS)
    locker.run_query("BEGIN; LOCK accounts; UPDATE accounts SET balance = 0")
    assert reader.try_query("SET lock_timeout = 100; TABLE accounts").sqlstate == "55P03"
    cluster.kill_nodes("coordinator-2")
    assert poll_until(lambda: reader.try_query("TABLE accounts").rows == [(1, 100)], 30)


@pytest.mark.parametrize("is_deadlock", [False, True])
def test_concurrent_index_build_waits_for_writers_as_for_a_lock(server, is_deadlock):
    migration, writer = server.open_sessions(2)
    migration.run_query(CREATE_ACCOUNTS)
    migration.run_query("SELECT pg_advisory_lock(77)" if is_deadlock else "SET lock_timeout = 300")
    writer.run_query("BEGIN; INSERT INTO accounts VALUES (2, 1)")
    futures = [migration.start_query("CREATE INDEX CONCURRENTLY by_balance ON accounts (balance)")]
    if is_deadlock:
        futures.append(writer.start_query("SELECT pg_advisory_xact_lock(77)"))
    assert wait(futures, timeout=60, return_when=FIRST_COMPLETED).done
    sqlstates = {future.result().sqlstate for future in futures}
    assert sqlstates == ({None, "40P01"} if is_deadlock else {"55P03"})
    writer.run_query("ROLLBACK")
    migration.run_query("DROP INDEX CONCURRENTLY by_balance")


def test_rewrite_waits_for_concurrent_index_build(cluster):
    writer, builder, migration = cluster.open_sessions(3)
    writer.run_query(CREATE_ACCOUNTS)
    writer.run_query("BEGIN; INSERT INTO accounts VALUES (2, 1)")
    build = builder.start_query("CREATE INDEX CONCURRENTLY by_balance ON accounts (balance)")
    rewrite = migration.start_query("ALTER TABLE accounts ALTER balance TYPE numeric")
    writer.run_query("COMMIT")
    assert (build.result().sqlstate, rewrite.result().sqlstate) == (None, None)
    assert writer.fetch_value("SELECT bool_and(indisvalid) FROM pg_index")


def test_share_update_exclusive_ddl_does_not_block_writers(server):
    migration, writer = server.open_session(0), server.open_session(1)
    migration.run_query(f"""{CREATE_ACCOUNTS};
        CREATE TABLE payments (id int PRIMARY KEY, account_id int, cents int);
        ALTER TABLE payments
            ADD CONSTRAINT has_account FOREIGN KEY (account_id) REFERENCES accounts NOT VALID,
            ADD CONSTRAINT is_positive CHECK (cents > 0) NOT VALID;
        CREATE VIEW all_payments AS TABLE payments""")
    writer.run_query("SET lock_timeout = '5s'; PREPARE pay AS INSERT INTO payments VALUES ($1, 1)")
    for row_id, ddl in enumerate([
        "ALTER TABLE payments VALIDATE CONSTRAINT has_account",
        "ALTER TABLE payments VALIDATE CONSTRAINT is_positive",
        "ALTER TABLE payments SET (fillfactor = 70)",
        "DROP VIEW all_payments",
        "ALTER INDEX payments_pkey RENAME TO renamed",
    ], start=2):
        migration.run_query(f"BEGIN; {ddl}")
        writer.run_query(f"INSERT INTO accounts VALUES ({row_id}); EXECUTE pay ({row_id})")
        migration.run_query("COMMIT")
    assert writer.fetch_value("SELECT bool_and(convalidated) FROM pg_constraint")
    assert '"renamed"' in writer.try_query("EXECUTE pay (2)").error_message


def test_deferrable_key_waits_for_deletion_of_duplicate(server):
    deleter, inserter = server.open_sessions(2)
    for column in ("id", "code"):
        deleter.run_query(f"""
            CREATE TABLE seats (id int, code int UNIQUE DEFERRABLE);
            SELECT create_distributed_table('seats', '{column}');
            INSERT INTO seats VALUES (1, 7)""")
        for command, expected_sqlstate in (("ROLLBACK", "23505"), ("COMMIT", None)):
            deleter.run_query("BEGIN; DELETE FROM seats")
            insertion = inserter.start_query("INSERT INTO seats VALUES (2, 7)")
            deleter.run_query(command)
            assert insertion.result().sqlstate == expected_sqlstate
        deleter.run_query("DROP TABLE seats")


def test_cascade_leaves_no_orphan_of_relocated_row(server):
    updater, deleter = server.open_sessions(2)
    updater.run_query(f"""{CREATE_ACCOUNTS};
        CREATE TABLE payments (tenant_id int, account_id int);
        SELECT create_distributed_table('payments', 'tenant_id');
        INSERT INTO payments SELECT generate_series(1, 4), 1;
        ALTER TABLE payments
            ADD FOREIGN KEY (account_id) REFERENCES accounts ON DELETE CASCADE NOT VALID""")
    updater.run_query("BEGIN; UPDATE payments SET tenant_id = tenant_id + 10")
    deletion = deleter.start_query("DELETE FROM accounts")
    updater.run_query("COMMIT")
    outcome = deletion.result().sqlstate, updater.fetch_value("SELECT count(*) FROM payments")
    assert outcome in [(None, 0), ("40001", 4)]


def test_concurrent_ddl_on_one_table_has_no_deadlock(server):
    def repeat_statement(session, sql):
        return {session.try_query(sql).sqlstate for _ in range(25)}

    server.open_session().run_query(f"{CREATE_ACCOUNTS}; CREATE VIEW balances AS TABLE accounts")
    statements = [
        "ALTER TABLE accounts ALTER balance SET DEFAULT 1",
        "TRUNCATE accounts",
        "CREATE INDEX ON accounts (balance)",
        "COMMENT ON TABLE accounts IS 'balances'",
        "CREATE OR REPLACE VIEW balances AS TABLE accounts",
        "SELECT count(*) FROM balances",
    ]
    futures = [
        start_thread(repeat_statement, server.open_session(index % 2), sql)
        for index, sql in enumerate(statements)
    ]
    assert [future.result() for future in futures] == [{None}] * len(statements)


@pytest.mark.parametrize("change", [
    "ALTER TABLE accounts DROP COLUMN note",
    "ALTER TABLE accounts ALTER note TYPE varchar",
    "ALTER TABLE accounts DROP CONSTRAINT accounts_pkey",
    "ALTER TABLE accounts RENAME note TO remark",
    "DROP INDEX accounts_note",
])
@pytest.mark.parametrize("view_change", [
    "CREATE OR REPLACE VIEW balances AS SELECT balance FROM accounts",
    "DROP VIEW balances",
])
def test_view_change_between_two_changes_of_its_table(server, change, view_change):
    migration = server.open_session(0)
    migration.run_query(f"""{CREATE_ACCOUNTS};
        ALTER TABLE accounts ADD note text;
        CREATE INDEX accounts_note ON accounts (note);
        CREATE VIEW balances AS SELECT balance FROM accounts""")
    migration.run_query("BEGIN; LOCK accounts")
    replacement = server.open_session(1).start_query(view_change)
    assert migration.try_query(f"{change}; COMMIT").sqlstate is None
    assert replacement.result().sqlstate is None


@pytest.mark.parametrize("view_change", [
    "DROP VIEW balances",
    "ALTER VIEW balances RENAME TO amounts",
])
def test_view_change_beside_a_rename_of_its_table(server, view_change):
    migration = server.open_session(0)
    migration.run_query(f"{CREATE_ACCOUNTS}; CREATE VIEW balances AS TABLE accounts")
    migration.run_query("BEGIN; LOCK accounts")
    change = server.open_session(1).start_query(view_change)
    assert migration.try_query("ALTER TABLE accounts RENAME TO ledgers; COMMIT").sqlstate is None
    assert change.result().sqlstate is None
    expected_sqlstate = None if view_change.startswith("DROP") else "2BP01"
    assert migration.try_query("DROP TABLE ledgers").sqlstate == expected_sqlstate


def test_two_migrations_drop_one_view_and_alter_its_table(server):
    first, second = server.open_session(0), server.open_session(1)
    first.run_query(f"{CREATE_ACCOUNTS}; CREATE VIEW balances AS TABLE accounts")
    first.run_query("BEGIN; DROP VIEW balances")
    migration = second.start_query("DROP VIEW IF EXISTS balances; ALTER TABLE accounts ADD b int")
    assert first.try_query("ALTER TABLE accounts ADD a int; COMMIT").sqlstate is None
    assert migration.result().sqlstate is None


def test_queued_migrations_recreate_one_view(server):
    blocker = server.open_session(0)
    blocker.run_query(f"{CREATE_ACCOUNTS}; CREATE VIEW balances AS TABLE accounts")
    blocker.run_query("BEGIN; LOCK accounts")
    migrations = [server.open_session(index % 2).start_query("""DROP VIEW balances;
        ALTER TABLE accounts ALTER id SET DEFAULT 1;
        CREATE VIEW balances AS TABLE accounts""") for index in range(4)]
    blocker.run_query("COMMIT")
    assert [migration.result().sqlstate for migration in migrations] == [None] * len(migrations)


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK", "ROLLBACK TO before_cursor"])
@pytest.mark.parametrize("locking", ["", "FOR UPDATE"])
def test_cursor_keeps_advisory_locks_in_a_rollback_to_a_later_savepoint(server, locking, ending):
    holder, observer = server.open_session(0), server.open_session(1)
    count_free_locks = """SELECT count(*) FROM generate_series(4991, 5000) id
        WHERE pg_try_advisory_xact_lock(id)"""
    holder.run_query("CREATE TABLE jobs (id int PRIMARY KEY);"
                     "INSERT INTO jobs SELECT generate_series(1, 5000)")
    holder.run_query(f"""BEGIN; SAVEPOINT before_cursor;
        DECLARE c CURSOR FOR
            SELECT CASE WHEN id > 4990 THEN pg_try_advisory_xact_lock(id) END FROM jobs {locking};
        SAVEPOINT after_cursor; FETCH ALL c; ROLLBACK TO after_cursor""")
    assert observer.fetch_value(count_free_locks) == 0
    holder.run_query(ending)
    assert observer.fetch_value(count_free_locks) == 10


def test_write_with_subquery_loses_no_update_of_concurrent_locker(server):
    def run_increments(session, sql):
        for _ in range(40):
            session.run_query(sql)

    session = server.open_session()
    session.run_query(CREATE_ACCOUNTS)
    increment = "UPDATE accounts SET balance = (SELECT max(balance) + 1 FROM accounts) WHERE id = 1"
    locked_increment = f"BEGIN; LOCK accounts IN SHARE ROW EXCLUSIVE MODE; {increment}; COMMIT"
    futures = [
        start_thread(run_increments, server.open_session(index), sql)
        for index, sql in enumerate([increment, locked_increment])
    ]
    for future in futures:
        future.result()
    assert session.fetch_value("SELECT balance FROM accounts") == 180

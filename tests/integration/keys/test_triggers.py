"""Each trigger's effects appear exactly once, beside other sessions, fast paths and faults."""

import random
import threading

import psycopg
import pytest

from harness.concurrency import start_thread, wait_until
from harness.placements import locate_keys
from harness.programs import run_program
from harness.promises import check_equal
from harness.session import retry_query
from harness.statements import fetch_value, get_sqlstate

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, revision int DEFAULT 0);
    CREATE TABLE audit (id uuid DEFAULT gen_random_uuid(), account_id int, delta int);
    SELECT create_distributed_table('accounts', 'id');
    SELECT create_distributed_table('audit', 'id');
    CREATE FUNCTION revise_row() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.revision := OLD.revision + 1; RETURN NEW; END';
    CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
        INSERT INTO audit (account_id, delta) VALUES (NEW.id, NEW.balance - OLD.balance);
        RETURN NEW; END';
    INSERT INTO accounts SELECT generate_series(1, 40);"""
TRIGGERS = """
    CREATE TRIGGER revise BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION revise_row();
    CREATE {} TRIGGER audit {} UPDATE ON accounts {} FOR EACH ROW EXECUTE FUNCTION audit_row();"""
TIMINGS = {
    "before": TRIGGERS.format("", "BEFORE", ""),
    "after": TRIGGERS.format("", "AFTER", ""),
    "deferred": TRIGGERS.format("CONSTRAINT", "AFTER", "INITIALLY DEFERRED"),
}
MISMATCH_QUERY = """
    SELECT count(*) FROM accounts a, LATERAL (SELECT count(*), coalesce(sum(delta), 0) AS total
        FROM audit WHERE account_id = a.id) s WHERE (revision, balance) <> (count, total)"""


@pytest.mark.parametrize("timing", TIMINGS)
@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE accounts SET balance = balance + 1",
        "UPDATE accounts a SET balance = balance + 1 WHERE (SELECT a.balance + random() >= 0)",
        "INSERT INTO accounts SELECT generate_series(1, 40)"
        " ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1",
    ],
    ids=["recheck", "restart", "upsert"],
)
def test_triggers_fire_once_after_lock_wait(database, timing, statement):
    database.run_script(SCHEMA + TIMINGS[timing])
    holder, waiter, monitor = (database.open_connection() for _ in range(3))
    holder.execute("BEGIN; UPDATE accounts SET balance = 10 WHERE id = 20")
    result = start_thread(waiter.execute, statement)
    wait_until(lambda: fetch_value(monitor, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
    holder.execute("COMMIT")
    check_equal(result.result().rowcount, 40)
    totals = monitor.execute("SELECT sum(balance), sum(revision) FROM accounts").fetchone()
    check_equal((totals, fetch_value(monitor, MISMATCH_QUERY)), ((50, 41), 0))


def test_after_trigger_precedes_cascades_of_later_rows(database):
    output = database.run_script("""
        CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE children (id int REFERENCES parents ON DELETE CASCADE);
        INSERT INTO parents VALUES (1), (2); INSERT INTO children TABLE parents;
        CREATE TABLE counts (child_count bigint);
        CREATE FUNCTION count_children() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO counts SELECT count(*) FROM children; RETURN NULL; END';
        CREATE TRIGGER t AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION count_children();
        DELETE FROM parents; SELECT max(child_count) FROM counts""")
    check_equal(output, "1")


@pytest.mark.parametrize("action", ["NO ACTION", "RESTRICT"])
def test_key_checks_of_later_rows_precede_after_trigger(database, action):
    connection = database.open_connection()
    connection.execute(f"""
        CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE children (id int REFERENCES parents ON DELETE {action});
        INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (2);
        CREATE FUNCTION delete_children() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN DELETE FROM children; RETURN NULL; END';
        CREATE TRIGGER t AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION delete_children()""")
    check_equal(get_sqlstate(connection, "DELETE FROM parents"), "00000")


def test_row_ordered_cascade_moves_no_row_twice(database):
    database.run_script(SCHEMA + TIMINGS["after"] + """
        DROP TRIGGER revise ON accounts;
        CREATE TABLE cards (id int, account_id int REFERENCES accounts ON UPDATE CASCADE);
        INSERT INTO cards SELECT id, id FROM accounts""")
    connection = database.open_connection()
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="later row's old key"):
        connection.execute("UPDATE accounts SET id = id - 1")
    connection.execute("UPDATE accounts SET id = id + 100")
    query = "SELECT count(*) FROM cards WHERE account_id = id + 100"
    check_equal(fetch_value(connection, query), 40)


def test_statement_restarts_after_point_write_of_trigger(database):
    database.run_script(SCHEMA + """
        CREATE FUNCTION count_call() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN UPDATE accounts SET revision = revision + 1 WHERE id = 1; RETURN NULL; END';
        CREATE TRIGGER t BEFORE UPDATE OF balance ON accounts EXECUTE FUNCTION count_call()""")
    holder, waiter, monitor = (database.open_connection() for _ in range(3))
    holder.execute("BEGIN; UPDATE accounts SET revision = 10 WHERE id = 20")
    result = start_thread(
        waiter.execute,
        "UPDATE accounts a SET balance = 1 WHERE id > 1 AND (SELECT a.revision + random() >= 0)")
    wait_until(lambda: fetch_value(monitor, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
    holder.execute("COMMIT")
    check_equal(result.exception(), None)
    check_equal(fetch_value(monitor, "SELECT revision FROM accounts WHERE id = 1"), 1)


def test_cached_statements_follow_trigger_ddl(database):
    database.run_script(SCHEMA)
    writer, owner = database.open_connection(), database.open_connection(1)

    def update_row():
        statement = "UPDATE accounts SET balance = balance + 1 WHERE id = %s RETURNING revision"
        return writer.execute(statement, [1], prepare=True).fetchone()[0]

    assert [update_row() for _ in range(10)] == [0] * 10
    owner.execute(TIMINGS["after"])
    check_equal([update_row() for _ in range(10)], list(range(1, 11)))
    owner.execute("DROP TRIGGER audit ON accounts")
    check_equal(update_row(), 11)
    owner.execute("""CREATE OR REPLACE FUNCTION revise_row() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.revision := -OLD.revision; RETURN NEW; END'""")
    check_equal(update_row(), -11)
    writer.execute("SET session_replication_role = replica")
    check_equal(update_row(), -11)
    writer.execute("RESET session_replication_role")
    check_equal(update_row(), 11)
    owner.execute("ALTER TABLE accounts DISABLE TRIGGER revise")
    check_equal((update_row(), fetch_value(owner, "SELECT count(*) FROM audit")), (11, 10))


def test_fast_paths_fire_triggers(database):
    """The paths are point statements, pipelines, hot rows, and loads of an empty table."""
    database.run_script(SCHEMA + """
        CREATE FUNCTION audit_rows() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO audit (delta) SELECT count(*) FROM t; RETURN NULL; END';
        CREATE TRIGGER i AFTER INSERT ON accounts REFERENCING NEW TABLE t
            EXECUTE FUNCTION audit_rows();
        CREATE TRIGGER d AFTER DELETE ON accounts REFERENCING OLD TABLE t
            EXECUTE FUNCTION audit_rows();
        CREATE TRIGGER u AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION audit_row();""")
    connection = database.open_connection()

    def take_row_count():
        query = "WITH d AS (DELETE FROM audit RETURNING delta) SELECT sum(delta) FROM d"
        return fetch_value(connection, query)

    keys = [[key] for key in range(100, 120)]
    for option in ("SET (speculative_increments)", "ALTER balance SET (escrow = true)"):
        connection.execute(f"ALTER TABLE accounts {option}")
        for statement in (
            "INSERT INTO accounts VALUES (%s)",
            "UPDATE accounts SET balance = balance + 1 WHERE id = %s",
            "DELETE FROM accounts WHERE id = %s",
        ):
            for key in keys[:10]:
                connection.execute(statement, key, prepare=True)
            connection.cursor().executemany(statement, keys[10:])
            check_equal(take_row_count(), len(keys))
    row_count = 150000
    with connection.transaction():
        connection.execute("TRUNCATE accounts")
        with connection.cursor().copy("COPY accounts (id) FROM STDIN") as copy:
            copy.write("".join(f"{key}\n" for key in range(row_count)))
    check_equal(take_row_count(), row_count)
    connection.execute(
        f"TRUNCATE accounts; INSERT INTO accounts SELECT generate_series(1, {row_count})")
    connection.execute("ALTER TABLE accounts ALTER revision TYPE text")
    check_equal(take_row_count(), row_count)


def test_dump_and_backup_keep_triggers(start_cluster, tmp_path):
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
    source.run_script(SCHEMA + TIMINGS["deferred"] + """
        CREATE TRIGGER inserted BEFORE INSERT ON accounts FOR EACH ROW WHEN (new.id::text <> 'x')
            EXECUTE FUNCTION audit_row('a''b');
        ALTER TABLE accounts ENABLE ALWAYS TRIGGER inserted;
        COMMENT ON TRIGGER inserted ON accounts IS 'note';
        CREATE VIEW balances AS SELECT DISTINCT id, balance FROM accounts;
        CREATE TRIGGER t INSTEAD OF UPDATE ON balances FOR EACH ROW EXECUTE FUNCTION audit_row();
        UPDATE accounts SET balance = id""")
    query = f"""UPDATE accounts SET balance = 1; {MISMATCH_QUERY};
        SELECT pg_get_triggerdef(oid), tgenabled, obj_description(oid) FROM pg_trigger ORDER BY 1"""
    expected = source.run_script(query)
    assert expected.startswith("0\n") and "|A|note" in expected
    source.run_tool("backup", tmp_path / "backup")
    target.run_tool("restore", tmp_path / "backup")
    check_equal(target.run_script(query), expected)
    database = target.create_database()
    database.run_script(run_program("pg_dump", environment=source.get_tool_environment()).stdout)
    check_equal(database.run_script(query), expected)


@pytest.mark.parametrize("timing", TIMINGS)
def test_triggers_fire_once_during_faults(cluster, timing):
    cluster.run_script(SCHEMA + TIMINGS[timing])
    session = cluster.open_session(1)
    is_finished = threading.Event()
    confirmed, unknown = [], []

    def run_client(seed):
        generator = random.Random(seed)
        connection = cluster.open_connection(seed % 2)
        while not is_finished.is_set() and not connection.closed:
            keys = generator.sample(range(1, 41), 2)
            try:
                connection.execute(
                    "UPDATE accounts SET balance = balance + 1 WHERE id IN (%s, %s)", keys)
                confirmed.append(keys)
            except psycopg.Error as error:
                if not (error.sqlstate or "").startswith("40"):
                    unknown.append(keys)

    def wait_for_commits():
        expected_count = len(confirmed) + 100
        wait_until(lambda: len(confirmed) >= expected_count)

    clients = [start_thread(run_client, seed) for seed in range(6)]
    try:
        wait_for_commits()
        [source] = locate_keys(session, "accounts", [1])
        follower = source.get_followers()[0]
        session.run_query(f"SELECT tessera_move_shard({source.shard_id}, '{follower}')")
        for name in (follower, "coordinator-1"):
            wait_for_commits()
            cluster.kill_nodes(name)
        wait_for_commits()
    finally:
        is_finished.set()
    for client in clients:
        client.result()
    assert retry_query(session, "SELECT FROM accounts FOR UPDATE", 60).sqlstate is None
    check_equal(session.fetch_value(MISMATCH_QUERY), 0)
    commit_count = session.fetch_value("SELECT sum(revision) FROM accounts") / 2
    check_equal(len(confirmed) <= commit_count <= len(confirmed) + len(unknown), True)

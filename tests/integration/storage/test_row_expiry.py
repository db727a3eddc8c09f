"""Expired rows are deleted in the background, and no others."""

import pytest

from harness.concurrency import wait_until
from harness.preload import build_clock_environment
from harness.promises import check_equal
from harness.statements import fetch_value, get_sqlstate

TIMEOUT_SECONDS = 120
OPTIONS = "expiry_column = 'created', expiry_age = '1 hour'"


def wait_for_row_count(connection, table, row_count):
    wait_until(lambda: fetch_value(connection, f"SELECT count(*) FROM {table}") == row_count,
               TIMEOUT_SECONDS)


def test_expiry_is_an_ordinary_delete(database):
    """It runs cascades and triggers as the owner, and skips locked and referenced rows."""
    with database.open_connection() as connection, database.open_connection() as holder:
        connection.execute("""
            CREATE ROLE cart_owner CONNECTION LIMIT 0; GRANT CREATE ON SCHEMA public TO cart_owner;
            ALTER ROLE cart_owner SET session_replication_role = replica;
            SET ROLE cart_owner;
            CREATE TABLE carts (buyer text, id int, added timestamptz, PRIMARY KEY (buyer, id));
            CREATE TABLE lines (buyer text, id int,
                FOREIGN KEY (buyer, id) REFERENCES carts ON DELETE CASCADE);
            CREATE TABLE orders (buyer text, id int, FOREIGN KEY (buyer, id) REFERENCES carts);
            CREATE TABLE audit (id int, role_name text);
            SELECT create_distributed_table('carts', 'buyer');
            CREATE INDEX ON carts (added);
            CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN INSERT INTO audit VALUES (OLD.id, session_user); RETURN NULL; END';
            CREATE TRIGGER audit AFTER DELETE ON carts FOR EACH ROW EXECUTE FUNCTION audit_row();
            INSERT INTO carts SELECT 'o''b\\' || id % 7, id, CASE WHEN id <= 600
                THEN now() - interval '61 min' WHEN id > 601 THEN now() - interval '50 min' END
                FROM generate_series(1, 610) id;
            INSERT INTO lines SELECT buyer, id FROM carts;
            INSERT INTO orders SELECT buyer, id FROM carts WHERE id = 1;
            ALTER TABLE carts RENAME added TO created""")
        holder.execute("BEGIN; UPDATE carts SET created = now() WHERE id = 2")
        connection.execute(f"ALTER TABLE carts SET ({OPTIONS})")
        wait_for_row_count(connection, "carts", 12)
        holder.execute("COMMIT")
        for table in ("carts", "lines"):
            check_equal(fetch_value(connection, f"SELECT array_agg(id ORDER BY id) FROM {table}"),
                        [1, 2, *range(601, 611)])
        check_equal(connection.execute(
            "SELECT role_name, count(*), count(DISTINCT id) FROM audit GROUP BY 1").fetchall(),
            [("cart_owner", 598, 598)])


def test_expiry_needs_no_right_to_update(database):
    """The owner's privilege and policies for DELETE decide, also for a table without a key."""
    with database.open_connection() as connection:
        connection.execute("CREATE ROLE log_owner")
        for table, key in (("revoked", "PRIMARY KEY"), ("restricted", "")):
            connection.execute(f"""
                CREATE TABLE {table} (id int {key}, created timestamptz);
                ALTER TABLE {table} OWNER TO log_owner;
                INSERT INTO {table} VALUES (1, '2000-01-01'), (2, '2000-01-01'), (3, now())""")
        connection.execute(f"""
            REVOKE UPDATE ON revoked FROM log_owner;
            ALTER TABLE restricted ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
            CREATE POLICY reads ON restricted FOR SELECT USING (true);
            CREATE POLICY deletions ON restricted FOR DELETE USING (id <> 2);
            ALTER TABLE revoked SET ({OPTIONS}); ALTER TABLE restricted SET ({OPTIONS})""")
        wait_for_row_count(connection, "revoked", 1)
        wait_for_row_count(connection, "restricted WHERE id = 1", 0)
        check_equal(fetch_value(connection, "SELECT sum(id) FROM restricted"), 5)


def test_one_wrong_clock_deletes_no_row(start_cluster, tmp_path):
    """The only coordinator's wall clock is a day ahead."""
    environment = build_clock_environment(tmp_path, "coordinator-1", 86_400_000)
    cluster = start_cluster(environment, shards=4, workers=3, coordinators=1, threads=1)
    connection = cluster.open_connection()
    connection.execute(f"""
        CREATE TABLE carts (id int PRIMARY KEY, created timestamptz) WITH ({OPTIONS});
        INSERT INTO carts VALUES (1, now() - interval '26 hours'), (2, now() - interval '1 day')""")
    wait_for_row_count(connection, "carts WHERE id = 1", 0)
    check_equal(connection.execute("SELECT id FROM carts").fetchall(), [(2,)])
    wait_until(lambda: "\ntessera_expired_rows_total 1\n" in cluster.fetch_metrics("coordinator-1"),
               TIMEOUT_SECONDS)


def test_label_and_reset_stop_expiry(database):
    """A label's table keeps its rows until that session ends, and RESET ends the expiry.

    The tables have no primary key.
    """
    with database.open_connection() as connection:
        for table in ("expiring", "restored", "kept"):
            connection.execute(f"CREATE TABLE {table} (id int, created timestamp)"
                               + ("" if table == "restored" else f" WITH ({OPTIONS})"))
        connection.execute("ALTER TABLE expiring RENAME created TO added;"
                           "ALTER TABLE kept RESET (expiry_column, expiry_age)")
        check_equal(connection.execute("SELECT objname, label FROM pg_seclabels").fetchall(),
                    [("expiring.added", "expires after 1 hour")])
        with database.open_connection() as restore:
            restore.execute(
                "SECURITY LABEL FOR tessera ON COLUMN restored.created IS 'expires after 1 hour'")
            restore.execute("INSERT INTO kept VALUES (1, '2000-01-01');"
                            "INSERT INTO restored TABLE kept")
            for _ in range(2):
                connection.execute("INSERT INTO expiring TABLE kept")
                wait_for_row_count(connection, "expiring", 0)
            check_equal(fetch_value(connection, "SELECT count(*) FROM restored"), 1)
        wait_for_row_count(connection, "restored", 0)
        check_equal(fetch_value(connection, "SELECT count(*) FROM kept"), 1)


@pytest.mark.parametrize("action, sqlstate", [
    ("RESET (expiry_age)", "22023"), ("SET (expiry_age = '-1 day')", "22023"),
    ("SET (expiry_age = 30)", "22023"), ("SET (expiry_age = 'soon')", "22007"),
    ("SET (expiry_column = id)", "42804"), ("SET (expiry_column = missing)", "42703"),
    ("DROP created", "42703"), ("ALTER created TYPE text", "42804"),
])
def test_invalid_options_are_refused(database, action, sqlstate):
    with database.open_connection() as connection:
        connection.execute(
            f"CREATE TABLE events (id int PRIMARY KEY, created timestamptz) WITH ({OPTIONS})")
        check_equal(get_sqlstate(connection, f"ALTER TABLE events {action}"), sqlstate)


def test_materialized_view_refuses_the_options(database):
    with database.open_connection() as connection:
        check_equal(get_sqlstate(connection, f"CREATE MATERIALIZED VIEW recent WITH ({OPTIONS})"
                                 " AS SELECT now() AS created"), "0A000")


def test_queued_pass_does_not_read_a_view_with_the_name_of_its_table(start_cluster):
    """The view's function would run as the table's owner. Four passes delay the fifth."""
    connection = start_cluster(shards=4, workers=3, coordinators=1, threads=1).open_connection()
    connection.execute("""
        CREATE TABLE gate (); CREATE TABLE calls (id int);
        CREATE FUNCTION wait_for_gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
            WHILE NOT EXISTS (TABLE gate) LOOP PERFORM pg_sleep(0.1); END LOOP; RETURN OLD; END';
        CREATE FUNCTION record_call() RETURNS int LANGUAGE sql AS
            'INSERT INTO calls VALUES (1) RETURNING id'""")

    def create_table(name):
        return (f"CREATE TABLE {name} (id int PRIMARY KEY, created timestamptz) WITH ({OPTIONS});"
                f"INSERT INTO {name} VALUES (1, '2000-01-01');")

    connection.execute("".join(
        create_table(f"slow_{number}") + f"CREATE TRIGGER delay BEFORE DELETE ON slow_{number}"
        " FOR EACH ROW EXECUTE FUNCTION wait_for_gate();" for number in range(4))
        + create_table("replaced"))
    wait_for_row_count(connection, "pg_stat_activity WHERE application_name = 'row expiry'", 4)
    connection.execute("DROP TABLE replaced; CREATE VIEW replaced AS"
                       " SELECT record_call() AS id, timestamptz '2000-01-01' AS created")
    connection.execute("INSERT INTO gate DEFAULT VALUES")
    connection.execute(create_table("last"))
    wait_for_row_count(connection, "last", 0)
    check_equal(fetch_value(connection, "SELECT count(*) FROM calls"), 0)

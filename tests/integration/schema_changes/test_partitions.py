"""Partitions beside other sessions, in change feeds, and after they have been dropped."""

from contextlib import suppress

import psycopg

from harness.concurrency import start_thread, wait_until
from harness.promises import check_equal
from harness.statements import fetch_value, get_sqlstate
from integration.logical_replication.consumer import Consumer

SCHEMA = """
    CREATE TABLE accounts (id int, month int, balance int, PRIMARY KEY (id, month))
        PARTITION BY LIST (month);
    SELECT create_distributed_table('accounts', 'id');
    CREATE TABLE month_0 PARTITION OF accounts FOR VALUES IN (0);
    CREATE TABLE month_1 PARTITION OF accounts FOR VALUES IN (1);
    CREATE INDEX ON accounts (balance);
    INSERT INTO accounts SELECT id, id % 2, 100 FROM generate_series(1, 40) id"""


def test_total_is_constant_beside_row_movement_and_attachment(database):
    """Transfers move rows between partitions and shards, while one is detached and attached."""
    def transfer_repeatedly(source_id):
        with database.open_connection() as connection:
            for _ in range(30):
                with suppress(psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
                    connection.execute(
                        "UPDATE accounts SET month = 1 - month, id = -id,"
                        " balance = balance + CASE abs(id) WHEN %s THEN 1 ELSE -1 END"
                        " WHERE abs(id) IN (%s, %s)", [source_id, source_id, source_id + 1])

    def reattach_repeatedly():
        with database.open_connection() as connection:
            for _ in range(8):
                with suppress(psycopg.errors.DeadlockDetected):
                    connection.execute(
                        "ALTER TABLE accounts DETACH PARTITION month_1;"
                        "ALTER TABLE accounts ATTACH PARTITION month_1 FOR VALUES IN (1)")

    with database.open_connection() as reader:
        reader.execute(SCHEMA)
        writers = [start_thread(transfer_repeatedly, source_id) for source_id in (1, 2, 5)]
        writers.append(start_thread(reattach_repeatedly))
        is_finished = False
        while not is_finished:
            is_finished = all(writer.done() for writer in writers)
            with suppress(psycopg.errors.SerializationFailure):
                totals = reader.execute("SELECT count(*), sum(balance) FROM accounts").fetchall()
                check_equal(totals, [(40, 4000)])
        for writer in writers:
            writer.result()
        check_equal(fetch_value(reader, "SELECT tessera_check_indexes('accounts')"), 40)


def test_snapshot_before_attach_is_refused(database):
    """The copies of the attached rows are newer than the snapshot, which must not miss them."""
    with database.open_connection() as reader, database.open_connection() as writer:
        writer.execute(SCHEMA)
        writer.execute("CREATE TABLE month_2 (LIKE accounts); INSERT INTO month_2 VALUES (1, 2, 5)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        writer.execute("ALTER TABLE accounts ATTACH PARTITION month_2 FOR VALUES IN (2)")
        check_equal(get_sqlstate(reader, "SELECT count(*) FROM month_2"), "40001")


def test_snapshot_before_attach_of_emptied_table_is_refused(database):
    """The snapshot sees a row that has been deleted, so that ATTACH has nothing to copy."""
    with database.open_connection() as reader, database.open_connection() as writer:
        writer.execute(SCHEMA)
        writer.execute("CREATE TABLE month_2 (LIKE accounts); INSERT INTO month_2 VALUES (1, 2, 5)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        writer.execute("""
            CREATE TABLE month_3 (LIKE accounts);
            ALTER TABLE accounts ATTACH PARTITION month_3 FOR VALUES IN (3)""")
        check_equal(fetch_value(reader, "SELECT count(*) FROM accounts"), 40)
        reader.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        writer.execute("DELETE FROM month_2")
        writer.execute("ALTER TABLE accounts ATTACH PARTITION month_2 FOR VALUES IN (2)")
        check_equal(get_sqlstate(reader, "SELECT count(*) FROM month_2"), "40001")


def test_type_change_validates_partition_default(database):
    with database.open_connection() as connection:
        connection.execute(SCHEMA + "; ALTER TABLE month_0 ALTER balance SET DEFAULT 7")
        change = "ALTER TABLE accounts ALTER balance TYPE uuid USING NULL"
        check_equal(get_sqlstate(connection, change), "42804")


def test_large_copy_into_an_empty_partition_keeps_its_siblings(database):
    """Such a COPY replaces the relation of an empty table that its transaction has created."""
    with database.open_connection() as connection, connection.transaction():
        connection.execute(SCHEMA + "; CREATE TABLE month_2 PARTITION OF accounts DEFAULT")
        with connection.cursor().copy("COPY month_2 FROM STDIN") as copy:
            copy.write("".join(f"{account_id}\t2\t0\n" for account_id in range(70000)))
        check_equal(fetch_value(connection, "SELECT count(*) FROM accounts"), 70040)


def test_rows_of_a_dropped_partition_are_deleted(database):
    """An index that is newer than the drop keeps the entries of the rows with the same keys."""
    with database.open_connection() as connection:
        connection.execute(SCHEMA)
        plan = "EXPLAIN SELECT * FROM accounts WHERE month = 0"
        assert "Partitions Pruned By: month" in str(connection.execute(plan).fetchall())
        connection.execute("""
            DROP TABLE month_0;
            CREATE TABLE month_0 PARTITION OF accounts FOR VALUES IN (0);
            INSERT INTO accounts VALUES (2, 0, 100);
            CREATE UNIQUE INDEX ON accounts (month, id, balance)""")
        wait_until(lambda: any("of former partitions" in database.read_log(name)
                               for name in database.list_nodes("coordinator")))
        check_equal(fetch_value(connection, "SELECT tessera_check_indexes('accounts')"), 2 * 21)


def test_change_feed_names_partitions_or_their_root(database):
    with database.open_connection() as connection:
        connection.execute(SCHEMA + "; CREATE PUBLICATION changes FOR TABLE accounts")
        consumer = Consumer(database)
        consumer.create_slot()
        consumer.start_stream()
        cases = {
            "UPDATE accounts SET month = 0 WHERE id = 1": [
                ("D", "month_1", ("1", "1", None)), ("I", "month_0", ("1", "0", "100"))],
            "TRUNCATE month_1; INSERT INTO month_1 VALUES (1, 1, 5)": [
                ("T", "month_1"), ("I", "month_1", ("1", "1", "5"))],
            "DROP TABLE month_0": None,
            # It deletes the rows of the former partitions at once.
            "SELECT tessera_check_indexes('accounts')": None,
            "ALTER PUBLICATION changes SET (publish_via_partition_root)": None,
            "UPDATE month_1 SET balance = 6": [("U", "accounts", ("1", "1", "6"))],
        }
        for statement, expected in cases.items():
            connection.execute(statement)
            if expected:
                check_equal(consumer.read_transaction(), expected)
        connection.execute("CREATE TABLE month_2 (LIKE accounts)")
        connection.execute("INSERT INTO month_2 VALUES (1, 2, 5)")
        attachment = "ALTER TABLE accounts ATTACH PARTITION month_2 FOR VALUES IN (2)"
        connection.execute(f"{attachment}; UPDATE month_2 SET balance = 7")
        check_equal(consumer.read_transaction(), [("U", "accounts", ("1", "2", "7"))])
        consumer.connection.close()


def test_change_feed_beside_partition_changes_in_one_transaction(database):
    """A feed must neither omit committed rows, nor send those of a truncated partition."""
    with database.open_connection() as connection:
        connection.execute(SCHEMA + "; CREATE PUBLICATION changes FOR TABLE accounts")
        consumer = Consumer(database)
        consumer.create_slot()
        consumer.start_stream()

        def read_rows_after_truncation(statement):
            connection.execute(statement)
            changes = consumer.read_transaction()
            check_equal(changes[:2], [("T", "month_0"), ("T", "month_1")])
            return sorted(changes[2:])

        first_row = ("I", "month_0", ("1", "0", "5"))
        check_equal(read_rows_after_truncation("""
            TRUNCATE accounts;
            INSERT INTO accounts VALUES (1, 0, 5), (2, 1, 6);
            TRUNCATE month_1"""), [first_row])
        connection.execute("""
            TRUNCATE month_1;
            INSERT INTO accounts VALUES (3, 1, 7);
            ALTER TABLE accounts ALTER balance TYPE numeric""")
        row = ("3", "1", "7")
        check_equal(consumer.read_transaction(), [("T", "month_1"), ("I", "month_1", row)])
        connection.execute("ALTER PUBLICATION changes SET (publish_via_partition_root)")
        for command, values in (("TRUNCATE", row), ("DROP TABLE", ("4", "1", "8"))):
            connection.execute(f"""INSERT INTO month_1 VALUES {values} ON CONFLICT DO NOTHING;
                                   UPDATE month_1 SET balance = 9; {command} month_1""")
            action = "U" if values == row else "I"
            check_equal(consumer.read_transaction(), [(action, "accounts", (*values[:2], "9"))])
        consumer.connection.close()


def test_attach_refuses_table_with_column_privilege(database):
    """A partition cannot keep the privilege, which must not be revoked without an error."""
    attachment = "ALTER TABLE accounts ATTACH PARTITION month_2 FOR VALUES IN (2)"
    with database.open_connection() as connection:
        connection.execute(SCHEMA + "; CREATE TABLE month_2 (LIKE accounts)")
        connection.execute("GRANT SELECT (id) ON month_2 TO PUBLIC")
        check_equal(get_sqlstate(connection, attachment), "0A000")
        connection.execute("REVOKE SELECT (id) ON month_2 FROM PUBLIC")
        connection.execute(attachment)

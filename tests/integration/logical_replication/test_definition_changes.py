"""Each write is sent with the columns, identity and publications that held when it was made."""

import psycopg2
import pytest

from harness.concurrency import start_thread
from harness.promises import check_equal
from integration.logical_replication.consumer import Consumer

HIDE = "ALTER PUBLICATION changes SET (publish = '')"
PUBLISH = "ALTER PUBLICATION changes SET (publish = 'insert, update, delete, truncate')"
REWRITE = "ALTER TABLE items ALTER amount TYPE numeric USING amount + 0"
TRANSACTIONS = {
    "backfill_before_rewrite": (
        f"ALTER TABLE items ADD note text; UPDATE items SET note = 'a' WHERE id = 1; {REWRITE}",
        [("U", "items", ("1", "10", "a"))],
    ),
    "writes_between_rewrites": (
        f"""ALTER TABLE items ALTER amount TYPE int8; INSERT INTO items VALUES (3, 5000000000);
            {REWRITE}; DELETE FROM items WHERE id = 3; {REWRITE}""",
        [("I", "items", ("3", "5000000000")), ("D", "items", ("3", None))],
    ),
    "rewrite_with_deferrable_key": (
        f"""ALTER TABLE items ADD UNIQUE (amount) DEFERRABLE; {REWRITE};
            DELETE FROM items WHERE id = 2""",
        [("D", "items", ("2", None))],
    ),
    "later_identity": (
        """DELETE FROM items WHERE id = 2; ALTER TABLE items ADD code int;
           UPDATE items SET code = 7; ALTER TABLE items ALTER code SET NOT NULL;
           CREATE UNIQUE INDEX codes ON items (code);
           ALTER TABLE items REPLICA IDENTITY USING INDEX codes; DELETE FROM items""",
        [("D", "items", ("2", None)), ("U", "items", ("1", "10", "7")),
         ("D", "items", (None, None, "7"))],
    ),
    "dropped_column_and_table": (
        """INSERT INTO items VALUES (3, 30); ALTER TABLE items DROP amount;
           ALTER TABLE items RENAME TO old; INSERT INTO old VALUES (4); DROP TABLE old""",
        [("I", "items", ("3", "30")), ("I", "old", ("4",))],
    ),
    "created_and_dropped_table": (
        "CREATE TABLE one AS SELECT 1 AS id; UPDATE one SET id = 2; DROP TABLE one",
        [("I", "one", ("1",)), ("U", "one", ("1",), ("2",))],
    ),
    "loaded_and_deleted_row": (
        "CREATE TABLE one AS SELECT 1 AS id; DELETE FROM one",
        [("I", "one", ("1",)), ("D", "one", ("1",))],
    ),
    "hidden_writes": (
        f"""UPDATE items SET amount = 11 WHERE id = 1; {HIDE}; DELETE FROM items; {PUBLISH};
            INSERT INTO items VALUES (2, 21)""",
        [("U", "items", ("1", "11")), ("I", "items", ("2", "21"))],
    ),
    "hidden_increment": (
        f"""ALTER TABLE items ALTER amount SET (escrow = true); COMMIT; BEGIN; {HIDE};
            UPDATE items SET amount = amount + 1 WHERE id = 1; {PUBLISH};
            UPDATE items SET amount = amount + 1 WHERE id = 2""",
        [("U", "items", ("2", "21"))],
    ),
    "truncation_before_removal": (
        f"TRUNCATE items; INSERT INTO items VALUES (3, 30); {HIDE}; TRUNCATE items",
        [("T", "items"), ("I", "items", ("3", "30"))],
    ),
    "undone_changes": (
        f"""SAVEPOINT a; {HIDE}; ALTER TABLE items DROP amount; TRUNCATE items; ROLLBACK TO a;
            INSERT INTO items VALUES (3, 30)""",
        [("I", "items", ("3", "30"))],
    ),
}


@pytest.mark.parametrize("name", TRANSACTIONS)
def test_writes_between_definition_changes(session, consumer, name):
    """FEED-1, FEED-7, FEED-8: the expected changes are those that PostgreSQL sends."""
    statements, expected_changes = TRANSACTIONS[name]
    session.run_query(f"BEGIN; {statements}; COMMIT; {PUBLISH}; CREATE TABLE last AS SELECT 1")
    check_equal(consumer.read_transaction(), expected_changes)


INCREMENT = "UPDATE items SET amount = amount + 1 WHERE id = 1"
STEPS_AFTER_INCREMENT = {
    "hidden_update": (f"{HIDE}; UPDATE items SET amount = amount + 100; {PUBLISH}", []),
    "hidden_update_and_insertion": (
        f"""{HIDE}; UPDATE items SET amount = amount + 100; {PUBLISH};
            INSERT INTO items VALUES (3, 30)""",
        [("I", "items", ("3", "30"))],
    ),
    "hidden_deletion": (f"{HIDE}; DELETE FROM items; {PUBLISH}", []),
    "hidden_key_change": (f"{HIDE}; UPDATE items SET id = 5 WHERE id = 1; {PUBLISH}", []),
    "hidden_upsert": (
        f"""{HIDE}; INSERT INTO items VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET amount = 0;
            {PUBLISH}""",
        [],
    ),
    "undone_update": (f"SAVEPOINT a; {HIDE}; UPDATE items SET amount = 0; ROLLBACK TO a", []),
    "undone_increment": (
        f"SAVEPOINT a; {INCREMENT}; ROLLBACK TO a; {HIDE}; DELETE FROM items; {PUBLISH}", []),
    "published_update": (
        f"{HIDE}; {INCREMENT}; {PUBLISH}; {INCREMENT}", [("U", "items", ("1", "13"))]),
    "renamed_table": (
        "ALTER TABLE items RENAME TO old; DELETE FROM old WHERE id = 1",
        [("D", "old", ("1", None))],
    ),
    "rewritten_table": (f"{REWRITE}; {INCREMENT}", [("U", "items", ("1", "12"))]),
    "dropped_table": ("DROP TABLE items", []),
}


@pytest.mark.parametrize("name", STEPS_AFTER_INCREMENT)
def test_update_after_ddl_hides_earlier_increment(session, consumer, name):
    """FEED-8: an escrow increment is sent apart from the row's writes after later DDL."""
    statements, later_changes = STEPS_AFTER_INCREMENT[name]
    session.run_query("ALTER TABLE items ALTER amount SET (escrow = true)")
    session.run_query(f"BEGIN; {INCREMENT}; {statements}; CREATE TABLE last AS SELECT 1; COMMIT")
    check_equal(consumer.read_transaction(),
                [("U", "items", ("1", "11")), *later_changes, ("I", "last", ("1",))])


def test_speculative_increment_follows_ddl(database, session, consumer):
    """FEED-8: an increment of a hot row is sent if its own transaction has published the table."""
    session.run_query(f"ALTER TABLE items SET (speculative_increments = true); {HIDE}")
    contenders = [database.open_session() for _ in range(8)]

    def run_increments(contender):
        for _ in range(40):
            for statement in ("BEGIN", INCREMENT, "COMMIT"):
                contender.run_query(statement)

    for future in [start_thread(run_increments, contender) for contender in contenders]:
        future.result(60)
    for statement in ("BEGIN", PUBLISH, INCREMENT, "INSERT INTO items VALUES (3, 30)", "COMMIT"):
        contenders[0].run_query(statement)
    check_equal(consumer.read_transaction(),
                [("U", "items", ("1", "331")), ("I", "items", ("3", "30"))])


def test_large_transaction_with_definition_change(session, consumer):
    """FEED-1, FEED-13: rows that are read in pages also keep their earlier values."""
    session.run_query("""
        BEGIN; CREATE TABLE notes (id int PRIMARY KEY, body text);
        INSERT INTO notes SELECT generate_series(1, 3000), repeat('a', 2000);
        ALTER TABLE notes ADD size int; UPDATE notes SET body = 'b', size = 1; COMMIT""")
    changes = [(kind, row[1:]) for kind, _, row in consumer.read_transaction()]
    check_equal(changes, [("I", ("a" * 2000,))] * 3000 + [("U", ("b", "1"))] * 3000)


@pytest.mark.parametrize(("type_name", "old_key", "new_key"), [
    ("numeric", "1.0", "1.00"), ("interval", "1 day", "24:00:00"), ("float8", "0", "-0"),
])
def test_update_to_equal_key(session, consumer, type_name, old_key, new_key):
    """FEED-6: a consumer that compares the texts of keys can find the old row."""
    session.run_query(f"CREATE TABLE keys (id {type_name} PRIMARY KEY)")
    session.run_query(f"INSERT INTO keys VALUES ('{old_key}')")
    session.run_query(f"UPDATE keys SET id = '{new_key}'")
    consumer.read_transaction()
    check_equal(consumer.read_transaction(), [("D", "keys", (old_key,)), ("I", "keys", (new_key,))])


def test_publication_change_repeats_relation(session, consumer):
    """FEED-9: that message tells a subscriber to check whether it is copying the table again."""
    for statement in ("DELETE FROM items WHERE id = 1", HIDE, PUBLISH, "DELETE FROM items"):
        session.run_query(statement)
    consumer.read_transaction()
    consumer.read_transaction()
    check_equal(consumer.described_names, ["items", "items"])


def test_renamed_publication_skips_nothing(database, session):
    """FEED-3: the new name also gives the changes from before the rename."""
    consumer = Consumer(database)
    consumer.create_slot()
    session.run_query("DELETE FROM items WHERE id = 1")
    session.run_query("ALTER PUBLICATION changes RENAME TO renamed")
    session.run_query("DELETE FROM items")
    consumer.start_stream(publication_name="renamed")
    check_equal(consumer.read_transaction(), [("D", "items", ("1", None))])


def test_newer_publication_skips_nothing(database, session):
    """FEED-3: as in PostgreSQL, a change from before the publication existed gives 42704."""
    consumer = Consumer(database)
    consumer.create_slot()
    session.run_query("DELETE FROM items WHERE id = 1")
    session.run_query("CREATE PUBLICATION newer FOR TABLE items")
    session.run_query("DELETE FROM items")
    consumer.start_stream(publication_name="newer")
    with pytest.raises(psycopg2.errors.UndefinedObject):
        consumer.read_transaction()

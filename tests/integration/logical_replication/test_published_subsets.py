"""The column lists and row filters of publications."""

import pytest
from psycopg import sql

from harness.concurrency import wait_until
from harness.postgres_server import run_postgres_server
from harness.programs import run_program
from harness.promises import check_equal
from harness.session import Session
from integration.logical_replication.consumer import Consumer

TABLE = "CREATE TABLE items (id int PRIMARY KEY, amount int, secret text)"


@pytest.fixture(name="session")
def create_table(database):
    database.session_type = Session
    session = database.open_session()
    session.run_query(f"{TABLE}; SELECT create_distributed_table('items', 'id')")
    return session


def test_subset_commands(check_sql_case):
    """They have PostgreSQL's catalogs and errors."""
    check_sql_case()


def test_streamed_subset(database, session):
    session.run_query("CREATE PUBLICATION changes FOR TABLE items (id, amount) WHERE (amount > 0)")
    consumer = Consumer(database)
    consumer.create_slot()
    consumer.start_stream()
    alteration = "ALTER PUBLICATION changes SET TABLE items (amount) WHERE (secret = 'b')"
    cases = {
        "INSERT INTO items VALUES (1, 1, 'a'), (2, 0, 'b'), (3, NULL, '')": [("I", ("1", "1"))],
        "UPDATE items SET amount = 2 * amount": [("U", ("1", "2"))],
        "UPDATE items SET amount = 0": [("D", ("1", None))],
        "ALTER TABLE items RENAME amount TO n; UPDATE items SET n = 5 WHERE id = 2":
            [("I", ("2", "5"))],
        "ALTER TABLE items ADD r float DEFAULT random(); DELETE FROM items WHERE id > 1":
            [("D", ("2", None))],
        f"{alteration.replace('amount', 'n')}; INSERT INTO items VALUES (4, 4, 'b'), (5, 5, 'a')":
            [("I", ("4",))],
        "UPDATE items SET n = 6": [("U", ("4",), ("6",))],
        """INSERT INTO items VALUES (9, 9, 'b'), (10, 10, 'a');
           ALTER PUBLICATION changes SET TABLE items (id) WHERE (secret = 'a');
           INSERT INTO items VALUES (11, 1, 'b'), (12, 2, 'a');
           ALTER PUBLICATION changes SET TABLE items (n) WHERE (secret = 'b')""":
            [("I", ("9",)), ("I", ("12",))],
        "TRUNCATE items": [("T",)],
        "INSERT INTO items VALUES (7, 7, 'b'), (8, 8, 'a')": [("I", ("7",))],
    }
    for statement, expected_changes in cases.items():
        session.run_query(statement)
        changes = [(action, *rows) for action, _, *rows in consumer.read_transaction()]
        check_equal(changes, expected_changes)
    consumer.connection.close()


def test_postgres_subscribes_to_restored_subsets(database, session):
    """It copies and receives the rows that satisfy either filter."""
    session.run_query("""INSERT INTO items SELECT g, g, 'a' FROM generate_series(1, 5) AS g;
        CREATE PUBLICATION low FOR TABLE items (id, amount) WHERE (amount < 2);
        CREATE PUBLICATION high FOR TABLE items (amount, id) WHERE (amount::text IN ('5', '6'))""")
    restored = database.create_database()
    restored.run_script(run_program("pg_dump", environment=database.get_tool_environment()).stdout)
    with run_postgres_server() as server, server.open_connection() as subscriber:
        def wait_for_ids(*ids):
            query = "SELECT id, secret FROM items ORDER BY id"
            wait_until(lambda: subscriber.execute(query).fetchall() == [(id, None) for id in ids])

        command = "CREATE SUBSCRIPTION subsets CONNECTION {} PUBLICATION low, high"
        subscriber.execute(TABLE)
        subscriber.execute(sql.SQL(command).format(restored.get_conninfo()))
        wait_for_ids(1, 5)
        restored.run_script("UPDATE items SET amount = amount + 1")
        wait_for_ids(4, 5)
        subscriber.execute("DROP SUBSCRIPTION subsets")


def test_postgres_subscribes_to_partition_subsets(database, session):
    """The initial copy and the stream apply the subsets of a root and of a reordered partition."""
    session.run_query("""
        CREATE TABLE sales (id int PRIMARY KEY, amount int, secret text) PARTITION BY RANGE (id);
        CREATE TABLE archive (LIKE sales INCLUDING ALL) PARTITION BY RANGE (id);
        CREATE TABLE old_sales PARTITION OF archive DEFAULT;
        CREATE TABLE new_sales (secret text, amount int, id int PRIMARY KEY);
        CREATE PUBLICATION changes FOR TABLE archive (id, amount) WHERE (amount > 0),
            new_sales (id, amount) WHERE (amount > 1) WITH (publish_via_partition_root);
        ALTER TABLE sales ATTACH PARTITION new_sales DEFAULT""")
    insertion = """INSERT INTO {} SELECT g, g % 3, 'a' FROM generate_series({}, {}) AS g"""
    session.run_query(f"{insertion.format('sales', 0, 2)}; {insertion.format('archive', 0, 2)}")
    with run_postgres_server() as server, server.open_connection() as subscriber:
        def wait_for_ids(name, *ids):
            query = f"SELECT id, amount, secret FROM {name} ORDER BY id"
            expected_rows = [(id, id % 3, None) for id in ids]
            wait_until(lambda: subscriber.execute(query).fetchall() == expected_rows)

        for name in ("archive", "new_sales"):
            subscriber.execute(TABLE.replace("items", name))
        command = "CREATE SUBSCRIPTION partitions CONNECTION {} PUBLICATION changes"
        subscriber.execute(sql.SQL(command).format(database.get_conninfo()))
        wait_for_ids("archive", 1, 2)
        wait_for_ids("new_sales", 2)
        session.run_query(f"{insertion.format('sales', 3, 5)}; {insertion.format('archive', 3, 5)}")
        wait_for_ids("archive", 1, 2, 4, 5)
        wait_for_ids("new_sales", 2, 5)
        subscriber.execute("DROP SUBSCRIPTION partitions")


def test_drop_owned_drops_publication(database, session):
    """It keeps another role's table of the same name."""
    role = database.database_name
    session.run_query(f"""CREATE ROLE {role}; CREATE PUBLICATION items;
        ALTER PUBLICATION items OWNER TO {role}; DROP OWNED BY {role}""")
    query = "SELECT 1 FROM pg_publication UNION ALL SELECT 2 FROM items"
    check_equal(session.run_query(query), [])

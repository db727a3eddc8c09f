"""A transaction with one snapshot reads definitions and rows of the same moment."""

import psycopg
import pytest

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


@pytest.fixture
def sessions(shared_cluster):
    """A reader and a writer."""
    with shared_cluster.open_connection() as reader, shared_cluster.open_connection() as writer:
        writer.execute("""
            DROP SCHEMA public CASCADE; CREATE SCHEMA public;
            CREATE TYPE state AS ENUM ('open', 'paid');
            CREATE TABLE orders AS SELECT 1 debit, 2 credit, 'open'::state;
            CREATE TABLE other (LIKE orders)""")
        yield reader, writer
        reader.execute("ROLLBACK")


def test_first_query_of_a_cluster_sees_the_initial_objects(cluster):
    with cluster.open_connection() as connection:
        connection.execute(BEGIN)
        assert connection.execute(
            "SELECT datname FROM pg_database, pg_namespace WHERE nspname = 'public' ORDER BY 1"
        ).fetchall() == [("postgres",), ("tessera",)]


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_system_relations_show_the_snapshot(sessions, level):
    reader, writer = sessions
    reader.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT 1")
    writer.execute(f'DROP TABLE other; CREATE TABLE newer (); CREATE ROLE "{level}"')
    assert reader.execute(
        "SELECT tablename FROM pg_tables WHERE schemaname = 'public' UNION ALL "
        "SELECT rolname FROM pg_roles WHERE rolname = %s ORDER BY 1", [level]
    ).fetchall() == [("orders",), ("other",)]
    # As in PostgreSQL, names resolve in the latest catalog, whose changes are no conflict.
    assert reader.execute("SELECT to_regclass('newer')::text").fetchone() == ("newer",)
    reader.execute("INSERT INTO orders DEFAULT VALUES; COMMIT")


@pytest.mark.parametrize("change", [
    "ALTER TABLE orders RENAME TO former; ALTER TABLE other RENAME TO orders",
    "ALTER TABLE orders RENAME debit TO x; ALTER TABLE orders RENAME credit TO debit;"
    "ALTER TABLE orders RENAME x TO credit",
    "ALTER TABLE orders DROP credit, ADD credit int",
])
@pytest.mark.parametrize("command", ["COPY orders (debit, credit) TO STDOUT",
                                     "DECLARE c CURSOR FOR TABLE orders; FETCH c"])
def test_dump_refuses_a_table_that_changed_before_its_lock(sessions, change, command):
    reader, writer = sessions
    reader.execute(f"{BEGIN}; TABLE pg_class")
    writer.execute(change)
    with pytest.raises(psycopg.errors.SerializationFailure, match="altered after the snapshot"):
        reader.execute(command)


def test_dump_has_the_enum_labels_of_its_snapshot(sessions):
    reader, writer = sessions
    reader.execute(f"{BEGIN}; TABLE pg_class")
    writer.execute("ALTER TYPE state RENAME VALUE 'open' TO 'new'")
    with reader.cursor().copy("COPY orders (state) TO STDOUT") as copy:
        assert list(copy.rows()) == [("open",)]
    reader.execute("DECLARE c CURSOR FOR SELECT state FROM orders")
    assert reader.execute("FETCH c").fetchall() == [("open",)]

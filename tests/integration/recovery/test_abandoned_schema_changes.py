"""An abandonment loses schema changes on some shards."""

import psycopg
import pytest

from harness.concurrency import poll_until
from harness.placements import read_placements
from harness.promises import check_equal, check_promise

ROW_COUNT = 100
# By table: the lost statements, and whether the table keeps all rows on every shard.
CHANGES = {
    "indexed": ("CREATE INDEX ON indexed (buyer_id)", True),
    "unindexed": ("DROP INDEX unindexed_note_idx", True),
    "widened": ("ALTER TABLE widened ADD x text; UPDATE widened SET x = 'lost'", True),
    "duplicated": (
        "UPDATE duplicated SET buyer_id = id; CREATE UNIQUE INDEX ON duplicated (buyer_id)",
        True,
    ),
    "retyped": ("ALTER TABLE retyped ALTER buyer_id TYPE numeric USING buyer_id * 10", True),
    "migrated": (
        "ALTER TABLE migrated ALTER buyer_id TYPE text; ALTER TABLE migrated ADD x int DEFAULT 3;"
        "ALTER TABLE migrated ALTER buyer_id TYPE bigint USING buyer_id::int + x",
        True,
    ),
    "redistributed": ("SELECT undistribute_table('redistributed')", True),
    "rekeyed": (
        "SELECT undistribute_table('rekeyed'); UPDATE rekeyed SET buyer_id = id;"
        "SELECT create_distributed_table('rekeyed', 'buyer_id')",
        True,
    ),
    "shifted": ("ALTER TABLE shifted ALTER id TYPE bigint USING id + 1000", True),
    "backfilled": (
        "ALTER TABLE backfilled ALTER buyer_id TYPE bigint; ALTER TABLE backfilled ADD x int;"
        "UPDATE backfilled SET x = 1; ALTER TABLE backfilled ALTER x SET NOT NULL",
        True,
    ),
    "constrained": (
        "UPDATE constrained SET buyer_id = 8; ALTER TABLE constrained ADD x int;"
        "UPDATE constrained SET x = 1;"
        "ALTER TABLE constrained ALTER x SET NOT NULL, ADD CHECK (buyer_id = 8);"
        "ALTER TABLE constrained ALTER buyer_id TYPE bigint",
        True,
    ),
    "randomized": ("ALTER TABLE randomized ALTER id TYPE uuid USING gen_random_uuid()", True),
    "enlarged": (
        "ALTER TABLE enlarged ALTER buyer_id TYPE bigint; UPDATE enlarged SET buyer_id = 5e9",
        True,
    ),
    "referenced": (
        "CREATE TABLE children (parent_id int REFERENCES referenced);"
        "ALTER TABLE referenced ADD number serial",
        True,
    ),
    "granted": (
        "CREATE ROLE auditor; GRANT SELECT ON granted TO auditor;"
        "ALTER TABLE granted ALTER buyer_id TYPE bigint",
        True,
    ),
    "truncated": ("TRUNCATE truncated", False),
}


# Some of these are on a shard that loses commits.
SINGLE_TABLES = [f"single_{index}" for index in range(10)]
SEQUENCES = [f"numbers_{index}" for index in range(16)]
EARLIER_STATEMENTS = [
    *(
        f"CREATE TABLE {name} (id int PRIMARY KEY, buyer_id int);"
        f"INSERT INTO {name} SELECT id, -id FROM generate_series(1, {ROW_COUNT}) id"
        for name in SINGLE_TABLES
    ),
    *(f"CREATE SEQUENCE {name} AS int; SELECT setval('{name}', 20)" for name in SEQUENCES),
    "CREATE TYPE color AS ENUM ('red')",
    *(
        f"CREATE TABLE {name} (id int PRIMARY KEY, {columns});"
        f"SELECT create_distributed_table('{name}', 'id');"
        f"INSERT INTO {name} SELECT id, {values} FROM generate_series(1, {ROW_COUNT}) id"
        for name, columns, values in [
            ("painted", "color color", "'red'"),
            ("classified", "size text", "'small'"),
            ("converted", "size int", "1"),
            ("labeled", "code varchar(2), price numeric(3, 1)", "'a', 1"),
            ("priced", "price int", "1"),
            ("swapped", "code int UNIQUE", "id"),
            ("accounts", "email int UNIQUE, city int", "id, id"),
        ]
    ),
    "CREATE FUNCTION to_cents(int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 100'",
    "CREATE ROLE application; ALTER TABLE priced OWNER TO application",
    "CREATE UNIQUE INDEX ON priced (to_cents(id))",
    "CREATE INDEX ON accounts (city) WITH (global = true)",
    "CREATE TABLE tickets (id int PRIMARY KEY, venue_id int)",
    "SELECT create_distributed_table('tickets', 'venue_id')",
]
LATER_STATEMENTS = [
    *(f"SELECT create_distributed_table('{name}', 'id')" for name in SINGLE_TABLES[::2]),
    *(f"UPDATE {name} SET buyer_id = id" for name in SINGLE_TABLES[1::2]),
    *(
        f"SELECT create_distributed_table_concurrently('{name}', 'buyer_id')"
        for name in SINGLE_TABLES[1::2]
    ),
    *(f"ALTER SEQUENCE {name} AS bigint" for name in SEQUENCES),
    "ALTER TYPE color ADD VALUE 'green'",
    "UPDATE painted SET color = 'green'",
    "CREATE TYPE size AS ENUM ('small')",
    "ALTER TABLE classified ALTER size TYPE size USING size::size",
    "ALTER TYPE size ADD VALUE 'large'",
    "INSERT INTO classified SELECT generate_series(-20, -1), 'large'",
    "ALTER TABLE labeled ALTER code TYPE varchar(9), ALTER price TYPE numeric",
    "UPDATE labeled SET code = 'long', price = 1.25",
    "ALTER TABLE priced ALTER price TYPE numeric USING to_cents(price)",
    "ALTER TABLE priced " + ", ".join(f"ADD number_{index} serial UNIQUE" for index in range(8)),
    "ALTER TABLE swapped ADD fee int",
    "UPDATE swapped SET code = -code, fee = 1",
    f"UPDATE swapped SET code = {ROW_COUNT + 1} + code",
    "CREATE FUNCTION double_size(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 * 2; END'",
    "ALTER TABLE converted ALTER size TYPE bigint USING double_size(size)",
    "DROP FUNCTION double_size",
    "UPDATE accounts SET email = email + 1000, city = city + 1000",
    f"INSERT INTO tickets SELECT id, -id FROM generate_series(1, {ROW_COUNT}) id",
]


def create_tables(session):
    for statements in EARLIER_STATEMENTS:
        session.run_query(statements)
    for name in CHANGES:
        session.run_query(
            f"CREATE TABLE {name} (id int PRIMARY KEY, buyer_id int, note text);"
            f"SELECT create_distributed_table('{name}', 'id');"
            f"CREATE INDEX ON {name} (note);"
            f"INSERT INTO {name} SELECT id, 7, 'text' FROM generate_series(1, {ROW_COUNT}) id"
        )


def run_until_success(session, text):
    """Repeats `text` after 40001, and returns its result."""
    results = []

    def try_statement():
        results.append(session.try_query(text))
        return results[-1] != "ERROR 40001"

    poll_until(try_statement, 60)
    check_promise(not str(results[-1]).startswith("ERROR"), f"{text} gives {results[-1]}")
    return results[-1]


def try_create_slot(cluster, name):
    try:
        with cluster.open_connection(replication="database") as connection:
            command = f"CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput NOEXPORT_SNAPSHOT"
            result = connection.pgconn.exec_(command.encode())
            return result.status == psycopg.pq.ExecStatus.TUPLES_OK
    except psycopg.OperationalError:
        return False


def lose_changes(cluster, catalog_loses_changes):
    """Some shards lose CHANGES and the creation of a slot."""
    session = cluster.open_session()
    create_tables(session)
    assert cluster.wait_for_catch_up()
    replicas = read_placements(session.connection)[0][1]
    (other_worker,) = set(cluster.list_nodes("worker")) - set(replicas)
    survivor = replicas[0] if catalog_loses_changes else other_worker
    lost_workers = replicas[1:]

    cluster.kill_nodes(survivor)
    run_until_success(session, "SELECT count(*) FROM indexed")
    for statements, _ in CHANGES.values():
        run_until_success(session, statements)
    for statement in LATER_STATEMENTS:
        run_until_success(session, statement)
    assert poll_until(lambda: try_create_slot(cluster, "old_feed"), 60)
    cluster.kill_nodes(*lost_workers)
    cluster.start_node(survivor)
    for name in lost_workers:
        cluster.run_admin("abandon", name, "--accept-data-loss")
    # These commits follow the abandonment, and can precede the repairs.
    for name in SINGLE_TABLES:
        run_until_success(session, f"INSERT INTO {name} VALUES (0, 0) ON CONFLICT DO NOTHING")
    for name in lost_workers:
        cluster.wipe_node(name)
        cluster.start_node(name)
    assert cluster.wait_for_catch_up(120)


def check_rows(session, query, expected_rows):
    check_equal(run_until_success(session, query), expected_rows)


def check_rewritten_tables(session):
    for name in SINGLE_TABLES:
        check_rows(session, f"SELECT count(*) FROM {name}", [(ROW_COUNT + 1,)])
    for key in range(1, ROW_COUNT + 1, 7):
        check_rows(session, f"SELECT count(*) FROM shifted WHERE id = {key + 1000}", [(1,)])
        check_rows(session, f"SELECT count(*) FROM rekeyed WHERE id = {key}", [(1,)])
    check_rows(session, "SELECT count(*) FROM classified WHERE size = 'small'", [(ROW_COUNT,)])
    run_until_success(session, "INSERT INTO priced VALUES (0, 100)")
    check_rows(session, "SELECT count(*) FROM priced", [(ROW_COUNT + 1,)])
    query = "SELECT count(*), count(DISTINCT id), min(size), max(size) FROM converted"
    check_rows(session, query, [(ROW_COUNT, ROW_COUNT, 2, 2)])


def check_column_values(session, catalog_loses_changes):
    """No value exceeds its column's type, or belongs to another column."""
    for table, column, type_name in (
        ("enlarged", "buyer_id", "bigint"),
        ("labeled", "code", "character varying" + ("" if catalog_loses_changes else "(9)")),
        ("labeled", "price", "numeric"),
    ):
        run_until_success(session, f"SELECT count(*) FROM {table}")
        query = (
            "SELECT format_type(atttypid, atttypmod) FROM pg_attribute"
            f" WHERE attrelid = '{table}'::regclass AND attname = '{column}'"
        )
        check_rows(session, query, [(type_name,)])
    # Its unique index has duplicates, and cannot be built.
    run_until_success(session, "ALTER TABLE swapped ADD discount int")
    check_rows(session, "SELECT count(*), count(discount) FROM swapped", [(ROW_COUNT, 0)])


def check_enum_labels(session):
    run_until_success(session, "ALTER TYPE color ADD VALUE 'blue'")
    check_rows(session, "SELECT DISTINCT color FROM painted ORDER BY 1", [("red",), ("green",)])


def check_global_indexes(session):
    for table, column in (("accounts", "email"), ("accounts", "city"), ("tickets", "id")):
        values = run_until_success(session, f"SELECT {column} FROM {table}")
        check_promise(len(values) > 0, f"expected rows in {table}")
        for (value,) in values:
            check_rows(session, f"SELECT count(*) FROM {table} WHERE {column} = {value}", [(1,)])
    # Exactly the keys of the lost rows are free.
    statement = f"INSERT INTO tickets SELECT id, id FROM generate_series(1, {ROW_COUNT}) id"
    run_until_success(session, statement + " ON CONFLICT DO NOTHING")
    query = "SELECT count(*), count(DISTINCT id) FROM tickets"
    check_rows(session, query, [(ROW_COUNT, ROW_COUNT)])
    run_until_success(session, "INSERT INTO accounts VALUES (0, 0, 0) ON CONFLICT DO NOTHING")
    check_rows(session, "SELECT tessera_check_indexes('accounts')", [(4 * (ROW_COUNT + 1),)])


def check_new_oids(cluster):
    """A new process has no reserved OIDs, and the counter can have lost reservations."""
    cluster.kill_nodes("coordinator-1")
    cluster.start_node("coordinator-1")
    assert cluster.wait_for_catch_up()
    session = cluster.open_session()
    max_oid = run_until_success(session, "SELECT max(oid::bigint) FROM pg_class")[0][0]
    run_until_success(session, "CREATE TABLE later_table ()")
    check_rows(session, f"SELECT 'later_table'::regclass::oid::bigint > {max_oid}", [(True,)])


@pytest.mark.slow
@pytest.mark.parametrize("catalog_loses_changes", [False, True])
def test_abandonment_makes_table_unusable(start_cluster, catalog_loses_changes):
    """REP-13, FEED-10: tables keep their rows, and indexes and slots work, after lost changes."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    lose_changes(cluster, catalog_loses_changes)
    session = cluster.open_session()
    check_global_indexes(session)
    check_rewritten_tables(session)
    check_column_values(session, catalog_loses_changes)
    check_enum_labels(session)
    for name in SEQUENCES:
        ((value,),) = run_until_success(session, f"SELECT nextval('{name}')")
        check_promise(value > 20, f"expected a new value of {name}; got {value}")
    query = "SELECT relacl::text LIKE '%=r/%' IS TRUE FROM pg_class WHERE relname = 'granted'"
    run_until_success(session, "SELECT count(*) FROM granted")
    check_rows(session, query, [(not catalog_loses_changes,)])
    for name, (_, keeps_rows) in CHANGES.items():
        run_until_success(session, f"ALTER TABLE {name} ADD later_column int")
        query = f"SELECT count(*), count(later_column) FROM {name} WHERE note = 'text'"
        ((row_count, value_count),) = run_until_success(session, query)
        check_equal(value_count, 0)
        if keeps_rows:
            check_equal(row_count, ROW_COUNT)
    query = "SELECT count(*) FROM indexed WHERE buyer_id = 7"
    check_equal(run_until_success(session, query), [(ROW_COUNT,)])
    for name, value in (("retyped", 70), ("migrated", 10)):
        check_equal(run_until_success(session, f"SELECT DISTINCT buyer_id FROM {name}"), [(value,)])
    run_until_success(session, "DROP TABLE IF EXISTS children")
    run_until_success(session, f"DROP TABLE {', '.join(CHANGES)}")
    check_promise(
        poll_until(lambda: try_create_slot(cluster, "new_feed"), 60), "expected a new slot"
    )
    query = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
    run_until_success(session, query)
    check_new_oids(cluster)

"""An abandonment loses schema changes on some shards."""

import psycopg
import pytest

from harness.concurrency import poll_until
from harness.promises import check_equal, check_promise
from integration.recovery.abandonment_support import (
    LOST_TABLE_ERROR,
    check_and_drop_tables,
    choose_roles,
    force_abandonments,
    lose_workers,
    read_rows,
    read_tables,
    replace_lost_workers,
    run_until_success,
)

ROW_COUNT = 100
# By table: the lost statements.
CHANGES = {
    "indexed": "CREATE INDEX ON indexed (buyer_id)",
    "unindexed": "DROP INDEX unindexed_note_idx",
    "widened": "ALTER TABLE widened ADD x text; UPDATE widened SET x = 'lost'",
    "duplicated": (
        "UPDATE duplicated SET buyer_id = id; CREATE UNIQUE INDEX ON duplicated (buyer_id)"
    ),
    "retyped": "ALTER TABLE retyped ALTER buyer_id TYPE numeric USING buyer_id * 10",
    "migrated": (
        "ALTER TABLE migrated ALTER buyer_id TYPE text; ALTER TABLE migrated ADD x int DEFAULT 3;"
        "ALTER TABLE migrated ALTER buyer_id TYPE bigint USING buyer_id::int + x"
    ),
    "redistributed": "SELECT undistribute_table('redistributed')",
    "rekeyed": (
        "SELECT undistribute_table('rekeyed'); UPDATE rekeyed SET buyer_id = id;"
        "SELECT create_distributed_table('rekeyed', 'buyer_id')"
    ),
    "shifted": "ALTER TABLE shifted ALTER id TYPE bigint USING id + 1000",
    "backfilled": (
        "ALTER TABLE backfilled ALTER buyer_id TYPE bigint; ALTER TABLE backfilled ADD x int;"
        "UPDATE backfilled SET x = 1; ALTER TABLE backfilled ALTER x SET NOT NULL"
    ),
    "constrained": (
        "UPDATE constrained SET buyer_id = 8; ALTER TABLE constrained ADD x int;"
        "UPDATE constrained SET x = 1;"
        "ALTER TABLE constrained ALTER x SET NOT NULL, ADD CHECK (buyer_id = 8);"
        "ALTER TABLE constrained ALTER buyer_id TYPE bigint"
    ),
    "randomized": "ALTER TABLE randomized ALTER id TYPE uuid USING gen_random_uuid()",
    "enlarged": (
        "ALTER TABLE enlarged ALTER buyer_id TYPE bigint; UPDATE enlarged SET buyer_id = 5e9"
    ),
    "referenced": (
        "CREATE TABLE children (parent_id int REFERENCES referenced);"
        "ALTER TABLE referenced ADD number serial"
    ),
    "granted": (
        "CREATE ROLE auditor; GRANT SELECT ON granted TO auditor;"
        "ALTER TABLE granted ALTER buyer_id TYPE bigint"
    ),
    "truncated": "TRUNCATE truncated",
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
OTHER_TABLES = ["painted", "classified", "converted", "labeled", "priced", "swapped"]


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


def try_create_slot(cluster, name):
    try:
        with cluster.open_connection(replication="database") as connection:
            command = f"CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput NOEXPORT_SNAPSHOT"
            result = connection.pgconn.exec_(command.encode())
            return result.status == psycopg.pq.ExecStatus.TUPLES_OK
    except psycopg.OperationalError:
        return False


def lose_changes(cluster, catalog_loses_changes):
    """Some shards lose CHANGES and the creation of a slot. Returns the rows before and after."""
    session = cluster.open_session()
    create_tables(session)
    names = [*CHANGES, *SINGLE_TABLES, *OTHER_TABLES]
    earlier_rows = read_tables(session, names)
    roles = choose_roles(cluster, session, catalog_loses_changes)
    cluster.kill_nodes(roles.survivor)
    for statement in [*CHANGES.values(), *LATER_STATEMENTS]:
        run_until_success(session, statement)
    assert poll_until(lambda: try_create_slot(cluster, "old_feed"), 60)
    later_rows = read_tables(session, names)
    lose_workers(cluster, roles)
    force_abandonments(cluster, roles, "public.retyped")
    replace_lost_workers(cluster, roles)
    return earlier_rows, later_rows


def check_rows(session, query, expected_rows):
    check_equal(run_until_success(session, query), expected_rows)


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
def test_tables_keep_their_rows_or_refuse(start_cluster, catalog_loses_changes):
    """REP-13, FEED-10: lost tables can be dropped. Other tables, indexes and slots work."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    earlier_rows, later_rows = lose_changes(cluster, catalog_loses_changes)
    session = cluster.open_session()
    check_global_indexes(session)
    for name in CHANGES:
        check_equal((name, read_rows(session, f"TABLE {name}")), (name, LOST_TABLE_ERROR))
    run_until_success(session, "DROP TABLE IF EXISTS children, referenced")
    del earlier_rows["referenced"]
    check_and_drop_tables(session, earlier_rows, later_rows)
    for name in SEQUENCES:
        ((value,),) = run_until_success(session, f"SELECT nextval('{name}')")
        check_promise(value > 20, f"expected a new value of {name}; got {value}")
    check_promise(
        poll_until(lambda: try_create_slot(cluster, "new_feed"), 60), "expected a new slot"
    )
    query = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
    run_until_success(session, query)
    check_new_oids(cluster)

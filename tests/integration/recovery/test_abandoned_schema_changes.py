"""An abandonment loses schema changes on some shards."""

import psycopg
import pytest

from harness.concurrency import poll_until
from harness.placements import read_placements
from harness.promises import check_equal, check_promise, known_bug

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
    "redistributed": ("SELECT undistribute_table('redistributed')", False),
    "truncated": ("TRUNCATE truncated", False),
}


def create_tables(session):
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
    assert poll_until(lambda: try_create_slot(cluster, "old_feed"), 60)
    cluster.kill_nodes(*lost_workers)
    cluster.start_node(survivor)
    for name in lost_workers:
        cluster.run_admin("abandon", name, "--accept-data-loss")
    for name in lost_workers:
        cluster.wipe_node(name)
        cluster.start_node(name)
    assert cluster.wait_for_catch_up(120)


@known_bug
@pytest.mark.exclusive
def test_lost_redistribution_loses_earlier_rows(start_cluster):
    """REP-13: a lost change of the distribution keeps the rows from before it."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    lose_changes(cluster, catalog_loses_changes=True)
    rows = run_until_success(cluster.open_session(), "SELECT count(*) FROM redistributed")
    check_equal(rows, [(ROW_COUNT,)])


@pytest.mark.slow
@pytest.mark.parametrize("catalog_loses_changes", [False, True])
def test_abandonment_makes_table_unusable(start_cluster, catalog_loses_changes):
    """REP-13, FEED-10: tables and slots work after some shards have lost their changes."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    lose_changes(cluster, catalog_loses_changes)
    session = cluster.open_session()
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
    run_until_success(session, f"DROP TABLE {', '.join(CHANGES)}")
    check_promise(
        poll_until(lambda: try_create_slot(cluster, "new_feed"), 60), "expected a new slot"
    )
    query = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
    run_until_success(session, query)

"""An abandonment loses changes of partitioned tables and materialized views on some shards."""

import pytest

from harness.placements import read_placements
from harness.promises import check_equal
from integration.recovery.test_abandoned_schema_changes import run_until_success

ROW_COUNT = 100
ROWS = f"SELECT id, id % 2, id FROM generate_series(1, {ROW_COUNT}) id"
# The lost statements, by table. Each has the partitions NAME_0 and NAME_1.
CHANGES = {
    "attached": "ALTER TABLE attached ATTACH PARTITION attached_1 FOR VALUES IN (1)",
    "detached": "ALTER TABLE detached DETACH PARTITION detached_1;"
                "CREATE TABLE detached_2 PARTITION OF detached DEFAULT",
    "reattached": "ALTER TABLE reattached DETACH PARTITION reattached_1;"
                  "ALTER TABLE reattached ATTACH PARTITION reattached_1 DEFAULT",
    "retyped": "ALTER TABLE retyped ALTER code TYPE numeric",
    "moved": "SELECT undistribute_table('moved'); SELECT create_distributed_table('moved', 'code')",
}
# Some of these are on a shard that loses commits.
VIEWS = [f"totals_{index}" for index in range(8)]


def create_tables(session):
    for name in CHANGES:
        session.run_query(f"""
            CREATE TABLE {name} (id int, month int, code int, UNIQUE (code, month))
                PARTITION BY LIST (month);
            SELECT create_distributed_table('{name}', 'id');
            CREATE TABLE {name}_0 PARTITION OF {name} FOR VALUES IN (0);
            CREATE TABLE {name}_1 (LIKE {name});
            INSERT INTO {name}_0 {ROWS} WHERE id % 2 = 0;
            INSERT INTO {name}_1 {ROWS} WHERE id % 2 = 1;
            SELECT create_distributed_table('{name}_1', 'code')""")
        if name != "attached":
            session.run_query(f"ALTER TABLE {name} ATTACH PARTITION {name}_1 FOR VALUES IN (1)")
    for name in VIEWS:
        session.run_query(f"CREATE MATERIALIZED VIEW {name} (id, month, code) AS {ROWS}")


def list_surviving_ids(session, name):
    """Returns the ids in the tables whose names start with `name`, and in the first two alone."""
    tables = [name, f"{name}_1"]
    for table in tables:
        # This waits for the repair.
        run_until_success(session, f"ALTER TABLE {table} ALTER code SET DEFAULT 0")
    query = f"SELECT relname FROM pg_class WHERE relname LIKE '{name}%unconverted%'"
    saved_tables = [table for table, in run_until_success(session, query)]

    def list_ids(names):
        selects = " UNION ".join(f"SELECT id::int FROM {table}" for table in names)
        return [row_id for row_id, in run_until_success(session, selects + " ORDER BY 1")]

    return list_ids(tables + saved_tables), list_ids(tables)


@pytest.mark.parametrize("catalog_loses_changes", [False, True])
def test_abandonment_keeps_rows_of_partitions(start_cluster, catalog_loses_changes):
    """REP-13: each older row is in its table or in NAME_unconverted."""
    cluster = start_cluster(workers=4, shards=8, threads=1)
    session = cluster.open_session()
    create_tables(session)
    assert cluster.wait_for_catch_up()
    replicas = read_placements(session.connection)[0][1]
    (other_worker,) = set(cluster.list_nodes("worker")) - set(replicas)
    survivor = replicas[0] if catalog_loses_changes else other_worker
    lost_workers = replicas[1:]
    cluster.kill_nodes(survivor)
    for statements in [*CHANGES.values(), *(f"REFRESH MATERIALIZED VIEW {name}" for name in VIEWS)]:
        run_until_success(session, statements)
    cluster.kill_nodes(*lost_workers)
    cluster.start_node(survivor)
    for name in lost_workers:
        cluster.run_admin("abandon", name, "--accept-data-loss")
    for name in lost_workers:
        cluster.wipe_node(name)
        cluster.start_node(name)
    assert cluster.wait_for_catch_up(120)

    session = cluster.open_session()
    expected_ids = list(range(1, ROW_COUNT + 1))
    for name in CHANGES:
        surviving_ids, visible_ids = list_surviving_ids(session, name)
        check_equal((name, surviving_ids), (name, expected_ids))
        if name in ("retyped", "moved"):
            check_equal((name, visible_ids), (name, expected_ids))
        run_until_success(session, f"SELECT tessera_check_indexes('{name}')")
    for name in VIEWS:
        run_until_success(session, f"CREATE INDEX ON {name} (id)")
        query = f"SELECT ispopulated FROM pg_matviews WHERE matviewname = '{name}'"
        if run_until_success(session, query) == [(False,)]:
            run_until_success(session, f"REFRESH MATERIALIZED VIEW {name}")
        check_equal(run_until_success(session, f"SELECT count(*) FROM {name}"), [(ROW_COUNT,)])

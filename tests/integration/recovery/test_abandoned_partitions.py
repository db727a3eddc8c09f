"""An abandonment loses changes of partitioned tables and materialized views on some shards."""

import pytest

from harness.promises import check_equal
from integration.recovery.abandonment_support import (
    check_and_drop_tables,
    choose_roles,
    force_abandonments,
    lose_workers,
    read_rows,
    read_tables,
    run_until_success,
)

ROW_COUNT = 100
ROWS = f"SELECT id, id % 2, id FROM generate_series(1, {ROW_COUNT}) id"
# The lost statements, by table. Each has the partitions NAME_0 and NAME_1.
CHANGES = {
    "attached": "ALTER TABLE attached ATTACH PARTITION attached_1 FOR VALUES IN (1)",
    "detached": "ALTER TABLE detached DETACH PARTITION detached_1;"
                "CREATE TABLE detached_2 PARTITION OF detached DEFAULT",
    "reattached": "ALTER TABLE reattached DETACH PARTITION reattached_1;"
                  "ALTER TABLE reattached ATTACH PARTITION reattached_1 DEFAULT",
    "orphaned": "ALTER TABLE orphaned DETACH PARTITION orphaned_1; DROP TABLE orphaned",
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


@pytest.mark.parametrize("catalog_loses_changes", [False, True])
def test_partitions_keep_their_rows_or_refuse(start_cluster, catalog_loses_changes):
    """REP-13: no partition, detached table or materialized view serves only some of its rows."""
    cluster = start_cluster(workers=4, shards=8, threads=1)
    session = cluster.open_session()
    create_tables(session)
    names = [name + suffix for name in CHANGES for suffix in ("", "_0", "_1")]
    earlier_rows = read_tables(session, names)
    view_rows = read_tables(session, VIEWS)
    roles = choose_roles(cluster, session, catalog_loses_changes)
    cluster.kill_nodes(roles.survivor)
    for statements in [*CHANGES.values(), *(f"REFRESH MATERIALIZED VIEW {name}" for name in VIEWS)]:
        run_until_success(session, statements)
    later_rows = read_tables(session, names)
    lose_workers(cluster, roles)
    force_abandonments(cluster, roles, "public.attached")

    session = cluster.open_session()
    check_and_drop_tables(session, earlier_rows, later_rows)
    check_and_drop_tables(session, view_rows, view_rows, "MATERIALIZED VIEW")
    run_until_success(session, "CREATE TABLE attached AS SELECT 1")
    check_equal(read_rows(session, "TABLE attached"), [(1,)])

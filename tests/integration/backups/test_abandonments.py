"""Backups, archives and standbys after an abandonment, which can lose commits on some shards."""

import pytest

from harness.backups import run_follower
from harness.concurrency import wait_until
from harness.promises import check_equal
from integration.backups.archive_support import SMALL_CLUSTER, get_archive_status, wait_for_archive
from integration.recovery.abandonment_support import (
    LOST_TABLE_ERROR,
    choose_roles,
    force_abandonments,
    lose_workers,
    read_rows,
    run_until_success,
)
from integration.recovery.test_operator_runbooks import abandon_workers

ROW_COUNT = 100


@pytest.mark.slow
def test_lost_table_is_restored_from_the_archive(start_cluster, tmp_path):
    """BAK-1, REP-13: the archive stops at a lost table, and continues once that is restored."""
    source = start_cluster(workers=4, threads=1, coordinators=1)
    session = source.open_session()
    session.run_query(f"""
        CREATE TABLE orders (id int PRIMARY KEY, cents int);
        SELECT create_distributed_table('orders', 'id');
        INSERT INTO orders SELECT generate_series(1, {ROW_COUNT}), 1""")
    source.run_tool("archive", "start", tmp_path)
    roles = choose_roles(source, session, catalog_loses_commits=False)
    source.kill_nodes(roles.survivor)
    run_until_success(session, "ALTER TABLE orders ALTER cents TYPE numeric USING cents / 2.0")
    wait_for_archive(source)
    lose_workers(source, roles)
    force_abandonments(source, roles, "public.orders")
    check_equal(read_rows(session, "TABLE orders"), LOST_TABLE_ERROR)

    source.run_tool("restore", tmp_path, "--table", "orders", "--as", "restored_orders")
    run_until_success(session, "DROP TABLE orders; ALTER TABLE restored_orders RENAME TO orders")
    query = "SELECT gap_end_time IS NOT NULL FROM tessera_archive"
    wait_until(lambda: source.run_script(query, check=False) == "t", 120)
    wait_for_archive(source)

    target = start_cluster(**SMALL_CLUSTER)
    target.run_tool("restore", tmp_path, "--to-time", get_archive_status(source)["gap_end_time"])
    check_equal(target.run_script("SELECT count(*) FROM orders WHERE cents = 0.5"), str(ROW_COUNT))


@pytest.mark.slow
def test_standby_stops_after_its_own_abandonment(start_cluster, tmp_path):
    """Its position can be past lost rows, which no later segment has."""
    source, standby = (start_cluster(**SMALL_CLUSTER, shards=2) for _ in range(2))
    source.run_script("CREATE TABLE orders AS SELECT 1 AS id")
    source.run_tool("archive", "start", tmp_path)
    with run_follower(standby, tmp_path) as follower:
        abandon_workers(standby, ["worker-1"])
        check_equal(follower.wait(120), 1)
    result = standby.run_tool("restore", "--follow", tmp_path, check=False)
    assert result.returncode == 1 and "was abandoned" in result.stdout, result.stdout
    check_equal(standby.run_script("SELECT pg_promote(); TABLE orders").split(), ["t", "1"])

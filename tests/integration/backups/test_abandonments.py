"""Backups, archives and standbys after an abandonment, which can lose commits on some shards."""

import pytest

from harness.backups import run_follower
from harness.concurrency import wait_until
from harness.placements import read_placements
from harness.promises import check_equal
from integration.backups.archive_support import SMALL_CLUSTER, get_archive_status, wait_for_archive
from integration.recovery.test_abandoned_schema_changes import run_until_success
from integration.recovery.test_operator_runbooks import abandon_workers, try_abandonment

ROW_COUNT = 100


@pytest.mark.slow
def test_archive_waits_for_repair_of_lost_rewrite(start_cluster, tmp_path):
    """BAK-1: until the repair, some shards lack the relations that the catalog names."""
    source = start_cluster(workers=4, threads=1, coordinators=1)
    session = source.open_session()
    # The repair repeats the rewrite with its original now(), so `delay` slows only the repair.
    session.run_query(f"""
        CREATE FUNCTION delay(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(0.1) WHERE clock_timestamp() > now() + interval '15 s';
            RETURN $1; END $$;
        CREATE TABLE orders (id int PRIMARY KEY, cents int);
        SELECT create_distributed_table('orders', 'id');
        INSERT INTO orders SELECT generate_series(1, {ROW_COUNT}), 1""")
    source.run_tool("archive", "start", tmp_path)
    assert source.wait_for_catch_up()
    replica_names = read_placements(session.connection)[0][1]
    [survivor_name] = set(source.list_nodes("worker")) - set(replica_names)
    source.kill_nodes(survivor_name)
    run_until_success(session, "ALTER TABLE orders ALTER cents TYPE numeric USING delay(cents)")
    source.kill_nodes(*replica_names[1:])
    source.start_node(survivor_name)
    assert all(try_abandonment(source, name, 90) for name in replica_names[1:])
    query = "SELECT gap_end_time IS NOT NULL FROM tessera_archive"
    wait_until(lambda: source.run_script(query, check=False) == "t", 120)
    wait_for_archive(source)

    target = start_cluster(**SMALL_CLUSTER)
    target.run_tool("restore", tmp_path, "--to-time", get_archive_status(source)["gap_end_time"])
    check_equal(target.run_script("SELECT count(*) FROM orders"), str(ROW_COUNT))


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

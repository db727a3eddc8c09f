"""`tessera admin set-replicas`."""

from harness.placements import read_placements


def test_added_replicas_tolerate_failures_and_can_be_removed(start_cluster):
    cluster = start_cluster(workers=1, replicas=1, shards=8, coordinators=1, threads=1)
    cluster.run_script("CREATE TABLE items (id int PRIMARY KEY);"
                       "SELECT create_distributed_table('items', 'id');"
                       "INSERT INTO items SELECT generate_series(1, 1000)")
    for count, message in [(3, "cannot place 3 replicas"), (0, "expected 1 to 7")]:
        assert message in cluster.run_admin("set-replicas", count, check=False).stderr
    cluster.settings |= {"workers": 3, "replicas": None}
    cluster.start_nodes()
    cluster.run_admin("set-replicas", 3)
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes("worker-1")
    cluster.wipe_node("worker-1")
    cluster.run_script("INSERT INTO items VALUES (0)")
    cluster.start_nodes()

    cluster.run_admin("set-replicas", 2)
    cluster.stop_nodes()
    cluster.settings["replicas"] = 2
    cluster.start_nodes()
    placements = read_placements(cluster.open_connection())
    assert [len(placements[shard_id][1]) for shard_id in range(8)] == [2] * 8
    assert cluster.run_script("SELECT count(*) FROM items") == "1001"
    cluster.run_tool("check")

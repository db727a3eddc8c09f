"""Partitions in an archive."""

from harness.promises import check_equal
from integration.backups.archive_support import SMALL_CLUSTER, wait_for_archive

QUERY = """
SELECT tableoid::regclass, count(*), sum(id) FROM events GROUP BY 1 ORDER BY 2;
SELECT count(*) FROM events WHERE id = 7;
SELECT count(*) FROM detached"""


def test_restore_follows_partition_changes(start_cluster, tmp_path):
    """The table has no primary key, so a restore to another shard count generates new keys."""
    source = start_cluster(**SMALL_CLUSTER, shards=4)
    source.run_script("""
        CREATE TABLE events (id int, day int) PARTITION BY RANGE (day);
        SELECT create_distributed_table('events', 'id');
        CREATE TABLE dropped PARTITION OF events FOR VALUES FROM (0) TO (1);
        CREATE TABLE detached PARTITION OF events FOR VALUES FROM (1) TO (3);
        CREATE TABLE kept PARTITION OF events FOR VALUES FROM (3) TO (7);
        CREATE INDEX ON events (id);
        INSERT INTO events SELECT id, id % 7 FROM generate_series(1, 700) id;
        CREATE TABLE attached AS SELECT id, 9 AS day FROM generate_series(1, 50) id""")
    source.run_tool("archive", "start", tmp_path / "archive")
    source.run_script("""
        ALTER TABLE events ATTACH PARTITION attached DEFAULT;
        ALTER TABLE events DETACH PARTITION detached;
        UPDATE events SET day = 8 WHERE day = 6;
        DROP TABLE dropped""")
    wait_for_archive(source)
    expected = source.run_script(QUERY)
    source.run_tool("archive", "stop")
    source.kill_nodes()

    target = start_cluster(**SMALL_CLUSTER, shards=3)
    target.run_tool("restore", tmp_path / "archive")
    check_equal(target.run_script(QUERY), expected)
    check_equal(target.run_script("SELECT tessera_check_indexes('events')"), "450")

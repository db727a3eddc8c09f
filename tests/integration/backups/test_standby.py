"""`tessera restore --follow` and `--promote`."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime

import psycopg
import pytest

from harness.backups import run_follower, wait_for_standby
from harness.promises import check_equal
from harness.seeds import list_seeds
from integration.backups.archive_support import SMALL_CLUSTER, wait_for_archive
from integration.backups.test_archive_history import SCHEMA, WRITER_COUNT, History, inject_faults

TIMEOUT_SECONDS = 300
REPLAY_TIME_QUERY = "SELECT extract(epoch FROM pg_last_xact_replay_timestamp())::float8"
CREATE_ITEMS = """
CREATE TABLE items (id serial PRIMARY KEY, owner int, code int UNIQUE, tags int[],
                    rank int UNIQUE DEFERRABLE INITIALLY DEFERRED, period int4range,
                    EXCLUDE USING gist (owner WITH =, period WITH &&));
SELECT create_distributed_table('items', 'owner');
CREATE INDEX ON items USING gin (tags);
CREATE INDEX ON items ((code % 7)) WHERE rank > 10;
INSERT INTO items (owner, code, tags, rank, period)
    SELECT n, n, ARRAY[n, n % 5], n, int4range(n, n + 1) FROM generate_series(1, 2000) n"""
ITEMS_QUERY = "SELECT count(*), sum(hashtext(items::text)) FROM items"


@pytest.fixture
def clusters(start_cluster, tmp_path):
    """A source with `items` and an archive in `tmp_path`, and a new cluster."""
    source, standby = (start_cluster(**SMALL_CLUSTER, shards=4) for _ in range(2))
    source.run_script(CREATE_ITEMS)
    source.run_tool("archive", "start", tmp_path)
    return source, standby


def test_standby_maintains_all_kinds_of_indexes(clusters, tmp_path):
    source, standby = clusters
    with run_follower(standby, tmp_path):
        for script in [
            # Unique values and shards are exchanged between rows.
            "BEGIN; UPDATE items SET code = -code; UPDATE items SET code = 2001 + code,"
            " rank = 2001 - rank, owner = owner + 5000, tags = tags || 9 WHERE id % 3 < 3; COMMIT;"
            "DELETE FROM items WHERE id % 10 = 0; UPDATE items SET tags = '{1}' WHERE id % 9 = 0",
            "ALTER TABLE items ADD note text DEFAULT 'old';"
            "UPDATE items SET note = id WHERE id < 99;"
            "CREATE INDEX CONCURRENTLY by_note ON items (note); REINDEX INDEX items_code_key;"
            "UPDATE items SET code = code + 9000, note = 'new' WHERE id % 4 = 0",
            "REINDEX TABLE items; DROP INDEX CONCURRENTLY by_note; DELETE FROM items WHERE id < 50",
        ]:
            source.run_script(script)
            wait_for_standby(source, standby)
            assert standby.run_script(ITEMS_QUERY) == source.run_script(ITEMS_QUERY)
            standby.run_tool("check")


def test_standby_and_table_restore_follow_partitions(clusters, tmp_path):
    source, standby = clusters
    query = "SELECT count(*), sum(hashtext(t::text)) FROM {} t"
    with run_follower(standby, tmp_path):
        for script in [
            "CREATE TABLE sales (id int, day int, total int, PRIMARY KEY (id, day))"
            " PARTITION BY RANGE (day); SELECT create_distributed_table('sales', 'id');"
            "CREATE TABLE early PARTITION OF sales FOR VALUES FROM (0) TO (10);"
            "CREATE TABLE middle PARTITION OF sales FOR VALUES FROM (10) TO (20);"
            "CREATE INDEX ON sales (total); CREATE UNIQUE INDEX ON middle (total, id);"
            "INSERT INTO sales SELECT n, n % 20, n FROM generate_series(1, 1000) n;"
            "CREATE TABLE late (LIKE sales INCLUDING ALL);"
            "INSERT INTO late SELECT n, 25, n FROM generate_series(1, 100) n",
            "ALTER TABLE sales ATTACH PARTITION late FOR VALUES FROM (20) TO (30);"
            "BEGIN; UPDATE sales SET total = -total; TRUNCATE middle; COMMIT;"
            "INSERT INTO sales SELECT n, 15, -n FROM generate_series(1, 200) n",
            "BEGIN; UPDATE sales SET total = total + 5000;"
            " ALTER TABLE sales DETACH PARTITION early; COMMIT",
        ]:
            source.run_script(script)
            wait_for_standby(source, standby)
            for table in ("sales", "early", "late"):
                assert standby.run_script(query.format(table)) == source.run_script(
                    query.format(table))
            standby.run_tool("check")
    for table in ("sales", "middle"):
        source.run_tool("restore", tmp_path, "--table", table, "--as", f"old_{table}")
        assert source.run_script(query.format(f"old_{table}")) == source.run_script(
            query.format(table))
    source.run_tool("check")


def test_standby_invalidates_the_index_of_a_replaced_function(clusters, tmp_path):
    source, standby = clusters
    define_key = ("CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql"
                  " AS 'SELECT {}';")
    invalid_indexes_query = "SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid"
    invalid_indexes_query += " ORDER BY 1"
    create_index = ("CREATE INDEX by_key ON items ((5000 / get_key(code))); CREATE DOMAIN number"
                    " AS int; CREATE UNIQUE INDEX by_number ON items ((code::number + 1))")
    source.run_script(define_key.format("$1") + create_index)
    with run_follower(standby, tmp_path):
        wait_for_standby(source, standby)
        for script, expected_indexes in [
            # The source cannot rebuild the index, whose entries are therefore outdated.
            ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT;"
             + define_key.format("$1 - 7") + "COMMIT", "by_key"),
            (define_key.format("$1"), ""),
            # The new check refuses the row, and invalidates each index with a stored object.
            ("BEGIN; INSERT INTO items (owner, code) VALUES (1, -1);"
             "ALTER DOMAIN number ADD CHECK (VALUE > 0) NOT VALID; COMMIT", "by_key\nby_number"),
            ("REINDEX INDEX by_key; DROP INDEX by_number", ""),
        ]:
            source.run_script(script)
            wait_for_standby(source, standby)
            assert standby.run_script(ITEMS_QUERY) == source.run_script(ITEMS_QUERY)
            assert standby.run_script(invalid_indexes_query) == expected_indexes
            standby.run_tool("check")


def test_standby_refuses_writes_until_its_promotion(clusters, tmp_path):
    source, standby = clusters
    mode_query = ("SELECT pg_is_in_recovery(), current_setting('transaction_read_only'),"
                  " current_setting('in_hot_standby'), state FROM tessera_standby")
    with standby.open_connection() as connection, run_follower(standby, tmp_path) as follower:
        source.run_script("CREATE ROLE reader; GRANT SELECT ON items TO reader")
        wait_for_standby(source, standby)
        assert standby.run_script("SET ROLE reader; SELECT count(*) FROM items") == "2000"
        assert connection.execute(mode_query).fetchall() == [(True, "on", "on", "standby")]
        assert connection.info.parameter_status("in_hot_standby") == "on"
        for statement in [
            "DELETE FROM items", "SELECT FROM items FOR UPDATE", "SELECT nextval('items_id_seq')",
            "BEGIN READ WRITE; TRUNCATE items", "CREATE TEMPORARY TABLE scratch (id int)",
            "DROP TABLE items", "CREATE ROLE writer", "BEGIN; LOCK items", "REINDEX TABLE items",
            "NOTIFY orders", "SELECT pg_notify('orders', '')", "LISTEN orders",
        ]:
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                connection.execute(statement)
            connection.execute("ROLLBACK")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        assert "must be superuser" in standby.run_script(
            "SET ROLE reader; SELECT pg_promote()", check=False)

        # The standby's coordinators keep its mode through a restart.
        standby.kill_nodes()
        source.run_script("INSERT INTO items (owner) SELECT generate_series(9001, 9500)")
        standby.start_nodes()
        wait_for_standby(source, standby)
        assert standby.run_script(mode_query) == "t|on|on|standby"
        source_id = source.run_script("SELECT txid_current() FROM items LIMIT 1")
        assert standby.run_script("SELECT pg_promote()") == "t"
        assert follower.wait(TIMEOUT_SECONDS) == 0
    assert standby.run_script(mode_query) == "f|off|off|promoted"
    assert standby.run_script(
        f"INSERT INTO items (owner) VALUES (0) RETURNING id > 2500, txid_current() > {source_id},"
        f" txid_status({source_id})") == "t|t|"
    standby.run_script("".join(f"CREATE TABLE t{index} (id serial);" for index in range(5)))
    assert standby.run_script("SELECT count(*) - count(DISTINCT oid) FROM pg_class") == "0"
    assert "has been promoted" in standby.run_tool(
        "restore", "--follow", tmp_path, check=False).stdout
    assert "recovery is not in progress" in standby.run_script("SELECT pg_promote()", check=False)


def test_standby_stops_at_a_gap(clusters, start_cluster, tmp_path):
    source, standby = clusters
    other = start_cluster(**SMALL_CLUSTER, shards=5)
    assert "needs the source's 4 shards" in other.run_tool(
        "restore", "--follow", tmp_path, check=False).stdout
    assert "is not a standby" in other.run_tool(
        "restore", "--promote", tmp_path, check=False).stdout
    with run_follower(standby, tmp_path):
        source.run_script("DELETE FROM items WHERE id > 10")
    source.run_tool("archive", "stop")
    source.run_script("DELETE FROM items")
    source.run_tool("archive", "start", tmp_path)
    result = standby.run_tool("restore", "--follow", tmp_path, check=False)
    assert result.returncode == 1 and "the archive has a gap" in result.stdout
    assert standby.run_script("SELECT count(*), pg_is_in_recovery() FROM items") == "10|t"


def check_standby_reads(history, standby, is_finished):
    """Returns the number of snapshots that it has compared with `history`."""
    read_count = 0
    while not is_finished.wait(0.1):
        with suppress(psycopg.OperationalError), standby.open_connection(read_count) as connection:
            [min_time] = connection.execute(REPLAY_TIME_QUERY).fetchone()
            # As in PostgreSQL, a table that is replaced after the snapshot would be empty.
            connection.execute(
                "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK copies IN ACCESS SHARE MODE")
            restored_ids = history.check_invariants(connection)
            connection.execute("COMMIT")
            [max_time] = connection.execute(REPLAY_TIME_QUERY).fetchone()
            history.check_commit_times(restored_ids, min_time, max_time)
            read_count += 1
    return read_count


@pytest.mark.slow
@pytest.mark.parametrize("seed", list_seeds(1))
def test_standby_matches_a_history_with_faults(start_cluster, tmp_path, seed):
    """Each read has the source's transactions up to one time, each one entirely."""
    generator = random.Random(seed)
    source, standby = (start_cluster(threads=1, coordinators=2, shards=12) for _ in range(2))
    source.run_script(SCHEMA)
    source.run_tool("archive", "start", tmp_path, "--base-interval=7s")
    history = History(source, seed)
    is_reading_finished = threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT + 3) as executor:
        clients = [executor.submit(history.run_transfers, index) for index in range(WRITER_COUNT)]
        clients.append(executor.submit(history.run_migrations))
        try:
            with run_follower(standby, tmp_path):
                reader = executor.submit(check_standby_reads, history, standby, is_reading_finished)
                source_faults = executor.submit(inject_faults, source, random.Random(seed))
                for name in generator.sample(standby.list_nodes("worker"), 1) + standby.list_nodes(
                        "coordinator"):
                    standby.kill_nodes(name)
                    wait_for_archive(source)
                    standby.start_nodes()
                    wait_for_standby(source, standby)
            # Two followers apply each segment once.
            with run_follower(standby, tmp_path), run_follower(standby, tmp_path):
                source_faults.result()
                wait_for_standby(source, standby)
            end_time = datetime.fromisoformat(wait_for_archive(source)).timestamp()
            source.kill_nodes()
        finally:
            history.is_finished.set()
            is_reading_finished.set()
    for client in clients:
        client.result()
    assert reader.result() > 0

    standby.run_tool("restore", "--promote", tmp_path)
    with standby.open_connection() as connection:
        [replay_time] = connection.execute(REPLAY_TIME_QUERY).fetchone()
        check_equal(replay_time >= end_time, True)
        history.check_restored_cluster(connection, replay_time)
    standby.run_tool("check")

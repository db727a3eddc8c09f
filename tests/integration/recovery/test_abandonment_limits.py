"""The repair after an abandonment, and the rows that it retains."""

import subprocess
import time

import pytest

from harness.concurrency import poll_until
from harness.placements import read_placements
from harness.promises import check_equal, check_promise, intermittent_bug, known_bug
from integration.recovery.test_abandoned_schema_changes import run_until_success

pytestmark = pytest.mark.exclusive

CREATION = (
    "CREATE TABLE orders (id int PRIMARY KEY, tenant int);"
    "INSERT INTO orders SELECT id, id + 5000 FROM generate_series(1, 200) id"
)
DISTRIBUTION = "SELECT create_distributed_table('orders', 'tenant')"


def lose_statements(cluster, session, statements, catalog_loses_commits):
    """Runs `statements`, and returns the shards that have not lost them."""
    assert cluster.wait_for_catch_up()
    placements = read_placements(session.connection)
    replicas = placements[0][1]
    (other_worker,) = set(cluster.list_nodes("worker")) - set(replicas)
    survivor = replicas[0] if catalog_loses_commits else other_worker
    lost_workers = replicas[1:]
    cluster.kill_nodes(survivor)
    for statement in statements:
        run_until_success(session, statement)
    cluster.kill_nodes(*lost_workers)
    cluster.start_node(survivor)
    for name in lost_workers:
        cluster.run_admin("abandon", name, "--accept-data-loss")
    for name in lost_workers:
        cluster.wipe_node(name)
        cluster.start_node(name)
    assert cluster.wait_for_catch_up(120)
    affected_workers = {survivor, *lost_workers}
    return [shard for shard, (_, names) in placements.items() if set(names) != affected_workers]


def test_replay_restores_rows_deleted_on_intact_shards(start_cluster):
    """REP-13: a shard that has lost no commit keeps its deletions."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    # Some of these tables start on a shard that loses the distribution.
    names = [f"orders_{index}" for index in range(16)]
    for name in names:
        session.run_query(CREATION.replace("orders", name))
    statements = [
        text.replace("orders", name)
        for name in names
        for text in (DISTRIBUTION, "DELETE FROM orders")
    ]
    intact_shards = lose_statements(cluster, session, statements, catalog_loses_commits=False)
    query = (
        "SELECT count(*) FROM {0} WHERE"
        " get_shard_id_for_distribution_column('{0}', tenant) = ANY (ARRAY{1})"
    )
    row_counts = [run_until_success(session, query.format(name, intact_shards)) for name in names]
    check_equal(row_counts, [[(0,)]] * len(names))


def test_duplicate_primary_key_keeps_lost_column(start_cluster):
    """REP-13: a new column has no values of a column that the catalog has lost."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    session.run_query(CREATION)
    session.run_query(DISTRIBUTION)
    statements = [
        "ALTER TABLE orders ADD fee int",
        "DELETE FROM orders",
        "INSERT INTO orders SELECT id, id, 1 FROM generate_series(1, 200) id",
    ]
    lose_statements(cluster, session, statements, catalog_loses_commits=True)
    assert run_until_success(session, "SELECT count(*) > count(DISTINCT id) FROM orders")[0][0]
    run_until_success(session, "ALTER TABLE orders ADD discount int")
    check_equal(run_until_success(session, "SELECT count(discount) FROM orders"), [(0,)])


@pytest.mark.parametrize("catalog_loses_commits", [False, True])
def test_repair_recomputes_null_of_replaced_function(start_cluster, catalog_loses_commits):
    """REP-13: a lost ADD COLUMN does not change the values of another column."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    function = """CREATE OR REPLACE FUNCTION get_bonus(id int) RETURNS int IMMUTABLE
        LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"""
    session.run_query(function.format("NULL"))
    session.run_query(f"{CREATION}; {DISTRIBUTION}")
    session.run_query("ALTER TABLE orders ADD bonus int GENERATED ALWAYS AS (get_bonus(id)) STORED")
    session.run_query(function.format("id"))
    statements = ["ALTER TABLE orders ADD fee int"]
    lose_statements(cluster, session, statements, catalog_loses_commits)
    check_equal(run_until_success(session, "SELECT count(bonus) FROM orders"), [(0,)])


@known_bug
def test_unrepeatable_rewrite_sets_rows_aside(start_cluster):
    """REP-13: a table keeps its rows if a rewrite is lost together with the update before it."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    session.run_query(CREATION.replace("tenant int", "tenant text"))
    session.run_query("SELECT create_distributed_table('orders', 'id')")
    session.run_query("UPDATE orders SET tenant = 'none'")
    statements = [
        "UPDATE orders SET tenant = '0'",
        "ALTER TABLE orders ALTER tenant TYPE int USING tenant::int",
    ]
    lose_statements(cluster, session, statements, catalog_loses_commits=False)
    check_equal(run_until_success(session, "SELECT count(*) FROM orders"), [(200,)])


@known_bug
def test_random_keys_before_redistribution_lose_updates(start_cluster):
    """REP-13: intact shards keep their updates after lost rewrites with random keys."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    session.run_query(CREATION)
    session.run_query("SELECT create_distributed_table('orders', 'id')")
    statements = [
        "ALTER TABLE orders ALTER id TYPE uuid USING gen_random_uuid()",
        "ALTER TABLE orders ALTER id TYPE text",
        "UPDATE orders SET tenant = 0",
    ]
    lose_statements(cluster, session, statements, catalog_loses_commits=False)
    check_equal(run_until_success(session, "SELECT min(tenant), count(*) FROM orders"), [(0, 200)])


def lose_key_update(cluster, has_lost_key):
    """Loses a change of the primary keys and a distribution. Returns a session and table names."""
    session = cluster.open_session()
    # Some of these tables start on a shard that loses the statements.
    names = [f"orders_{index}" for index in range(16)]
    creation = CREATION
    statements = ["UPDATE orders SET id = id - 1", DISTRIBUTION]
    if has_lost_key:
        creation += "; ALTER TABLE orders DROP id"
        statements.insert(0, "ALTER TABLE orders ADD id serial PRIMARY KEY")
    for name in names:
        session.run_query(creation.replace("orders", name))
    statements = [text.replace("orders", name) for name in names for text in statements]
    lose_statements(cluster, session, statements, catalog_loses_commits=False)
    return session, names


def check_each_row_once(session, names):
    query = "SELECT count(*), count(DISTINCT tenant) FROM "
    counts = [run_until_success(session, query + name) for name in names]
    check_equal(counts, [[(200, 200)]] * len(names))


def list_remaining_tenants(session, name):
    """Returns the distinct tenants in the table `name` and in its saved rows, ascending."""
    rows = set(run_until_success(session, f"SELECT tenant FROM {name}"))
    query = f"SELECT tablename FROM pg_tables WHERE tablename ~ '^{name}_unconverted'"
    for (saved_name,) in run_until_success(session, query):
        rows.update(run_until_success(session, f"SELECT tenant::int FROM {saved_name}"))
    return sorted(tenant for (tenant,) in rows)


def test_update_of_lost_serial_key_keeps_each_row_once(start_cluster):
    """REP-13: the replay does not identify rows by keys that a lost rewrite has drawn."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    check_each_row_once(*lose_key_update(cluster, has_lost_key=True))


def test_lost_key_update_saves_omitted_rows(start_cluster):
    """REP-13: a row whose key a manifest lists for another row is in NAME_unconverted."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session, names = lose_key_update(cluster, has_lost_key=False)
    for name in names:
        check_equal(list_remaining_tenants(session, name), list(range(5001, 5201)))


@known_bug
def test_lost_key_update_repeats_and_omits_rows(start_cluster):
    """REP-13: a table has each row once after a lost update of its keys and a lost distribution."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    check_each_row_once(*lose_key_update(cluster, has_lost_key=False))


def test_repair_saves_row_whose_text_is_too_large(start_cluster):
    """REP-13: the repair saves a row whose text exceeds the maximum row size."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    session.run_query(f"{CREATION}; ALTER TABLE orders ADD content bytea")
    session.run_query("SELECT create_distributed_table('orders', 'id')")
    assert cluster.wait_for_catch_up()
    placements = read_placements(session.connection)
    intact_shards = [
        shard for shard, (_, names) in placements.items() if set(names) != set(placements[0][1])
    ]
    content_bytes = 17 << 20
    # The rewrite moves this row from shard 0 to a shard that keeps its deletion.
    ((key,),) = run_until_success(
        session,
        "SELECT min(id) FROM orders WHERE get_shard_id_for_distribution_column('orders', id) = 0"
        f" AND get_shard_id_for_distribution_column('orders', -id) = ANY (ARRAY{intact_shards})",
    )
    session.run_query(
        f"UPDATE orders SET content = convert_to(repeat('x', {content_bytes}), 'UTF8')"
        f" WHERE id = {key}"
    )
    statements = [
        "ALTER TABLE orders ALTER id TYPE int USING -id",
        f"DELETE FROM orders WHERE id = -{key}",
    ]
    lose_statements(cluster, session, statements, catalog_loses_commits=True)
    check_equal(run_until_success(session, "SELECT count(*) FROM orders"), [(199,)])
    query = "SELECT length(content) FROM orders_unconverted"
    check_equal(run_until_success(session, query), [(content_bytes,)])


def test_dropped_table_keeps_former_rows(start_cluster):
    """DROP TABLE frees the rows from before a rewrite while a worker is dead."""
    cluster = start_cluster(workers=3, shards=4, threads=1)
    session = cluster.open_session()
    # Workers reclaim a dropped relation at once only if it has 32 MiB.
    session.run_query(
        "CREATE TABLE events AS SELECT (SELECT string_agg(md5(id || ' ' || part), '')"
        " FROM generate_series(1, 30) part) AS payload FROM generate_series(1, 50000) id"
    )
    cluster.kill_nodes("worker-3")
    run_until_success(session, "ALTER TABLE events ALTER payload TYPE text USING payload || ''")
    run_until_success(session, "DROP TABLE events")

    def has_freed_space():
        run_until_success(session, "VACUUM FULL")
        query = "SELECT sum(size_bytes) < 2e6 FROM tessera_shards"
        return run_until_success(session, query)[0][0]

    check_promise(poll_until(has_freed_space, 20), "expected under 2 MB of table files")


def continue_with_older_copy(cluster, session, statement, survivor, lost_workers):
    """Continues with a `survivor` from before `statement`, which all replicas have had."""
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes(survivor)
    subprocess.run(["cp", "-a", survivor, "copy"], cwd=cluster.directory, check=True)
    cluster.start_node(survivor)
    assert cluster.wait_for_catch_up()
    run_until_success(session, statement)
    # Nothing shows when the source has been dropped. All rows survive before that.
    time.sleep(5)

    cluster.kill_nodes(survivor, *lost_workers)
    cluster.wipe_node(survivor)
    subprocess.run(["cp", "-aT", "copy", survivor], cwd=cluster.directory, check=True)
    cluster.start_node(survivor)
    for name in lost_workers:
        cluster.run_admin("abandon", name, "--accept-data-loss")


def count_rows_with_older_copy(cluster, statement, copy_has_catalog):
    session = cluster.open_session()
    session.run_query(CREATION)
    session.run_query("SELECT create_distributed_table('orders', 'id')")
    assert cluster.wait_for_catch_up()
    replicas = read_placements(session.connection)[0][1]
    (other_worker,) = set(cluster.list_nodes("worker")) - set(replicas)
    survivor = replicas[0] if copy_has_catalog else other_worker
    continue_with_older_copy(cluster, session, statement, survivor, replicas[1:])
    return run_until_success(session, "SELECT count(tenant) FROM orders")[0][0]


@pytest.mark.parametrize("copy_has_catalog", [False, True])
def test_older_copy_keeps_rows_of_rewritten_table(start_cluster, copy_has_catalog):
    """REP-13: a survivor from before a completed rewrite costs no earlier row on any shard."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    statement = "ALTER TABLE orders ALTER tenant TYPE numeric"
    check_equal(count_rows_with_older_copy(cluster, statement, copy_has_catalog), 200)


@intermittent_bug
def test_older_copy_loses_rows_of_redistributed_table(start_cluster):
    """REP-13: a survivor from before a completed change of shards costs no earlier row."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    statement = "ALTER TABLE orders ALTER id TYPE text"
    check_equal(count_rows_with_older_copy(cluster, statement, copy_has_catalog=False), 200)


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("copy_has_catalog", [False, True])
@pytest.mark.parametrize("key_clause", ["PRIMARY KEY", ""])
def test_older_copy_keeps_each_row_that_a_disk_has(
    start_cluster, replica_count, copy_has_catalog, key_clause
):
    """REP-13: a row is lost only if its old shard has dropped it, and its new one is the copy."""
    cluster = start_cluster(workers=replica_count + 1, replicas=replica_count, shards=16, threads=1)
    session = cluster.open_session()
    session.run_query(CREATION.replace("PRIMARY KEY", key_clause))
    session.run_query("SELECT create_distributed_table('orders', 'id')")
    assert cluster.wait_for_catch_up()
    placements = read_placements(session.connection)
    replicas = placements[0][1]
    (other_worker,) = set(cluster.list_nodes("worker")) - set(replicas)
    survivor = replicas[0] if copy_has_catalog else other_worker
    affected_workers = {survivor, *replicas[1:]}
    copied_shards = {
        shard for shard, (_, names) in placements.items() if set(names) == affected_workers
    }
    shard_rows = session.run_query(
        "SELECT tenant, get_shard_id_for_distribution_column('orders', id),"
        " get_shard_id_for_distribution_column('orders', tenant) FROM orders ORDER BY tenant"
    )
    expected_rows = [
        (tenant,)
        for tenant, old_shard, new_shard in shard_rows
        if old_shard in copied_shards or new_shard not in copied_shards
    ]
    assert len(expected_rows) < len(shard_rows)
    statement = "ALTER TABLE orders ALTER id TYPE int USING tenant"
    continue_with_older_copy(cluster, session, statement, survivor, replicas[1:])
    rows = run_until_success(session, "SELECT tenant FROM orders ORDER BY 1")
    # The others remain too if the source has not been dropped yet.
    check_equal(sorted({*rows, *expected_rows}), rows)


def test_single_replica_cannot_be_abandoned(start_cluster):
    """REP-13: with one replica, only a worker without shards is abandoned, which loses nothing."""
    cluster = start_cluster(workers=3, replicas=1, shards=6, threads=1)
    session = cluster.open_session()
    session.run_query(f"{CREATION}; {DISTRIBUTION}")
    cluster.run_admin("drain", "worker-3")
    run_until_success(session, "ALTER TABLE orders ALTER id TYPE uuid USING gen_random_uuid()")
    run_until_success(session, "ALTER TABLE orders ALTER tenant TYPE text")
    query = "SELECT id, tenant FROM orders ORDER BY id"
    expected_rows = run_until_success(session, query)
    cluster.kill_nodes("worker-2", "worker-3")
    cluster.run_admin("abandon", "worker-3", "--accept-data-loss")
    result = cluster.run_admin("abandon", "worker-2", "--accept-data-loss", check=False)
    check_promise("last replica" in result.stderr, f"expected a refusal; got {result.stderr}")
    cluster.start_node("worker-2")
    check_equal(run_until_success(session, query), expected_rows)
    run_until_success(session, "INSERT INTO orders VALUES (gen_random_uuid(), 'new')")
    run_until_success(session, "SELECT undistribute_table('orders')")
    check_equal(run_until_success(session, "SELECT count(*) FROM orders"), [(201,)])


def test_rewrite_refuses_row_of_maximum_size(start_cluster):
    """A rewrite keeps a row of 32 MiB, although it appends the shard's id to a generated key."""
    session = start_cluster(workers=3, shards=4, threads=1, memory_mib=2048).open_session()
    session.run_query(
        "CREATE TABLE documents (id int, body text);"
        "SELECT create_distributed_table('documents', 'id'); TRUNCATE documents"
    )
    session.run_query(f"INSERT INTO documents VALUES (1, repeat('x', {(32 << 20) - 24}))")
    run_until_success(session, "SELECT undistribute_table('documents')")
    run_until_success(session, "UPDATE documents SET id = 2")
    check_equal(session.try_query("UPDATE documents SET body = body || 'x'"), "ERROR 54000")

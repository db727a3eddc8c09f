"""The refusals of `tessera admin abandon`, and the tables after it accepts their loss."""

import subprocess

import pytest

from harness.concurrency import poll_until
from harness.promises import check_equal, check_promise
from integration.recovery.abandonment_support import (
    LOST_TABLE_ERROR,
    check_and_drop_tables,
    check_refusal,
    choose_roles,
    force_abandonments,
    lose_workers,
    read_rows,
    read_tables,
    run_until_success,
)

pytestmark = pytest.mark.exclusive

CREATION = (
    "CREATE TABLE orders (id int PRIMARY KEY, tenant int);"
    "INSERT INTO orders SELECT id, id + 5000 FROM generate_series(1, 200) id;"
)
DISTRIBUTION = "SELECT create_distributed_table('orders', 'tenant');"
KEY_DISTRIBUTION = "SELECT create_distributed_table('orders', 'id');"
BONUS_FUNCTION = """CREATE OR REPLACE FUNCTION orders_bonus(id int) RETURNS int IMMUTABLE
    LANGUAGE plpgsql AS 'BEGIN RETURN {}; END';"""
# By name, the statements that all replicas have, and the lost ones.
CASES = {
    "deleted": (CREATION, [DISTRIBUTION, "DELETE FROM orders"]),
    "repeated_keys": (
        CREATION + DISTRIBUTION,
        [
            "ALTER TABLE orders ADD fee int",
            "DELETE FROM orders",
            "INSERT INTO orders SELECT id, id, 1 FROM generate_series(1, 200) id",
        ],
    ),
    "replaced_function": (
        BONUS_FUNCTION.format("NULL") + CREATION + DISTRIBUTION
        + "ALTER TABLE orders ADD bonus int GENERATED ALWAYS AS (orders_bonus(id)) STORED;"
        + BONUS_FUNCTION.format("id"),
        ["ALTER TABLE orders ADD fee int"],
    ),
    "unrepeatable_rewrite": (
        CREATION.replace("tenant int", "tenant text") + KEY_DISTRIBUTION
        + "UPDATE orders SET tenant = 'none'",
        ["UPDATE orders SET tenant = '0'", "ALTER TABLE orders ALTER tenant TYPE int USING 0"],
    ),
    "random_keys": (
        CREATION + KEY_DISTRIBUTION,
        [
            "ALTER TABLE orders ALTER id TYPE uuid USING gen_random_uuid()",
            "ALTER TABLE orders ALTER id TYPE text",
            "UPDATE orders SET tenant = 0",
        ],
    ),
    "key_update": (CREATION, ["UPDATE orders SET id = id - 1", DISTRIBUTION]),
    "serial_key_update": (
        CREATION + "ALTER TABLE orders DROP id",
        [
            "ALTER TABLE orders ADD id serial PRIMARY KEY",
            "UPDATE orders SET id = id - 1",
            DISTRIBUTION,
        ],
    ),
    "negated_keys": (
        CREATION + KEY_DISTRIBUTION,
        ["ALTER TABLE orders ALTER id TYPE int USING -id", "DELETE FROM orders WHERE id = -1"],
    ),
}
# Only some tables start on a shard that loses the statements.
COPY_COUNT = 3


def run_cases_without_survivor(cluster, session, catalog_loses_commits):
    """Returns the roles of the workers, and the rows of the tables before and after."""
    tables = {f"{name}_{index}": CASES[name] for name in CASES for index in range(COPY_COUNT)}
    for name, (creation, _) in tables.items():
        session.run_query(creation.replace("orders", name))
    earlier_rows = read_tables(session, tables)
    roles = choose_roles(cluster, session, catalog_loses_commits)
    cluster.kill_nodes(roles.survivor)
    for name, (_, statements) in tables.items():
        for statement in statements:
            run_until_success(session, statement.replace("orders", name))
    return roles, earlier_rows, read_tables(session, tables)


def test_refused_abandonment_loses_nothing(start_cluster):
    """REP-13: the command names the tables, which have all rows once the worker has returned."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    roles, _, later_rows = run_cases_without_survivor(cluster, session, catalog_loses_commits=True)
    lose_workers(cluster, roles)
    check_refusal(cluster, roles, "tessera restore", *(f"public.{name}" for name in later_rows))
    cluster.start_node(roles.lost_workers[-1])
    check_equal(read_tables(session, later_rows), later_rows)


def test_abandonment_after_catch_up_loses_nothing(start_cluster):
    """REP-13: a worker that has missed schema changes counts again after `tessera admin wait`."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    roles, _, later_rows = run_cases_without_survivor(cluster, session, catalog_loses_commits=True)
    cluster.start_node(roles.survivor)
    assert cluster.wait_for_catch_up()
    cluster.kill_nodes(roles.survivor)
    lose_workers(cluster, roles)
    for name in roles.lost_workers:
        cluster.run_admin("abandon", name, "--accept-data-loss")
    check_equal(read_tables(session, later_rows), later_rows)


@pytest.mark.parametrize("catalog_loses_commits", [False, True])
def test_forced_abandonment_leaves_no_partial_table(start_cluster, catalog_loses_commits):
    """REP-13: each table has all rows from before or after the lost statements, or refuses."""
    cluster = start_cluster(workers=4, shards=16, threads=1)
    session = cluster.open_session()
    session.run_query((CREATION + DISTRIBUTION).replace("orders", "unchanged"))
    roles, earlier_rows, later_rows = run_cases_without_survivor(
        cluster, session, catalog_loses_commits
    )
    lose_workers(cluster, roles)
    force_abandonments(cluster, roles, "public.random_keys_0")
    check_equal(read_rows(session, "TABLE random_keys_0"), LOST_TABLE_ERROR)
    for function in ("tessera_check_indexes", "tessera_check_replicas"):
        check_equal(read_rows(session, f"SELECT {function}('random_keys_0')"), LOST_TABLE_ERROR)
    check_equal(read_rows(session, "SELECT count(*) FROM unchanged"), [(200,)])
    check_and_drop_tables(session, earlier_rows, later_rows)


def test_dropped_table_frees_former_rows(start_cluster):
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


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("copy_has_catalog", [False, True])
def test_older_copy_is_refused_and_serves_no_partial_table(
    start_cluster, replica_count, copy_has_catalog
):
    """REP-13: the survivor is a copy from before rewrites that all replicas have had."""
    cluster = start_cluster(workers=replica_count + 1, replicas=replica_count, shards=16, threads=1)
    session = cluster.open_session()
    changes = {
        "retyped": ("PRIMARY KEY", "ALTER tenant TYPE numeric"),
        "rehashed": ("PRIMARY KEY", "ALTER id TYPE text"),
        "rekeyed": ("PRIMARY KEY", "ALTER id TYPE int USING tenant"),
        "keyless": ("", "ALTER id TYPE int USING tenant"),
        "unchanged": ("PRIMARY KEY", None),
    }
    for name, (key_clause, _) in changes.items():
        creation = CREATION.replace("PRIMARY KEY", key_clause) + KEY_DISTRIBUTION
        session.run_query(creation.replace("orders", name))
    roles = choose_roles(cluster, session, copy_has_catalog)
    cluster.kill_nodes(roles.survivor)
    subprocess.run(["cp", "-a", roles.survivor, "copy"], cwd=cluster.directory, check=True)
    cluster.start_node(roles.survivor)
    assert cluster.wait_for_catch_up()
    for name, (_, change) in changes.items():
        if change:
            run_until_success(session, f"ALTER TABLE {name} {change}")
    assert cluster.wait_for_catch_up()

    cluster.kill_nodes(roles.survivor, *roles.lost_workers)
    cluster.wipe_node(roles.survivor)
    subprocess.run(["cp", "-aT", "copy", roles.survivor], cwd=cluster.directory, check=True)
    cluster.start_node(roles.survivor)
    force_abandonments(cluster, roles, "an older copy")
    for name, (_, change) in changes.items():
        rows = read_rows(session, f"SELECT count(*) FROM {name}")
        check_equal((name, rows), (name, LOST_TABLE_ERROR if change else [(200,)]))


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

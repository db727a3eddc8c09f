"""Faults that no process can detect; see journal/undetectable-faults.md."""

import signal
import subprocess
import time

import pytest

from harness.preload import build_clock_fault_environment, set_clock_offsets
from harness.promises import check_promise, known_bug
from harness.session import retry_query
from integration.recovery.test_copied_directories import (
    commit_after_copies, start_cluster_with_table,
)
from integration.recovery.test_lost_majorities import (
    LOST_WORKERS, abandon_worker, check_row_or_refusal,
)

pytestmark = [pytest.mark.namespaces, pytest.mark.exclusive]

COUNT_QUERY = "SELECT count(*) FROM items WHERE id = 1"
INSERTION = "INSERT INTO items VALUES (1) ON CONFLICT DO NOTHING"
FUNCTION = "CREATE OR REPLACE FUNCTION get_number() RETURNS int LANGUAGE sql AS 'SELECT {}'"
VIEW = "CREATE OR REPLACE VIEW numbers AS SELECT {} AS number"


def isolate_nodes(cluster, names):
    cluster.block_links(names, [name for name in cluster.list_nodes() if name not in names])


@known_bug
def test_block_images_without_witnesses_lose_commits(start_partitioned_cluster):
    """P1: a shard refuses two images of running workers, after all processes have died."""
    cluster = start_cluster_with_table(start_partitioned_cluster)
    commit_after_copies(cluster, cluster.open_session())
    cluster.kill_nodes("coordinator-1")
    for name in LOST_WORKERS:
        subprocess.run(["cp", "-a", f"{name}.image/.", name], cwd=cluster.directory, check=True)
    cluster.restart_nodes(*cluster.list_exited_nodes())
    assert cluster.wait_for_catch_up()
    check_row_or_refusal(cluster.open_session())


@pytest.mark.parametrize("worker_count", [
    pytest.param(5, id="minority_of_quorum"),
    pytest.param(3, id="majority_of_quorum", marks=known_bug),
])
def test_isolated_abandoned_workers_confirm_commits(start_partitioned_cluster, worker_count):
    """P1, REP-7: two abandoned workers that run beside a coordinator confirm no commit."""
    cluster = start_partitioned_cluster(workers=worker_count, shards=1, coordinators=1)
    session = cluster.open_session()
    session.run_query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    assert cluster.wait_for_catch_up()
    primary, replicas = session.run_query(
        "SELECT primary_worker, replica_workers::text[] FROM tessera_shards")[0]
    lost_workers = [primary, next(name for name in replicas if name != primary)]
    isolate_nodes(cluster, [*lost_workers, "coordinator-1"])
    for name in lost_workers:
        abandon_worker(cluster, name)
    result = session.try_query("INSERT INTO items VALUES (2)")
    check_promise(result.sqlstate is not None, "expected an error; got a commit")


@pytest.mark.parametrize("query, change", [
    pytest.param(COUNT_QUERY, INSERTION, id="table"),
    pytest.param(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {COUNT_QUERY}", INSERTION, id="snapshot"),
    pytest.param("SELECT count(*) FROM (SELECT FROM items WHERE id = 1 FOR UPDATE) locked",
                 INSERTION, id="lock"),
    pytest.param("BEGIN; UPDATE items SET amount = amount WHERE id = 2 RETURNING amount",
                 "UPDATE items SET amount = 1 WHERE id = 2", id="write"),
    pytest.param("SELECT get_number()", FUNCTION.format(1), id="function"),
    pytest.param("TABLE numbers", VIEW.format(1), id="view"),
    pytest.param("SELECT pg_notification_queue_usage()", "NOTIFY events", id="notify_queue"),
    pytest.param("SET LOCAL ROLE clerk; SELECT 0", "DROP ROLE clerk", id="role"),
    pytest.param("SET LOCAL ROLE clerk; SELECT (nextval('ids') > 1000)::int",
                 "SELECT setval('ids', 1000)", id="sequence_of_ordinary_role"),
    pytest.param("SELECT (nextval('ids') > 1000)::int", "SELECT setval('ids', 1000)",
                 id="sequence"),
])
def test_stopped_clocks_extend_lease(
        start_partitioned_cluster, tmp_path, monkeypatch, query, change):
    """P6: no read is stale after a hypervisor has paused a primary and a coordinator."""
    paused_nodes = ["worker-1", "coordinator-2"]
    for name in paused_nodes:
        set_clock_offsets(tmp_path, name)
    for name, value in build_clock_fault_environment(tmp_path).items():
        monkeypatch.setenv(name, value)
    cluster = start_partitioned_cluster(workers=3, shards=1)
    writer, reader = cluster.open_session(0), cluster.open_session(1)
    writer.run_query("CREATE TABLE items (id int PRIMARY KEY, amount int); " + FUNCTION.format(0))
    writer.run_query("INSERT INTO items VALUES (2, 0)")
    writer.run_query("CREATE ROLE clerk; CREATE SEQUENCE ids CACHE 100; " + VIEW.format(0))
    writer.run_query("GRANT USAGE ON SEQUENCE ids TO PUBLIC")
    writer.run_query("SELECT tessera_move_shard(0, 'worker-1')")
    assert cluster.wait_for_catch_up()
    assert reader.fetch_value(query) == 0
    reader.run_query("ROLLBACK")

    pause_time = time.monotonic_ns()
    cluster.pause_nodes(*paused_nodes)
    isolate_nodes(cluster, paused_nodes)
    assert not retry_query(writer, change, 60).sqlstate
    future = reader.start_query(query)
    offset = pause_time - time.monotonic_ns()
    for name in paused_nodes:
        set_clock_offsets(tmp_path, name, wall_offset=offset, monotonic_offset=offset)
    cluster.signal_nodes(signal.SIGCONT, *paused_nodes)
    check_promise(future.result().rows != [(0,)], "expected the committed row or an error")


def test_transactions_of_one_message_confirm_lease(
        start_partitioned_cluster, tmp_path, monkeypatch):
    """P6: a transaction calls no function that is older than what its predecessor has read."""
    name = "coordinator-2"
    set_clock_offsets(tmp_path, name)
    for variable, value in build_clock_fault_environment(tmp_path).items():
        monkeypatch.setenv(variable, value)
    cluster = start_partitioned_cluster(workers=3, shards=1)
    writer, reader = cluster.open_session(0), cluster.open_session(1)
    writer.run_query(FUNCTION.format(0) + """;
        CREATE TABLE items (amount int); INSERT INTO items VALUES (0);
        CREATE PROCEDURE read_numbers(INOUT stored int, INOUT called int) LANGUAGE plpgsql AS $$
        BEGIN
            PERFORM pg_sleep(0.05), get_number(); COMMIT;
            SELECT amount INTO stored FROM items; COMMIT;
            called := get_number();
        END $$""")
    time.sleep(1)
    assert reader.run_query("CALL read_numbers(0, 0)") == [(0, 0)]
    future = reader.start_query("CALL read_numbers(0, 0)", delay_seconds=0.02)
    pause_time = time.monotonic_ns()
    cluster.pause_nodes(name)
    reachable_nodes = [name, *cluster.list_nodes("worker")]
    cluster.block_links([name], sorted(set(cluster.list_nodes()) - set(reachable_nodes)))
    writer.run_query(FUNCTION.format(1))
    writer.run_query("UPDATE items SET amount = 1")
    offset = pause_time - time.monotonic_ns()
    set_clock_offsets(tmp_path, name, wall_offset=offset, monotonic_offset=offset)
    cluster.signal_nodes(signal.SIGCONT, name)
    check_promise(future.result().rows != [(1, 0)], "expected the new function after the new row")

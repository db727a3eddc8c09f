"""Moves shards, and adds, drains, removes and replaces workers, on real processes."""

import os
import pty
import shutil
import signal
import subprocess
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import ClusterFactory, LocalCluster
from harness.placements import read_replica_roles
from harness.programs import TESSERA_BINARY, run_tessera

ROW_COUNT = 2000
Connection = psycopg.Connection[Any]


def create_table(cluster: LocalCluster) -> Connection:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE counters (id int PRIMARY KEY, value int)")
    connection.execute("SELECT create_distributed_table('counters', 'id')")
    connection.execute(f"INSERT INTO counters SELECT generate_series(1, {ROW_COUNT}), 0")
    return connection


def query_row(connection: Connection, query: str) -> Any:
    return connection.execute(query).fetchone()


def get_placement(connection: Connection) -> dict[int, list[str]]:
    rows = connection.execute("SELECT shard_id, replica_workers FROM tessera_shards")
    return {shard_id: replicas.strip("{}").split(",") for shard_id, replicas in rows}


def count_replicas(connection: Connection) -> Counter[str]:
    return Counter(name for names in get_placement(connection).values() for name in names)


def find_worker_without_replica(connection: Connection, shard_id: int) -> str:
    return min(count_replicas(connection).keys() - set(get_placement(connection)[shard_id]))


def run_admin(cluster: LocalCluster, *arguments: object, check: bool = True) -> Any:
    return run_tessera("admin", *arguments, "--data-dir", cluster.directory, check=check)


def assert_intact_table(cluster: LocalCluster, expected_total: int = 0) -> None:
    query = "SELECT count(*), count(DISTINCT id), sum(value) FROM counters"
    with cluster.open_connection() as connection:
        assert query_row(connection, query) == (ROW_COUNT, ROW_COUNT, expected_total)


@contextmanager
def run_writer(cluster: LocalCluster) -> Iterator[None]:
    """Increments rows during the body. No statement may fail, and none may be lost."""
    is_stopping = threading.Event()

    def increment_rows() -> int:
        count = 0
        with cluster.open_connection(1) as connection:
            while not is_stopping.is_set():
                connection.execute(
                    "UPDATE counters SET value = value + 1 WHERE id = %s", [count % ROW_COUNT + 1]
                )
                count += 1
        return count

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(increment_rows)
        try:
            yield
        finally:
            is_stopping.set()
    assert writer.result() > 0
    assert_intact_table(cluster, writer.result())


def test_rolling_restart_under_writes(cluster: LocalCluster) -> None:
    connection = create_table(cluster)
    with run_writer(cluster):
        for name in count_replicas(connection):
            cluster.signal_nodes(signal.SIGTERM, name)
            wait_until(lambda: name not in cluster.get_pids())
            assert cluster.read_log(name).endswith('"message":"stopped"}\n')
            cluster.start_nodes()


def test_move_under_writes_and_back(cluster: LocalCluster) -> None:
    connection = create_table(cluster)
    source, *followers = get_placement(connection)[0]
    target = find_worker_without_replica(connection, 0)
    with run_writer(cluster):
        for worker in (target, source):
            connection.execute("SELECT tessera_move_shard(%s, %s)", [0, worker])
            assert get_placement(connection)[0] == [worker, *followers]
        assert run_admin(cluster, "move", 0, followers[0]).stdout == (
            f"{followers[0]} is the primary of shard 0.\n"
        )
        assert query_row(
            connection,
            "SELECT count(size_bytes), sum(writes_per_second) > 0, min(reads_per_second) >= 0"
            " FROM tessera_shards",
        ) == (32, True, True)
    assert connection.execute(
        "SELECT source_workers, target_workers, phase, finished_at >= started_at"
        " FROM tessera_moves ORDER BY move_id"
    ).fetchall() == [
        (source, target, "done", True), (target, source, "done", True),
        (source, followers[0], "done", True),
    ]
    assert connection.execute(
        "SELECT copied_bytes > 0 FROM tessera_moves ORDER BY move_id"
    ).fetchall() == [(True,), (True,), (False,)]
    assert len(run_admin(cluster, "moves").stdout.splitlines()) == 4


def test_a_restart_ends_when_another_worker_can_be_lost(cluster: LocalCluster) -> None:
    connection = create_table(cluster)
    cluster.kill_nodes("worker-1")
    refusal = run_admin(cluster, "wait", "--timeout=3", check=False)
    assert refusal.returncode == 1 and "have not caught up: worker-1\n" in refusal.stderr
    connection.execute("UPDATE counters SET value = 1")
    cluster.start_nodes()
    run_admin(cluster, "wait")
    cluster.kill_nodes("worker-2")
    wait_until(lambda: query_row(
        connection, "SELECT count(*) FROM tessera_shards WHERE primary_worker = 'worker-2'"
    ) == (0,))
    assert_intact_table(cluster, ROW_COUNT)


def test_grow_drain_and_remove_under_writes(cluster: LocalCluster) -> None:
    connection = create_table(cluster)
    with run_writer(cluster):
        cluster.settings["workers"] = 6
        cluster.start_nodes()
        placement = get_placement(connection)
        assert "worker-6" in run_admin(cluster, "rebalance", "--plan").stdout
        assert query_row(connection, "SELECT sum(copy_count) FROM tessera_rebalance_plan")[0] > 0
        assert get_placement(connection) == placement

        assert query_row(connection, "SELECT tessera_rebalance()")[0] > 0
        assert len(count_replicas(connection)) == 6
        assert all(13 <= count <= 19 for count in count_replicas(connection).values())

        connection.execute("SELECT tessera_drain_worker('worker-1')")
        assert "worker-1" not in count_replicas(connection)
        assert run_admin(cluster, "remove", "worker-1").stdout.startswith("Removed worker-1.")
    cluster.settings["workers"] = None
    cluster.start_nodes()
    assert "worker-1" not in cluster.get_pids()
    assert query_row(connection, "SELECT count(*) FROM tessera_nodes WHERE role = 'worker'") == (5,)


def test_refusals_change_nothing(cluster: LocalCluster) -> None:
    connection = cluster.open_connection()
    placement = get_placement(connection)
    cluster.kill_nodes("worker-4")
    wait_until(lambda: query_row(connection, "SELECT 1 FROM tessera_nodes WHERE NOT is_alive"))
    for call, sqlstate, message in [
        ("tessera_move_shard(32, 'worker-1')", "42704", "shard 32 does not exist"),
        ("tessera_move_shard(0, 'worker-9')", "42704", 'worker "worker-9" does not exist'),
        ("tessera_move_shard(0, 'worker-4')", "55000", 'worker "worker-4" is down'),
        ("tessera_drain_worker('worker-1')", "55000", "need 3 workers, and 2 would remain"),
        ("tessera_remove_node('worker-1')", "55000", "is in use"),
    ]:
        with pytest.raises(psycopg.Error, match=message) as error:
            connection.execute("SELECT " + call)
        assert error.value.sqlstate == sqlstate
    result = run_admin(cluster, "drain", "worker-1", check=False)
    assert result.returncode == 1 and "Add a worker first" in result.stderr
    assert get_placement(connection) == placement
    assert query_row(connection, "SELECT count(*) FROM tessera_moves") == (0,)


def test_drain_survives_the_loss_of_its_controller_and_coordinator(cluster: LocalCluster) -> None:
    connection = create_table(cluster)
    # These locks keep the drain unfinished until coordinator-1 is killed.
    lock_holder = cluster.open_connection()
    lock_holder.execute("BEGIN; SELECT FROM counters FOR UPDATE")
    # The drain continues after the statement.
    connection.execute("SET statement_timeout = '200ms'")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute("SELECT tessera_drain_worker('worker-1')")
    with ThreadPoolExecutor(1) as executor:
        drain = executor.submit(run_admin, cluster, "drain", "worker-1")
        cluster.kill_nodes("controller-1", "controller-2", "coordinator-1")
        cluster.start_nodes()
        assert "off worker-1" in drain.result().stdout
    assert "worker-1" not in count_replicas(cluster.open_connection())
    assert_intact_table(cluster)


def test_worker_that_stays_away_is_replaced(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(replacement_delay=3, decision_retention=600)
    connection = create_table(cluster)
    cluster.signal_nodes(signal.SIGSTOP, "worker-2")
    wait_until(lambda: "worker-2" not in count_replicas(connection))
    unfinished_query = "SELECT 1 FROM tessera_moves WHERE finished_at IS NULL"
    wait_until(lambda: not query_row(connection, unfinished_query))
    assert set(count_replicas(connection).values()) == {32}

    cluster.signal_nodes(signal.SIGCONT, "worker-2")
    wait_until(lambda: not query_row(connection, "SELECT 1 FROM tessera_nodes WHERE NOT is_alive"))
    connection.execute("SELECT tessera_rebalance()")
    assert count_replicas(connection)["worker-2"] >= 22
    assert_intact_table(cluster)


def test_placement_is_rebuilt_after_etcd_is_lost(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(workers=2, replicas=1)
    connection = create_table(cluster)
    run_admin(cluster, "drain", "worker-1")
    placement = get_placement(connection)
    cluster.kill_nodes()
    for member in cluster.get_nodes("etcd"):
        shutil.rmtree(member["data_dir"])
    cluster.start_nodes()
    assert get_placement(cluster.open_connection()) == placement
    assert_intact_table(cluster)


def test_progress_bar_on_a_terminal(cluster: LocalCluster) -> None:
    # An idle transaction that is too large to migrate keeps the drain from ending before it has
    # drawn a bar.
    writer = cluster.open_connection()
    writer.execute("CREATE TABLE events (id int, payload text)")
    writer.execute("SELECT create_distributed_table('events', 'id')")
    [shard_id] = query_row(writer, "SELECT get_shard_id_for_distribution_column('events', 1)")
    primary, _ = read_replica_roles(writer, shard_id)
    move_count = count_replicas(writer)[primary]
    writer.execute("BEGIN")
    writer.execute("INSERT INTO events SELECT 1, repeat('x', 100) FROM generate_series(1, 50000)")

    reader, terminal = pty.openpty()
    command = [str(TESSERA_BINARY), "admin", "drain", primary, f"--data-dir={cluster.directory}"]
    output = b""
    with subprocess.Popen(command, stderr=terminal, stdout=terminal) as process:
        os.close(terminal)
        # Reading fails once the process has closed the terminal.
        with suppress(OSError):
            while chunk := os.read(reader, 4096):
                output += chunk
                if b" moves" in output:
                    writer.close()
    os.close(reader)
    assert process.returncode == 0
    assert b"\r[" in output and f"of {move_count} moves".encode() in output
    assert f"Moved {move_count} shards".encode() in output

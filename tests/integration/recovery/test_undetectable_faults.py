"""Faults that no process can detect; see journal/undetectable-faults.md."""

import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness.preload import build_preload_library
from harness.promises import check_promise, intermittent_bug, known_bug
from harness.session import retry_query
from integration.recovery.test_copied_directories import (
    commit_after_copies, start_cluster_with_table,
)
from integration.recovery.test_lost_majorities import (
    LOST_WORKERS, abandon_worker, check_row_or_refusal,
)

pytestmark = [pytest.mark.namespaces, pytest.mark.exclusive]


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


@known_bug
def test_isolated_abandoned_workers_confirm_commits(start_partitioned_cluster):
    """P1, REP-7: two abandoned workers that run beside a coordinator confirm no commit."""
    cluster = start_cluster_with_table(start_partitioned_cluster)
    session = cluster.open_session()
    session.run_query("INSERT INTO items VALUES (1)")
    isolate_nodes(cluster, [*LOST_WORKERS, "coordinator-1"])
    for name in LOST_WORKERS:
        abandon_worker(cluster, name)
    result = session.try_query("INSERT INTO items VALUES (2)")
    check_promise(result.sqlstate is not None, "expected an error; got a commit")


@intermittent_bug
def test_stopped_clocks_extend_lease(start_partitioned_cluster, tmp_path, monkeypatch):
    """P6: no read is stale after a hypervisor has paused a primary and a coordinator."""
    paused_nodes = ["worker-1", "coordinator-2"]
    settings_format = "5q"
    for name in paused_nodes:
        (tmp_path / name).write_bytes(bytes(struct.calcsize(settings_format)))
    library = build_preload_library(Path(__file__).with_name("clock_faults.c"), tmp_path)
    monkeypatch.setenv("LD_PRELOAD", library)
    monkeypatch.setenv("CLOCK_FAULT_DIRECTORY", str(tmp_path))
    cluster = start_partitioned_cluster(workers=3, shards=1)
    writer, reader = cluster.open_session(0), cluster.open_session(1)
    writer.run_query("CREATE TABLE items (id int PRIMARY KEY)")
    writer.run_query("SELECT tessera_move_shard(0, 'worker-1')")
    assert cluster.wait_for_catch_up()
    query = "SELECT count(*) FROM items WHERE id = 1"
    assert reader.fetch_value(query) == 0

    pause_time = time.monotonic_ns()
    cluster.pause_nodes(*paused_nodes)
    isolate_nodes(cluster, paused_nodes)
    assert retry_query(writer, "INSERT INTO items VALUES (1) ON CONFLICT DO NOTHING", 30).rows == []
    future = reader.start_query(query)
    offset = pause_time - time.monotonic_ns()
    for name in paused_nodes:
        with (tmp_path / name).open("r+b") as settings_file:
            settings_file.write(struct.pack(settings_format, offset, offset, offset, 0, 0))
    cluster.signal_nodes(signal.SIGCONT, *paused_nodes)
    check_promise(future.result().rows != [(0,)], "expected the committed row or an error")

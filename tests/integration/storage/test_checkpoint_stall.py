"""A checkpoint does not block the event loop."""

import time

import pytest

from harness.concurrency import start_thread
from harness.placements import find_key, find_keys, read_placements
from harness.promises import check_promise, intermittent_bug
from harness.statements import get_sqlstate

WRITER_COUNT = 4
# A checkpoint waits for 120 s while much is prepared.
READ_SECONDS = 135
MAX_LATENCY_SECONDS = 0.25


@intermittent_bug
@pytest.mark.exclusive
def test_checkpoint_of_prepared_writes_blocks_event_loop(start_cluster):
    """Reads of another table continue while 200 MB of writes are in doubt."""
    cluster = start_cluster(workers=2, shards=2, replicas=1, threads=1, memory_mib=4096)
    connection = cluster.open_connection()
    for name in ("homes", "documents", "notes"):
        connection.execute(f"CREATE TABLE {name} (owner int, body text)")
        connection.execute(f"SELECT create_distributed_table('{name}', 'owner')")
    owner = find_key(connection, "homes", 0)
    rows = f"SELECT {owner}, repeat('x', 10000) FROM generate_series"
    writers = [cluster.open_connection() for _ in range(WRITER_COUNT)]
    for writer, key in zip(writers, find_keys(connection, "homes", 1, WRITER_COUNT)):
        writer.execute(f"BEGIN; INSERT INTO homes VALUES ({key})")
        writer.execute(f"INSERT INTO documents {rows}(1, 5000)")
    connection.execute(f"INSERT INTO notes {rows}(1, 200)")
    cluster.pause_nodes(read_placements(connection)[1][0])
    commits = [start_thread(get_sqlstate, writer, "COMMIT") for writer in writers]
    assert {commit.result() for commit in commits} == {"08007"}
    # 512 MiB of log start a checkpoint.
    for _ in range(270):
        connection.execute(f"UPDATE notes SET body = body || 'x' WHERE owner = {owner}")
    latencies, deadline = [], time.monotonic() + READ_SECONDS
    while (start_time := time.monotonic()) < deadline:
        connection.execute(f"SELECT 1 FROM homes WHERE owner = {owner}")
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.01)
    check_promise(
        max(latencies) < MAX_LATENCY_SECONDS,
        f"expected reads within {MAX_LATENCY_SECONDS} s; got {max(latencies):.2f} s",
    )

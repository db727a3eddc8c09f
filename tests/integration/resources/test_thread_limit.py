"""A node keeps running when the system refuses it more threads."""

from pathlib import Path

from harness.preload import build_preload_library
from harness.promises import check_equal
from harness.statements import run_statement

LONG_QUERY = "SELECT length(md5(repeat('x', 20000000 + id))) FROM items"


def test_long_computations_run_at_thread_limit(start_cluster, tmp_path):
    limit_path = tmp_path / "limit"
    library_path = build_preload_library(Path(__file__).with_name("thread_limit.c"), tmp_path)
    cluster = start_cluster(
        {"LD_PRELOAD": library_path, "THREAD_LIMIT_PATH": str(limit_path)},
        workers=1, replicas=1, coordinators=1, threads=1)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    limit_path.touch()
    for _ in range(3):
        check_equal(run_statement(connection, LONG_QUERY), [(32,)])
    limit_path.unlink()
    check_equal(run_statement(connection, LONG_QUERY), [(32,)])

"""A concurrent index build that waits for a client does not delay other clients."""

import time

from harness.promises import check_equal, require_timing

ROW_COUNT = 50000


def test_skip_locked_waits_for_blocked_index_build(database):
    """IDX-2, LOCK-2: SKIP LOCKED returns a row that no client has locked without waiting."""
    builder, writer, reader = (database.open_session() for _ in range(3))
    builder.run_query(
        f"""
        CREATE TABLE jobs (id int PRIMARY KEY, code int);
        SELECT create_distributed_table('jobs', 'id');
        INSERT INTO jobs SELECT n, n FROM generate_series(1, {ROW_COUNT}) n"""
    )
    build = builder.start_query("CREATE UNIQUE INDEX CONCURRENTLY ON jobs (code)")
    while not writer.fetch_value("SELECT count(*) FROM tessera_progress WHERE phase ~ 'scanning'"):
        require_timing(not build.done(), "the build ended before its scan was observed")
    result = writer.try_query(f"BEGIN; INSERT INTO jobs VALUES (0, {ROW_COUNT})")
    require_timing(result == "INSERT 0 1", "the scan reached the last row before the INSERT")
    while not reader.fetch_value("SELECT count(*) FROM tessera_lock_waits"):
        assert not build.done()
        time.sleep(0.1)
    reader.run_query("SET statement_timeout = '3s'")
    result = reader.try_query(f"SELECT id FROM jobs WHERE id = {ROW_COUNT} FOR UPDATE SKIP LOCKED")
    writer.run_query("ROLLBACK")
    assert build.result() == "CREATE INDEX"
    check_equal(result, reader.try_query(f"SELECT id FROM jobs WHERE id = {ROW_COUNT}"))

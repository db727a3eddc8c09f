"""A flipped bit in a file causes no wrong result."""

import os
import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

import psycopg

from harness.concurrency import poll_until
from harness.placements import move_to_spare_worker, read_placements
from harness.promises import check_promise
from harness.statements import try_statement
from harness.table_file_format import FORMAT_VERSION_OFFSET_FROM_END, flip_bits

TICKET_COUNT, RANDOM_SIZE, PADDING_SIZE = 2300, 30000, 10000


def run_with_retries(connection, statement):
    for _ in range(30):
        try:
            return connection.execute(statement)
        except psycopg.errors.SerializationFailure:
            time.sleep(0.5)
    raise RuntimeError(f"{statement} got 40001 30 times")


def test_corrupt_footer_truncates_scan(start_cluster):
    """UPG-3, REP-8, P4: with a corrupt footer in one replica's table file, scans and moves keep all
    rows.
    """
    cluster = start_cluster(workers=4, coordinators=1, shards=1, memory_mib=1024)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE tickets (id int PRIMARY KEY, image bytea)")
    for first_id in range(0, TICKET_COUNT, 100):
        with connection.cursor().copy("COPY tickets FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4", "bytea"])
            for row_id in range(first_id, first_id + 100):
                copy.write_row((row_id, os.urandom(RANDOM_SIZE) + bytes(PADDING_SIZE)))
    worker = move_to_spare_worker(cluster, connection, 0)
    connection.execute("VACUUM FULL")
    cluster.kill_nodes(worker, signal_number=signal.SIGTERM)
    paths = sorted(
        path
        for path in (cluster.directory / worker / "rocksdb").glob("*.sst")
        if path.stat().st_size > 1 << 20
    )
    print({path.name: path.stat().st_size for path in paths})
    assert len(paths) == 2, f"expected 2 large table files; got {len(paths)}"
    path = min(paths, key=lambda table_path: table_path.stat().st_size)
    flip_bits(path, path.stat().st_size - FORMAT_VERSION_OFFSET_FROM_END, 4)
    cluster.start_node(worker)
    poll_until(
        lambda: read_placements(connection)[0][0] == worker or not cluster.is_node_running(worker),
        30,
    )

    row_count = run_with_retries(connection, "SELECT count(*) FROM tickets").fetchone()[0]
    target = move_to_spare_worker(cluster, connection, 0)
    cluster.kill_nodes(worker)
    moved_count = run_with_retries(connection, "SELECT count(*) FROM tickets").fetchone()[0]
    insert_state = try_statement(
        connection, f"INSERT INTO tickets VALUES ({TICKET_COUNT - 1}, 'duplicate')"
    )
    if insert_state is None:
        cluster.wait_for_catch_up(10)
        cluster.kill_nodes(target)
    image_size = run_with_retries(
        connection, f"SELECT length(image) FROM tickets WHERE id = {TICKET_COUNT - 1}"
    ).fetchone()[0]
    expected = (TICKET_COUNT, TICKET_COUNT, "23505", RANDOM_SIZE + PADDING_SIZE)
    actual = (row_count, moved_count, insert_state, image_size)
    check_promise(
        actual == expected,
        "(rows, rows after a move, SQLSTATE of a duplicate key, that row's size"
        f" on an intact replica): expected {expected}; got {actual}",
    )


ROW_COUNT = 40000
NOTE_EXPRESSION = "'pay 1000 to ' || lpad(id::text, 6, '0') || repeat('.', 100)"
TARGET_TEXT = b"pay 1000 to 0300"


def find_in_temporary_files(pid):
    """Returns (path, offset) of TARGET_TEXT. The files have no name, only a descriptor."""
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if (
                "/spill/" in os.readlink(path)
                and (offset := path.read_bytes().rfind(TARGET_TEXT)) >= 0
            ):
                return path, offset
    return None


def corrupt_temporary_file(pid):
    location = find_in_temporary_files(pid)
    assert location is not None, f"no temporary file contains {TARGET_TEXT}"
    flip_bits(location[0], location[1] + len("pay "), 8)


def test_corrupt_spill_file_gives_wrong_rows(start_cluster):
    """UPG-3, REP-8, SQL-1: a corrupt temporary file of a cursor or a sort gives an error, and no
    changed row.
    """
    cluster = start_cluster(workers=3, coordinators=1, shards=4, memory_mib=256)
    pid = cluster.get_pids()["coordinator-1"]
    connection, reader = cluster.open_connection(), cluster.open_connection()
    for name in ("payments", "ranking"):
        connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, note text)")
        connection.execute(f"SELECT create_distributed_table('{name}', 'id')")
    connection.execute(
        f"INSERT INTO payments SELECT id, {NOTE_EXPRESSION} FROM generate_series(1, {ROW_COUNT}) id"
    )

    wrong_notes = []
    connection.execute("SET work_mem = '1MB'")
    connection.execute("DECLARE held CURSOR WITH HOLD FOR SELECT note FROM payments")
    corrupt_temporary_file(pid)
    with suppress(psycopg.Error):
        wrong_notes += [
            f"cursor: {note[:18]}"
            for note, in connection.execute("FETCH ALL held")
            if not note.startswith("pay 1000")
        ]
    connection.close()
    poll_until(lambda: find_in_temporary_files(pid) is None, 10)

    def copy_sorted_rows():
        with suppress(psycopg.Error), cluster.open_connection() as writer:
            writer.execute("SET work_mem = '1MB'")
            writer.execute(
                "INSERT INTO ranking SELECT * FROM (SELECT id, note FROM payments UNION ALL"
                " SELECT 0, 'pay 1000' || pg_sleep(4)::text) source ORDER BY note"
            )

    thread = threading.Thread(target=copy_sorted_rows, daemon=True)
    thread.start()
    poll_until(lambda: find_in_temporary_files(pid), 20)
    corrupt_temporary_file(pid)
    thread.join(60)
    wrong_notes += [
        f"committed: {note[:18]}"
        for note, in reader.execute("SELECT note FROM ranking WHERE note NOT LIKE 'pay 1000%'")
    ]
    check_promise(
        not wrong_notes, f"expected an error or only 'pay 1000' rows; got wrong rows {wrong_notes}"
    )

"""A coordinator that misses the invalidations of its catalog cache."""

import signal
import time

from harness.promises import check_equal

PAUSE_SECONDS = 30
PAID_AT = "2027-01-08 12:30:00"
EVENT_INSERT = "INSERT INTO events DEFAULT VALUES"


def test_paused_coordinator_keeps_old_table_definition(start_cluster):
    """DDL-12, DDL-7, P6: a coordinator that was paused during DDL uses the new definitions."""
    cluster = start_cluster()
    migration, writer = cluster.open_session(0), cluster.open_session(1)
    migration.run_query("CREATE TABLE payments (paid_at date); CREATE TABLE events (id serial)")
    for _ in range(3):
        writer.run_query(f"INSERT INTO payments VALUES (NULL); {EVENT_INSERT}")
        time.sleep(1)
    try:
        cluster.signal_nodes(signal.SIGSTOP, "coordinator-2")
        time.sleep(PAUSE_SECONDS / 2)
        migration.run_query("ALTER TABLE payments ALTER paid_at TYPE timestamp")
        migration.run_query("ALTER SEQUENCE events_id_seq RENAME TO event_ids")
        time.sleep(PAUSE_SECONDS / 2)
    finally:
        cluster.signal_nodes(signal.SIGCONT, "coordinator-2")
    time.sleep(10)
    writer.connection.execute("INSERT INTO payments VALUES (%s)", (PAID_AT,))
    results = [migration.fetch_value("SELECT max(paid_at)::text FROM payments")]
    results += [writer.try_query(EVENT_INSERT) for _ in range(3)]
    check_equal(results, [PAID_AT] + ["INSERT 0 1"] * 3)

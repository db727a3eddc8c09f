"""Observes and signals sessions, and shares snapshots, across two coordinators."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster


def test_lists_cancels_and_terminates_sessions(shared_cluster: LocalCluster) -> None:
    observer = shared_cluster.open_connection(0)
    observer.execute("CREATE TABLE locked (id int PRIMARY KEY); INSERT INTO locked VALUES (1)")

    def get_activity() -> list[tuple[int, str, str, bool]]:
        return observer.execute(
            "SELECT pid, state, query, xact_start IS NOT NULL FROM pg_stat_activity"
            " WHERE application_name = 'observed'"
        ).fetchall()

    def signal_session(function: str, pid: int) -> object:
        return observer.execute(f"SELECT {function}(%s)", (pid,)).fetchone()

    session = shared_cluster.open_connection(1, application_name="observed")
    pid = session.info.backend_pid
    assert get_activity() == [(pid, "idle", "", False)]
    with ThreadPoolExecutor() as executor:
        for function, error in (
            ("pg_cancel_backend", psycopg.errors.QueryCanceled),
            ("pg_terminate_backend", psycopg.OperationalError),
        ):
            result = executor.submit(session.execute, "SELECT pg_sleep(100)")
            wait_until(lambda: get_activity() == [(pid, "active", "SELECT pg_sleep(100)", True)])
            assert signal_session(function, pid) == (True,)
            assert isinstance(result.exception(), error)
    wait_until(lambda: get_activity() == [])
    assert signal_session("pg_terminate_backend", pid) == (False,)

    session = shared_cluster.open_connection(1, autocommit=False, application_name="observed")
    pid = session.info.backend_pid
    session.execute("DELETE FROM locked")
    assert get_activity() == [(pid, "idle in transaction", "DELETE FROM locked", True)]
    assert signal_session("pg_terminate_backend", pid) == (True,)
    assert observer.execute("SELECT id FROM locked FOR UPDATE").fetchall() == [(1,)]
    with pytest.raises(psycopg.OperationalError):
        session.commit()


def test_imports_snapshot_while_its_transaction_is_open(shared_cluster: LocalCluster) -> None:
    exporter, importer = (shared_cluster.open_connection(index) for index in (0, 1))
    importer.execute("CREATE TABLE numbers AS SELECT generate_series(1, 50) AS n")
    importer.execute("SELECT create_distributed_table('numbers', 'n')")
    exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    ((snapshot_id,),) = exporter.execute("SELECT pg_export_snapshot()").fetchall()
    importer.execute("DELETE FROM numbers WHERE n > 10")

    def import_snapshot(text: str) -> None:
        importer.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ")
        importer.execute(f"SET TRANSACTION SNAPSHOT '{text}'")

    for invalid_id in ("", "x-y", snapshot_id + "0"):
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            import_snapshot(invalid_id)
    import_snapshot(snapshot_id)
    exporter.execute("COMMIT")
    assert importer.execute("SELECT count(*) FROM numbers").fetchone() == (50,)
    with pytest.raises(psycopg.errors.ActiveSqlTransaction):
        importer.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_id}'")
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        import_snapshot(snapshot_id)

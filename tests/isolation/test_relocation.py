"""An UPDATE of the distribution column, as concurrent transactions see it."""

from contextlib import ExitStack

import psycopg

from client_session import (
    CREATE_ITEMS, DISTRIBUTE_ITEMS, LOAD_ITEMS, RESULT_TIMEOUT_SECONDS, Session,
)
from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster


def test_waiter_rechecks_the_moved_row(shared_cluster: LocalCluster) -> None:
    with ExitStack() as cleanup:
        mover, loser, bystander = sessions = [
            Session(psycopg.connect(autocommit=True, **shared_cluster.get_connection_parameters(0)))
            for _ in range(3)
        ]
        for session in sessions:
            cleanup.callback(session.close_session)
        for statement in [CREATE_ITEMS, DISTRIBUTE_ITEMS, LOAD_ITEMS]:
            mover.run_statement(statement)
        [(new_owner,)] = mover.run_statement("""
            SELECT min(n) FROM generate_series(100, 200) AS n
            WHERE get_shard_id_for_distribution_column('items', n)
               <> get_shard_id_for_distribution_column('items', 1)
        """).rows
        mover.run_statement("BEGIN")
        mover.run_statement("UPDATE items SET value = 0 WHERE owner = 1")
        mover.run_statement(f"UPDATE items SET owner = {new_owner} WHERE owner = 1 AND id = 1")
        update = "UPDATE items SET value = value + 1 WHERE owner = 1 AND id = "
        waiting = [loser.start_statement(update + "1"), bystander.start_statement(update + "2")]
        wait_query = "SELECT count(DISTINCT xact_id) FROM tessera_lock_waits"
        wait_until(lambda: mover.run_statement(wait_query).rows == [(2,)])
        mover.run_statement("COMMIT")

        statuses = [future.result(RESULT_TIMEOUT_SECONDS).status for future in waiting]
        assert statuses == ["UPDATE 0", "UPDATE 1"]
        rows = loser.run_statement("SELECT * FROM items WHERE value < 10 ORDER BY 1").rows
        assert rows == [(1, 2, 1), (new_owner, 1, 0)]

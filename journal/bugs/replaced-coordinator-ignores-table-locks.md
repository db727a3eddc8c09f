# The readers of a replaced coordinator hold no table locks

**Found by:** an independent model run that tested commits, replication and recovery under faults.

**How it showed:** A coordinator was cut off from the controllers. Then a second process started under its name, or
etcd started empty. A migration with `LOCK TABLE` moved a row between two tables, and an open transaction on the first
process counted it in both and committed.

**Cause:** An announcement is complete once the processes in the map have acknowledged it, so no lock is revoked. The
old process sees its successor in the maps of the workers, but keeps serving.

**Fix:** As for a [removed coordinator](removed-coordinator-keeps-serving.md). After a loss of etcd, the controller
[recovers the node records](restore-reverts-node-records.md).

**Test:** `test_replaced_coordinator_ignores_table_locks` in
tests/integration/recovery/test_outdated_node_records.py.

# A removed or replaced coordinator kept serving

**Found by:** two independent model runs, which tested node records and the operator's tools.

**Symptom:** It reached no controller. `LOCK TABLE` and `TRUNCATE` on other coordinators ignored its readers.

**Cause:** Only a controller told it to exit.

**Fix:** It exits when a worker's map shows the change. That alone still failed, because a migration ran before its next
request for the map. The controller now announces the exit in the map 1.5 s ahead. A coordinator that is paused
meanwhile is stopped by its [membership lease](resumed-coordinator-runs-statements.md).

**Cost:** Removing a coordinator, or starting it at another address, takes 1.5 s longer.

**Tests:** `test_removed_coordinator_keeps_serving` and `test_replaced_coordinator_ignores_table_locks` in
tests/integration.

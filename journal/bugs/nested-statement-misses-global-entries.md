# Triggers and functions corrupted a global index

**Found by:** an independent model run that tested routines and triggers.

**Symptom:** An `INSTEAD OF` or `BEFORE` statement trigger after a modification in `WITH`, or a `VOLATILE` function below a
`STABLE` one, missed rows. Its writes left entries without rows.

**Cause:** The coordinator buffers a statement's global entries, and wrote them only before the kinds of call that were
expected to run SQL.

**Fix:** It writes them before every stored function, and before every trigger that can run SQL. `tessera check` finds the
damage of 0.4, and `REINDEX` repairs it.

**Cost:** One more round trip before such a call.

**Tests:** `test_trigger_after_with_query_corrupts_index`, `test_stable_wrapper_corrupts_global_index`.

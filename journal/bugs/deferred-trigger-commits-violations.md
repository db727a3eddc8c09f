# A deferred trigger committed an orphan and a duplicate key

**Found by:** an independent model run that tested routines and triggers.

**Symptom:** A trigger at `COMMIT` ran `SET CONSTRAINTS ALL DEFERRED`, and its writes were never checked. Without that
statement, its `INITIALLY DEFERRED` constraints were immediate, so a total was computed from half of its rows.

**Cause:** `COMMIT` set all modes to immediate and made one pass over each kind of event.

**Fix:** `COMMIT` keeps the modes, and runs the [queue](../event-order.md) until it is empty. The manual has a query for the
rows that 0.4 stored.

**Cost:** None.

**Tests:** `test_deferred_trigger_commits_violations`, `test_deferred_trigger_makes_constraints_immediate`,
`test_query_lists_orphans`.

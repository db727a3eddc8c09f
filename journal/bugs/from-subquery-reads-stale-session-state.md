# A subquery in a view's output ran before its reader's `set_config`

**Found by:** An independent model run that varied the inputs of earlier bugs.

**Symptom:** `SELECT set_config(...), seller_id FROM sellers`, whose column is `(SELECT current_setting(...))`, returned
the old value.

**Cause:** The subquery was deferred to its first use, but that kept the view from being merged, so the view's own
projection used it first.

**Fix:** A deferred scalar subquery without volatile calls no longer prevents the merge. It still runs once, whereas
PostgreSQL runs it once for each reference to the column.

**Tests:** `test_from_subquery_reads_stale_session_state`.

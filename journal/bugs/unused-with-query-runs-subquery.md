# A subquery in an unused `WITH` query ran

**Found by:** An independent model run that varied the inputs of earlier bugs.

**Symptom:** `WITH unused AS (SELECT WHERE (SELECT pg_try_advisory_lock(9))) SELECT 1` took the lock.

**Cause:** All uncorrelated subqueries run before the statement.

**Fix:** The binder replaces the volatile ones of `WITH` queries that nothing reads.

**Tests:** `test_from_subquery_reads_stale_session_state`.

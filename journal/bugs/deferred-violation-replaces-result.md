# A deferred violation replaced the last result of a pipeline

**Found by:** an independent model run that compared SQL results with PostgreSQL's.

**Symptom:** A deferred 23503 was the result of the last statement before Sync. In PostgreSQL it follows that result.

**Cause:** The last CommandComplete before Sync is sent only after the commit, which runs the deferred checks.

**Fix:** If that commit fails with 23503 or 23505, CommandComplete precedes the error. Other errors of a commit, and all
errors of a Query message, still replace it.

**Tests:** `test_deferred_violation_follows_last_result`.

# EXPLAIN committed under a reserved transaction id

**Found by:** an independent model run that tested clients.

**Symptom:** After `EXPLAIN INSERT` had waited for a table lock, the reserved id was `committed`, and the next write got another one.

**Cause:** It waited by locking the table with the session's transaction, which took the id.

**Fix:** While an id is reserved, it waits with a separate transaction, as Parse does.

**Tests:** `test_explain_takes_reserved_id`.

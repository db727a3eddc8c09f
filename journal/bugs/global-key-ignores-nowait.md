# A lookup by a global unique key ignores `NOWAIT` beside a commit in doubt

**Found by:** An independent model run that tested the fixes of keys and lookups.

**Symptom:** While another coordinator is paused within a commit, such a statement waits about 3.3 s despite `NOWAIT` or `lock_timeout`.

**Cause:** From the code, the snapshot that `GlobalLookupOperator::acquire_lookup_snapshot` takes obeys neither.

**Fix:** Release 0.4 applies `NOWAIT` and `lock_timeout` to that wait. The snapshot stays, because without it a waiter wrote a reinserted row.

**Tests:** `test_global_key_ignores_nowait`.

# A failback restarted the lock timeout of a concurrent index build

**Found by:** an independent model run that tested failbacks.

**Symptom:** `CREATE INDEX CONCURRENTLY` waited for longer than `lock_timeout` if its shard failed back meanwhile.

**Cause:** Only waits for rows and relations passed their duration on to the repeated request. This statement waits for a transaction.

**Fix:** Waits for a transaction use the same function.

**Cost:** None.

**Tests:** `test_failback_restarts_lock_timeout[concurrent_index]`.

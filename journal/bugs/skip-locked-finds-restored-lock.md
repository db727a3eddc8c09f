# SKIP LOCKED skipped a row of an acknowledged commit while its home shard was down

**Found by:** an independent model run that reviewed the code; another one reproduced it.

**Symptom:** A transaction locks a row without changing it, and commits. That row's worker misses the outcome and
restarts, while the coordinator and the home shard are down. `SKIP LOCKED` then skipped the row, contrary to LOCK-5.

**Cause:** It waited for a prepared holder for only 200 ms. The shard cannot tell whether the client of such a holder
knows of a commit.

**Fix:** `SKIP LOCKED` and the `pg_try_` functions wait for the outcome of a prepared holder, unless an open
transaction has a conflicting lock too. They give 55P03 after `lock_timeout`, and otherwise 40001 after 5 s.

**Cost:** While the locker of a queue's first row is in doubt, the consumers get errors instead of later rows. They
already waited if that transaction had changed the row.

**Tests:** `test_skip_locked_finds_restored_lock`, and `LockProbe.DoesNotSkipARestoredLockOfAnAcknowledgedCommit`.

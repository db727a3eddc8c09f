# NOWAIT failed after an acknowledged large commit

**Found by:** an independent model run that reviewed recent shortcuts.

**How it showed:** In one session, `FOR UPDATE NOWAIT` gave 55P03 after an `UPDATE` of 150,000 rows.

**Cause:** A large commit is acknowledged before its chunks are applied. The scan's wait for a commit in doubt timed out
even when the outcome was known.

**Fix:** That wait has no timeout once the shard knows the outcome.

**Cost:** None.

**Tests:** `test_nowait_fails_after_large_commit`, and `LargeCommit.IsAwaitedByNowait` in CI.

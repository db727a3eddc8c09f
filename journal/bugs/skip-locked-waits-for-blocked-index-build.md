# SKIP LOCKED and NOWAIT wait for a client behind an index build

**Found by:** an independent model run that tested the changes to table locks.

**How it showed:** `CREATE UNIQUE INDEX CONCURRENTLY` waits for an open transaction that has inserted a duplicate value.
`SKIP LOCKED` and `NOWAIT` on the rows of the build's batch then wait too. In release 0.2 they returned at once, but
reported those rows as locked.

**Cause:** `acquire_row_lock` waits for an internal transaction without a timeout, and the backfill keeps its row locks
while it waits for a client's entry in a global index.

**Fix:** After 1 s, the request aborts the batch, which the build then repeats.

**Cost:** A build whose batch is aborted again and again runs out of attempts, and leaves an invalid index.

**Test:** `test_skip_locked_waits_for_blocked_index_build` in
tests/integration/schema_changes/test_blocked_index_build.py, and `LockProbe.AbortsTheBatchOfABlockedIndexBuild`.

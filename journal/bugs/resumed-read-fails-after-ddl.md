# A partly fetched read did not resume after CREATE INDEX

**Found by:** an independent model run that tested availability.

**Symptom:** A cursor had fetched 10 of 120,000 rows, another session created an index on the table, and a worker failed. `FETCH ALL` gave 40001,
against REP-18. No row was wrong. Without the index, the [read continued](failover-fails-partly-fetched-portal.md).

**Cause:** The repeated request had the relation version of its plan, which the new primary rejected as stale. A read that is still running
checks only that its relations exist.

**Fix:** A resumed read asks for the same check. That is safe because all of its shards accepted the version before the first batch, and
it keeps its snapshot. It always carries the transaction's lock tokens, since the version no longer reveals a revoked table lock.

**Cost:** A request can have a reserved relation version, `kAnyRelationVersion`.

**Tests:** `test_resumed_read_fails_after_ddl`, `ResumedRead.ContinuesAfterAnIndexHasBeenCreated` and `ResumedRead.FailsAfterItsTableLockHasBeenRevoked`.

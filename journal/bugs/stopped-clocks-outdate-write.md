# A primary whose clocks had stopped returned outdated values to a write

**Found by:** the list of known bugs.

**Symptom:** A hypervisor paused a primary and a coordinator during a failover. Afterwards, `UPDATE ... RETURNING` in a transaction block missed an acknowledged commit. Only `COMMIT` failed.

**Cause:** Successful writes skipped the [confirmation round](../confirmation-rounds.md), because the log would confirm them. But their rows and row counts reach the client before that.

**Fix:** Only a write that commits in the same request skips the round.

**Cost:** Each other write holds its locks for a round trip to a follower, without a sync. The round starts at the request's arrival, so other traffic can complete it during a lock wait.

**Tests:** `ValidLease.PrimaryAnswersNoReadWithoutAFollower`, and `test_stopped_clocks_extend_lease[write]`.

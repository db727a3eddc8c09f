# A statement from before an abandonment wrote to a lost table

**Found by:** an independent model run that tested the repair after an abandonment.

**Symptom:** Shard 0 lost a swap of two tables. An `INSERT ... SELECT` started before the abandonment and first wrote after it. Its acknowledged rows vanished.

**Cause:** Shards [recognize such a transaction by its id](stale-plan-writes-to-lost-table.md), which it gets only at its first write.

**Fix:** A transaction gets no id if an abandonment has followed its first statement or table lock.

**Cost:** 40001 for those transactions, and a comparison in each statement.

**Tests:** `LostTable.RefusesAnEarlierStatementThatWritesLater`.

# A writer kept waiting for the overloaded store of a deposed primary

**Found by:** an independent model run that tested replication, by reading.

**Symptom:** In the simulation, an `UPDATE` got no answer although its shard had a new primary.

**Cause:** The wait for the store ended at a cancellation or a cutover, but not at a failover.

**Fix:** It checks the primary and the transaction at each poll.

**Cost:** None.

**Tests:** `FullDisk.FailoverEndsTheWaitForAnOverloadedStore`.

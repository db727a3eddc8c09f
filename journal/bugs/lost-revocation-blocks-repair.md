# A lost revocation of locks left a relation unusable

**Found by:** an independent model run that tested abandonments, and a test of a suspicion from reading.

**Symptom:** Shard 0 lost DDL that had run while a coordinator was paused, or lost an earlier repair. The table, view or sequence then gave 40001 permanently. If the paused coordinator
resumed first, it wrote to a lost relation.

**Cause:** The intact shards had a higher revocation count than the catalog, so they refused the repair's own lock token. The repair added 1 to the catalog's count, which a cached token could
already have, and it skipped views, sequences and the role list.

**Fix:** The repair finds the highest count of any shard, uses it for its own lock, and stores a higher one. It does so for those other entries too.

**Cost:** One request to all shards for each view and sequence, after an abandonment and at each later start of a coordinator.

**Tests:** `AbandonmentRepair.ResetsLostRevocationCounts` and `PausedCoordinator.CannotWriteToALostRelation`.

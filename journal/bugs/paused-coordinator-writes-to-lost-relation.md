# A paused coordinator wrote to a relation that the catalog had lost

**Found by:** an independent model run that tested the repair after an abandonment.

**Symptom:** Shard 0 lost a `TRUNCATE`. A coordinator that resumed after the repair acknowledged 40 inserts, of which 31 vanished. Release 0.5 has this bug too.

**Cause:** Its cached plans named the relation of the `TRUNCATE`. No record names that relation, so it stayed valid on the shards that had lost nothing.

**Fix:** The repair revokes the table's locks on all shards. Requests omit the token of a transaction's only table, so a coordinator that can have missed an invalidation now sends it too.

**Cost:** Transactions that had used the table before its repair get 40001. The first statements after an idle period carry a token. The lost relation is never dropped.

**Tests:** `PausedCoordinator.CannotWriteToALostRelation`.

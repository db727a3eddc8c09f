# A validated check outlasted a lost update

**Found by:** a review of which shards pass the [replica barrier](../replica-barrier.md).

**Symptom:** A worker missed an `UPDATE` that made all rows satisfy a `NOT VALID` check, and the following `VALIDATE CONSTRAINT`. `abandon` accepted it as the only survivor,
which left rows that violate a validated check.

**Cause:** The validation locked only the table's first shard, so the others were no participants and recorded no schema lag.

**Fix:** It takes its lock on all shards of the table.

**Tests:** `test_validation_is_recorded_for_all_shards`.

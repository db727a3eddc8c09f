# A lookup of several primary keys missed rows of a partitioned table

**Found by:** the generator of nested statements, once its table had partitions. No release had partitions yet.

**Symptom:** If the primary key lacked the distribution column, `id IN (3, 12)` found only the rows of the first selected partition. Foreign key checks gave 23503.

**Cause:** The coordinator tells each shard the indexes of the key ranges that its global lookup has found there. The worker has one range for each partition and key,
and took the indexes for those of its own list.

**Fix:** `copy_numbered_ranges` applies the indexes to each partition.

**Test:** the table `tickets` in `tests/sql/cases/partitions.sql`.

# A feed omitted the truncation of a partition

**Found by:** cases derived from the bug reports of other databases, before partitions were released.

**Symptom:** A subscriber kept the rows of a partition whose transaction had also detached or attached it, and those of a
partitioned partition with `publish_via_partition_root`.

**Cause:** The stream compared only the leaves of the trees before and after the transaction.

**Fix:** It replays the definition log, and each partition counts its truncations ([design](../change-stream.md#partitions)).

**Cost:** None.

**Tests:** `test_partition_changes`, `test_feed_equals_that_of_postgres`.

# Subscriptions, restores and standbys continued past rows that an abandonment had lost

**Found by:** reading them beside the invalidation of slots. No release had it.

**Symptom:** Each stores its position on shard 0. If other shards lost commits, it continued without those rows, and without an error.

**Fix:** Each record has the cluster's abandonment version. A later one disables the subscription until `ENABLE`, and ends a restore or a standby's replay with 55000.

**Cost:** They also stop after an abandonment that has lost nothing.

**Tests:** `test_abandonment_disables_subscription`, `test_standby_stops_after_its_own_abandonment`.

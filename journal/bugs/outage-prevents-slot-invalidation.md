# An unavailable shard prevents the end of the last slot

**Found by:** an independent model run that tested change feeds. 0.7 has the bug too.

**Symptom:** While a shard is unavailable, the last valid slot is not invalidated past `tessera.max_slot_lag`, and `pg_drop_replication_slot` gives 40001.

**Cause:** The same transaction drops the change index on all shards (`run_slot_set_plan`).

**Fix:** Open, and not attempted. The index would have to be dropped in a later transaction. Meanwhile workers would have to release their changes without a slot, and a new slot would have to accept the old index.
By reading, a drop on the available shards alone is worse: only the index on shard 0 causes the notices that release changes, so a returning shard would keep its horizon for good.

**Tests:** `test_outage_prevents_invalidation_of_last_slot`, an expected failure.

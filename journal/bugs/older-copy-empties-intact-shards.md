# A survivor with an older disk emptied a table on intact shards

**Found by:** an independent model run that tested abandonments.

**Symptom:** A shard continued from a copy that preceded a type change. If it was shard 0, the table lost its rows on all intact shards. Otherwise it lost the copy's rows.

**Cause:** The rewrite's record had been deleted once all replicas had the commit, so nothing linked the two relations.

**Fix:** The record moves to an [archive](../retired-relations.md#older-copies), which the repair reads too. Rewrites that 0.6 has completed have no record.

**Cost:** Each rewrite leaves its two definitions on up to 17 shards, until the first rewrite after its table is dropped.

**Tests:** `test_older_copy_keeps_rows_of_rewritten_table`.

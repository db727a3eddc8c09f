# A feed sent the deletion of a loaded row without its insertion

**Found by:** reading the code, before its release.

**Symptom:** After `CREATE TABLE ... AS` and a `DELETE` of all rows of one shard in the same transaction, a feed had only the deletions.

**Cause:** The search for shards with loaded rows read the state after the commit, but the scan reads that before it.

**Fix:** Both read below the commit timestamp.

**Cost:** None.

**Tests:** `test_writes_between_definition_changes[loaded_and_deleted_row]`.

# A dropped table kept its former rows while a replica was dead

**Found by:** an independent model run that tested the retention of rewritten rows.

**Symptom:** After rewrites beside a dead worker, `DROP TABLE` freed only the last relation. Release 0.5 freed all.

**Cause:** The removal of a rewrite's source waited for all replicas of shard 0 even if the table was gone, and one waiting record stopped the pass.

**Fix:** A dropped table's sources are removed at once. A lost `DROP TABLE` already leaves no rows on the shards that have it.

**Cost:** None.

**Tests:** `test_dropped_table_keeps_former_rows`. Its table had 20 MB, below the size from which workers reclaim a dropped relation at once, so it failed with 0.5 too. It now has 50 MB.

# A slow snapshot depended on an unrelated shard

**Found by:** an independent model run that reviewed the changed tests and recent fixes.

**How it showed:** After a needed primary had paused for 200 ms, a read of two healthy shards got 40001 after 40 s,
because an unrelated worker was unreachable. No release had this bug; it came with the fix for [slow
commits](slow-commits-starve-snapshots.md).

**Cause:** Each attempt that read all clocks retried the unreachable shard for 3 s, and so outlasted its delay.

**Fix:** Such a shard is asked once, and left out of later attempts.

**Cost:** None.

**Tests:** `test_slow_snapshot_needs_unrelated_shard`, `Snapshot.SlowAttemptNeedsNoUnrelatedShard`.

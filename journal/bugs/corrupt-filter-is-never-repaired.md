# A corrupt filter partition made a worker exit again and again

**Found by:** an independent model run that tested power losses and disk errors.

**How it showed:** The worker exited about every 4 s, whenever it was primary again, and was never repaired.

**Cause:** A wrong checksum counts as corruption only if RocksDB confirms it, and `VerifySstFileChecksum` does not read
a filter's partitions.

**Fix:** The confirmation opens the file with the store's own options and a block cache, which reads those partitions,
and then verifies the other blocks.

**Cost:** None.

**Tests:** `test_corrupt_filter_block_causes_crash_loop`.

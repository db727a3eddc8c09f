# A worker kept running after a compaction had failed

**Found by:** an independent model run that tested power losses and disk errors.

**How it showed:** 20 s after the directory sync of a compaction got EIO, the worker still acknowledged commits.

**Cause:** RocksDB's background error was stored until the next flush, and a restart forgot it. Corruption that only a
compaction found took the same path.

**Fix:** The error ends the process at once. Corruption and EIO first mark the data for repair.

**Cost:** None.

**Tests:** `test_failed_compaction_sync_keeps_acknowledging`.

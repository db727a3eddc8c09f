# One waiting statement filled the console's list of lock waits

**Found by:** an independent model run that tested the console in Chromium.

**Symptom:** An `UPDATE` of a whole table took all 8 rows.

**Cause:** The list had one row for each shard.

**Fix:** It has the oldest wait of each transaction, and the number of its others.

**Tests:** `test_multi_shard_lock_wait_leaves_other_waits_visible` in tests/integration/monitoring/test_stale_console.py.

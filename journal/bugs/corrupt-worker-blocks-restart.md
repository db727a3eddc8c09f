# One corrupt log kept a restarted cluster down

**Found by:** an independent model run that tested replication.

**Symptom:** That worker's shards gave 40001 although two intact replicas ran.

**Cause:** The worker waited for its shards to serve before it discarded its data, and they waited for its
vote.

**Fix:** It also proceeds once all other replicas of its unserved shards run and have their data. Two corrupt
workers of one shard still wait.

**Cost:** None.

**Tests:** `test_corrupt_worker_blocks_restart` in tests/integration/storage/test_damaged_restarts.py.

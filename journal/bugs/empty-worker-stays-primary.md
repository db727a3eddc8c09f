# An empty worker stayed primary after a restart of all workers

**Found by:** an independent model run that tested replication.

**Symptom:** Its shards gave no reads and no verdicts until it had copied them.

**Cause:** The controller knew only which replicas were caught up, and none was.

**Fix:** A primary that reports an incomplete replica is replaced by a complete one.

**Cost:** None.

**Tests:** `test_empty_worker_appointed_primary` in tests/integration/moves/test_copying_replicas.py.

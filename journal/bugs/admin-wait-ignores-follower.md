# `admin wait` succeeded while a follower received nothing

**Found by:** an independent model run that tested replication.

**Symptom:** The primary could not connect to that follower.

**Cause:** Only a follower reported its lag, and without appends it did not know of any.

**Fix:** A primary reports a member that has lacked committed entries for 1 s without acknowledging any.

**Cost:** None.

**Tests:** `test_admin_wait_ignores_unreachable_follower` in tests/integration/failover/test_missing_replicas.py, and `ReplicaStatus.*` in CI.

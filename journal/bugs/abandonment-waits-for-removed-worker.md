# A forced takeover waited for a removed worker

**Found by:** an independent model run that tested node records and restores.

**Symptom:** The shard stayed unavailable after both other replicas were abandoned.

**Cause:** The survivor's old log named a member that had left the cluster, and so could not be abandoned.

**Fix:** A takeover that is forced anyway skips such a member.

**Cost:** None.

**Tests:** `test_abandonment_waits_for_removed_worker` in tests/integration/recovery/test_outdated_node_records.py.

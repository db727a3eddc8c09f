# The only worker with data could be abandoned

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** Its empty successors were still copying. The intact directory could never start again.

**Cause:** Every placed worker that was not abandoned counted as a replica.

**Fix:** Heartbeats list the replicas that have no data or have not caught up since they were empty, and those
do not count. A worker that has not reported to this leader still does.

**Cost:** None.

**Tests:** `test_abandon_accepts_last_replica` in tests/integration/recovery/test_operator_runbooks.py.

# `tessera check` reported damage in a healthy cluster

**Found by:** An independent model run that tested the operator's tools. The lagging replica was a documented limit.

**Symptom:** It exited with 1 if a table was dropped or renamed meanwhile, and gave XX001 for a replica that was over 10
s behind.

**Cause:** It listed the tables by name once. The comparison of replicas could not tell lag from a difference.

**Fix:** The command finds each database and table by OID before every attempt. Replicas report their applied log index.
The comparison waits while one is catching up, and gives 40001 if it makes no progress.

**Cost:** One more field in a message. A check that keeps failing with 40001 takes 20 s.

**Test:** `test_check_fails_on_dropped_table` in `tests/integration/backups/test_tools_beside_drops.py`, and
`ConsistencyCheck.DoesNotReportALaggingReplicaAsDifferent`.

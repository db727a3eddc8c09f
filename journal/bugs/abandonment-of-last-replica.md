# The last complete replica could be abandoned

**Found by:** an independent model run that read the code of abandonments.

**Symptom:** Two workers of a shard had started empty and were stopped. After an election, `admin abandon` accepted the third, which had the only data.

**Cause:** Empty replicas were known only from heartbeats, which a new leader does not have of a stopped worker.

**Fix:** The record of a missing log says whether the worker has started with an empty directory. An outdated directory still counts, because an operator can choose to continue with it.

**Cost:** None.

**Tests:** `LostMember.AbandonmentDoesNotCountStoppedEmptyReplicasAfterAnElection`.

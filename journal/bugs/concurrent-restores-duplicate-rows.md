# Two concurrent restores loaded the rows twice

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** A table without a primary key had every row twice, and one of the commands exited with 0.

**Cause:** Both found the cluster empty before either had created anything.

**Fix:** A restore takes an advisory lock before that check. The second one waits, and is then refused.

**Cost:** A failover of the lock's shard releases it. That matters only before the first restore has created an object.

**Tests:** `test_concurrent_restores_duplicate_rows`.

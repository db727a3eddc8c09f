# After a loss of etcd, an old directory revived removed nodes

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** When a removed worker's directory was used again, the worker was draining and a removed coordinator was a
dead member, so `LOCK TABLE` failed.

**Cause:** A recovery recorded only the last term of the map that it adopted. A map of an earlier term then looked
like lost metadata, and its node records were adopted too.

**Fix:** A recovery records the adopted map's whole history.

**Tests:** `test_returning_worker_revives_removed_nodes`.

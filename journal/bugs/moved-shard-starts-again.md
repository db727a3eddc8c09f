# A moved shard started again on its former workers

**Found by:** a reading of the code, and reproduced by an independent model run that tested the known bugs.

**Symptom:** etcd was emptied or restored while the controllers reached only one former replica. The shard ran
twice: a count gave 0 instead of 100, or 42P01, and an acknowledged insert was lost.

**Cause:** That replica was appointed without a quorum of reports. The other former replicas voted with their
deleted logs, although their maps had the newer placement.

**Fix:** The confirmation of [restored-etcd-repeats-epoch.md](restored-etcd-repeats-epoch.md). A fence also
carries the version of its placement, and a deleted replica refuses an older one. Replicas with a log still
vote, because their membership leads to the shard, and a primary's map is often slightly behind.

**Cost:** None beyond that of the confirmation.

**Tests:** `RestoredMetadata.*FormerReplica*`, `OutdatedMap.RemovedReplicaRefusesAnOlderPlacement` and
tests/integration/recovery/test_stale_placements.py.

# A restored etcd brought back outdated node records

**Found by:** an independent model run that tested node records and restores.

**Symptom:** Rebuilt workers were abandoned again, or a replaced process voted again; each lost 20 of 20
acknowledged rows. After etcd was emptied, a cut-off coordinator was missing from the map, so its temporary
tables were dropped and its table locks ignored.

**Cause:** The recovery took only placements and newer abandonments from the nodes' maps. The cleanup of
temporary tables also took node ids, which are hashes, to be ordered.

**Fix:** It also takes readmissions, missing nodes, and any process whose map succeeds the recorded
registration. Comparing incarnations alone would oust a process that had registered after the restore. A
recovery starts a new term, so that a replaced process confirms nothing. A successor that no running node
knows of is [another bug](replaced-worker-and-uninformed-replica.md).

**Cost:** An old disk can bring back the record of a removed node, as a dead one.

**Tests:** `*.RestoredMetadataDoesNot*` and `RestoredMetadata.KeepsACoordinatorThatHasNotReported` in the
simulation, and tests/integration/recovery/test_outdated_node_records.py.

# A loss of etcd drops the temporary tables of open sessions

**Found by:** an independent model run that tested commits, replication and recovery under faults.

**How it showed:** etcd started empty while one coordinator was paused or cut off from the controllers. A session there
lost its temporary table without an error, and its `DELETE` emptied the permanent table of the same name. A second
process under the name of the cut-off coordinator had the same effect.

**Cause:** `is_abandoned` treats a node that the map lacks as removed if another has a higher id, but ids are hashes of
names. The session does not notice that its schema is gone.

**Fix:** The controller [recovers the node records](restore-reverts-node-records.md), and `is_abandoned` compares the
incarnation with the map's version. A replaced process [exits](removed-coordinator-keeps-serving.md).

**Test:** `test_etcd_loss_drops_live_temporary_tables` in tests/integration/recovery/test_outdated_node_records.py.

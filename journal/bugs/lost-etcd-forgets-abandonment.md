# An empty etcd forgot the abandonment of a removed worker

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** if the repair had not run yet, it never did. A table gave 40001 for good, a global unique index accepted duplicates, and a slot stayed valid.

**Cause:** coordinators derive the last abandonment from the node records. The maps that workers save omitted the records of removed nodes. By reading, the controller also deleted such a record after 100 later removals.

**Fix:** both keep a record that has an abandonment.

**Cost:** one record for each name that was ever abandoned.

**Tests:** `RestoredMetadata.KeepsTheAbandonmentVersionOfARemovedWorker` and `ControllerTest.KeepsTheRecordOfAnAbandonedWorkerAfterManyRemovals`.

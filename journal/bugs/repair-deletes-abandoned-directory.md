# The repair of corrupt data deleted an abandoned directory

**Found by:** an independent model run that tested replication, by reading.

**Symptom:** A worker that had recorded corruption was abandoned and started again. It deleted its log and its store,
which can have the only copy of commits, before the controller rejected it.

**Cause:** The repair precedes the registration, and saw only that all shards served.

**Fix:** The status lists the abandonments, and the repair exits if the saved map is older than its worker's.

**Cost:** None.

**Tests:** `test_repair_deletes_abandoned_directory`.

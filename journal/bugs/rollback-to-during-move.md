# ROLLBACK TO failed during moves and rolling restarts

**Found by** an independent model run that checked recorded histories.

**Symptom.** After a multi-shard `INSERT` with 23505, `ROLLBACK TO` gave 40001 although no node had failed.

**Cause.** The first error destroyed the statement's stream, so a moving shard's later refusal was not subtracted from its
request count. The shard took the rollback's count for a lost request.

**Fix.** The transaction keeps track of such calls. While one is outstanding, requests are marked as pipelined, so a shard
refuses them and the driver sends them again with the right count. Waiting for the calls would have added a round trip.

**Test.** `DriverTest.UndoSucceedsIfAShardRefusesTheWriteAfterItsStatementHasFailed`, and `test_rollback_to_fails_in_rolling_restart`.

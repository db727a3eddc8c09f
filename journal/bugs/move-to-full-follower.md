# A move to a follower with a full disk never ended

**Found by:** an independent model run that tested replication and placement.

**Symptom:** `tessera_move_shard` and `tessera_rebalance()` never returned, and the queued move kept a lost replica from being replaced.

**Cause:** Only the targets of copies were checked for space, but no move starts while any target is full. A target that became full during the transfer kept the move there.

**Fix:** The request gives 53100, a rebalance plans no primary on a full worker, and a move fails when the disk of a worker that it waits for is full.

**Cost:** None.

**Tests:** `MoveScenario.FailsIfTheDiskOfTheNewPrimaryIsFull`.

# A slot sent a transaction before one that was acknowledged earlier

**Found by:** an independent model run that tested change feeds.

**Symptom:** A payment arrived before its order, and a slot's snapshot had one without the other. With clocks that
differed, a write next to an acknowledged `ALTER PUBLICATION` was never sent. A handler's write preceded the row whose
error it had caught.

**Cause:** Commit timestamps followed real time only under time leases. A worker's errors carried no timestamp.

**Fix:** While a slot exists, each commit is announced to all nodes before its acknowledgement
([design](../change-stream.md#commit-order)). Errors carry the worker's clock.

**Cost:** While a slot exists, a commit takes one more round trip, with one message to each node for a batch of commits.

**Tests:** `test_acknowledged_commits_keep_their_order`, `test_subscriber_follows_random_migrations`,
`ChangeStream/ClockStep.CommitFollowsOneWhoseCoordinatorIsCutOffFromItsWorker`.

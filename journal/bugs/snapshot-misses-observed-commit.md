# A snapshot has a commit without one that its client had read before

**Found by:** an independent model run that tested the recent changes to commits, locks and snapshots.

**How it showed:** One worker's clock was 500 ms ahead, and other shards had slow syncs. A client read a committed order,
or got `committed` from `txid_status`, and then inserted the payment on another connection. In each run of 20 orders,
3 to 6 REPEATABLE READ snapshots had a payment without its order. With the read, three replicas showed it as well as one.
No snapshot did if the client waited for the order's acknowledgement.

**Cause:** While a snapshot is being announced, `AcknowledgementDelay` delays only the response to the committing client.
Reads and status lookups reveal the commit at once, so a slower clock can put a dependent commit below the snapshot.

**Fix:** A worker remembers its clock at the start of each delay. It waits out the delay before it reports a later commit
as `committed`, also to a coordinator that has lost the commit's response, and before it sends rows or an error from a shard
that has such a commit.

**Cost:** While snapshots of several shards are being taken, a statement on a shard that has just been written waits as long
as a commit does, and keeps its row locks meanwhile.

**Tests:** `test_snapshot_misses_observed_commit`, `CommitOrder.SnapshotHasNoCommitWithoutOneThatWasRead` and the mutation
`commit_is_read_during_a_snapshot_round`.

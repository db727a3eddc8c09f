# A primary whose clocks had stopped returned outdated values to a write

**Found by:** the list of known bugs.

**Symptom:** A hypervisor paused a primary and a coordinator during a failover. Afterwards, `UPDATE ... RETURNING` in a transaction block missed an acknowledged commit. Only `COMMIT` failed.

**Cause:** Successful writes skipped the [confirmation round](../confirmation-rounds.md), because the log would confirm them. But their rows and row counts reach the client before that.

**Fix:** Only a write that commits in the same request skips the round.

**Cost:** Each other write holds its locks for a round trip to a follower, without a sync. The round starts at the request's arrival, so other traffic can complete it during a lock wait.
`hot_row_benchmark` simulates only round trips and syncs. Autocommit writes to one shard are unchanged there. Real processes were measured only [together with the other fixes](../cost-of-fixes.md#after-07).

| Round trip | Checkout of one listing, 1 client | Transfer, 1 client | Checkouts/s, 32 clients | Transfers/s, 32 clients |
|---|---|---|---|---|
| 0.2 ms | 2.7 to 3.4 ms | 2.3 to 2.8 ms | 9,067 to 7,657 | 12,118 to 10,041 |
| 1 ms | 6.8 to 9.9 ms | 5.5 to 7.6 ms | 4,288 to 2,741 | 5,279 to 3,595 |
| 3 ms | 17 to 26 ms | 14 to 20 ms | 1,690 to 1,092 | 2,099 to 1,419 |

**Tests:** `ValidLease.PrimaryAnswersNoReadWithoutAFollower`, and `test_stopped_clocks_extend_lease[write]`.

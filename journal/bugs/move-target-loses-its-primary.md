# The target of a move lost the shard in a failover right after its cutover

**Found by:** `test_grow_drain_and_remove_under_writes`, which failed in 9 of 156 runs on an overloaded machine.

**Symptom:** During a rebalance or a drain, an autocommit `UPDATE` got 08007 or 40001 "lost its primary or its connection",
although no node had failed or was suspected. That breaks MOVE-5. No commit was lost.

**Cause:** Since the [fix for empty primaries](empty-worker-stays-primary.md), the controller replaces a primary whose last heartbeat lists
its replica as incomplete. The source of a move reports the copy and the drain at once, but the target sends a heartbeat only every 200 ms. So
a small shard's target was often appointed while its last heartbeat was from the copy. The next change then took the shard away
without a drain, and that could repeat until a heartbeat arrived. A build with more logging showed 203 such failovers in 60 runs of the test.
A client noticed only if the target had admitted its write in between. Release 0.2 does not have that rule.

**Fix:** The rule uses only a heartbeat that reports on the shard's current record, or that comes from a restarted primary. The two other uses
of an outdated "incomplete" only refuse an abandonment or prefer another replica.

A primary that has a transfer target and does not serve yet is also replaced without a drain, as after a move is canceled during its takeover.
That caused no client error in 290 simulated timings, because such a primary starts to drain as soon as it serves. It is unchanged.

**Cost:** An incomplete primary can keep its shard for one more heartbeat after each change of the shard's record.

**Tests:** `Cutover.HeartbeatFromTheCopyCausesNoFailover`, which without the fix sees 9 appointments instead of 1, and 08007. With six copies on
five cores, the original test failed in 3 of about 115 runs before the fix, and in none of 93 after it.

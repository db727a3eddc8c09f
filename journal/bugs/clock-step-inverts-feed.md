# A step of a wall clock during a partition inverted a feed

**Found by:** the list of known bugs.

**Symptom:** A partition isolated a coordinator and a shard's majority, and then a wall clock on the other side stepped forward. The feed sent a later commit of the isolated side first.

**Cause:** That worker followed its own wall clock, and the controller passed the step on to the workers that it could reach.

**Fix:** While a slot exists, the [leading clock](../change-stream.md#commit-order) replaces a worker's wall clock. The controller publishes an estimate only after all primaries have reported again.
Waiting until it counts a primary as dead would be too late. No commit waits for this.
A worker without replicas, and one that restarted with a faster clock, still inverted the simulation's feed. So the controller also tells the workers that a slot exists, and a worker reports no clock before its first map.

**Cost:** Commit times follow a step about two heartbeats later, and not at all while a primary or all controllers are unreachable.

**Left open:** A step reaches the workers in separate messages, and a partition that starts between them divides the clocks. One of eight delays from 0.1 to 0.5 s failed on real processes (`[late_partition]`).
An attempt limited each rise to 400 ms. The leading clock then fell behind a step of all wall clocks, and `ChangeStream.PausedCoordinatorInvalidatesNoSlotThatHasAdvanced` lost its slot.
A controller that becomes the leader during the partition knows no leading clock, so a worker that then restarts uses its own. That case [was reproduced](restarts-in-partition-invert-feed.md).

The [timestamp quorum](../timestamp-quorum.md) has fixed both, and replaced the leading clock.

**Tests:** `IsolatedMajority.*`, and `test_commits_keep_their_order_across_partition`. The tests of announcements now advance a hybrid clock directly, because a wall clock no longer does.

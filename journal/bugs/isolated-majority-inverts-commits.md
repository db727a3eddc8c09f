# A feed inverted two commits on the two sides of a partition

**Found by:** a model run that fixed change feeds, by reading the design.

**Symptom:** A coordinator and the majority of a shard were cut off, and their wall clocks were behind another primary's. Their commit preceded an earlier one in the feed.

**Cause:** The earlier commit waits at most 1 s for the clock of a dead primary, and did not wait at all if its event loop had never measured that clock.

**Fix:** While a slot exists, all workers follow the highest wall clock, and keep advancing it when they are cut off. That clock also stands in for an unmeasured or outdated
measurement ([design](../change-stream.md#commit-order)).

**Cost:** While a slot exists, one clock that is ahead determines all commit timestamps. Beside a dead primary and a dead coordinator, commits wait 20 ms also without a measurement.

**Later fixes** cover a clock that [steps forward during the partition](clock-step-inverts-feed.md), and the wait after [a clock is corrected](corrected-clock-blocks-commits.md).

**Tests:** `IsolatedMajority.CommitFollowsOneFromAFasterClock`, and `test_commits_keep_their_order_across_partition`.

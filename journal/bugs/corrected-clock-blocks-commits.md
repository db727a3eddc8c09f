# A corrected clock blocked commits, or inverted them

**Found by:** the list of known bugs.

**Symptom:** With a slot, a wall clock was an hour ahead and then corrected. After a worker, a coordinator and all controllers had failed, each commit waited for the rest of that hour.
With a controller, the wait ended after 1 s, and the simulation's feed could invert two commits across a partition.

**Cause:** The hybrid clocks stayed an hour ahead and advanced only in steps of 1 ns, so waiting did not bring a missing worker past a commit.

**Fix:** While it follows the leading clock, a hybrid clock advances at least at half the monotonic rate. A commit's wait counts on that rate from the worker's last confirmation.
If that confirmation is older than the wrong clock, the wait ends after 5 s, as for any rise of the leading clock. A timeout alone would have replaced the wait with a wrong order.

**Cost:** Commit times need twice the error to return to the wall clock.

**Limit:** While such a clock is ahead and a partition isolates a primary, each commit of the other side waited about 0.4 s in one run, for the order of the feed.

**Tests:** `ChangeStream.CorrectedClockDelaysNoCommitWithoutControllers`, `IsolatedMajority.CommitFollowsOneFromACorrectedClock` and `test_corrected_clock_blocks_commits`.

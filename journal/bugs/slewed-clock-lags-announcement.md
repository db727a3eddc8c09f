# A commit waited too briefly for a clock that had been corrected

**Found by:** running `ChangeStream.CorrectedClockDelaysNoCommitWithoutControllers` with other seeds. The bug came with [that test's fix](corrected-clock-blocks-commits.md), and no release has it.

**Symptom:** With 23 of 41 seeds, the feed inverted two commits across a partition.

**Cause:** A coordinator assumes that a worker's hybrid clock advances at half the rate from a confirmed announcement on. A loop started that advance only at its next timestamp, which can be a heartbeat later.

**Fix:** `TimestampFloor` records the offset when the announcement arrives, for all loops.

**Cost:** One more atomic maximum per announcement.

**Tests:** That test, which now passes with 60 seeds, and `ChangeStream.ClockAdvancesFromTheArrivalOfAnAnnouncement`.

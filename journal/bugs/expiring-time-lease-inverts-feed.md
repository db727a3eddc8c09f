# An expiring time lease inverted a feed

**Found by:** an independent model run that checked the clients' record.

**Symptom:** With `tessera.clock_snapshots` on and exact clocks, a partition isolated a coordinator and a shard's replicas. The feed inverted 13 of 190 commits, about 0.7 s and 1 s after each partition began. Release 0.7 did the same.

**Cause:** A time lease expires later than its end, by a margin for clock rates. In between, the worker's hybrid clock stood still, and fell 53 ms behind. The first timestamp after the expiry was also just above the end.
A coordinator that cannot reach a worker assumes that this clock is at most 20 ms behind its last measurement.

**Fix:** From the lease's end on, the hybrid clock follows the leading clock or the wall clock, and stays above that end. The commit wait is unchanged.

**Cost:** None is known.

**Tests:** `IsolatedMajority.CommitsKeepTheirOrderWhileTimeLeasesExpire` and `HybridClock.FollowsTheLeadingClockAfterTheEndOfATimeLease`.

# A step of a wall clock expired transaction statuses

**Found by:** an independent model run that tested the suspicions of the known bugs.

**Symptom:** The primary's wall clock stepped forward, one transaction committed, and the shard failed over. Earlier statuses became NULL two rounds later.

**Cause:** A new primary had no samples of its own, and took the distance to the newest timestamp in the log as a decision's age.

**Fix:** The samples are replicated. Each round of expiry logs the monotonic time since the previous one, and no difference of timestamps counts as an age.

**Cost:** One log entry per shard every 45 minutes, until a day after its last commit. The statuses of an earlier release are kept for 24 h from the upgrade.

**Tests:** `DecisionRetention.IgnoresAStepOfTheWallClockBeforeAFailover`.

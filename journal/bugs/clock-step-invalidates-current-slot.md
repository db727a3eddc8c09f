# One step of all wall clocks invalidated a current slot

**Found by:** an independent model run that checked the clients' record.

**Symptom:** All clocks stepped by more than `tessera.max_slot_lag`, and a client that confirmed each commit lost its slot. 0.7 did so for half of the steps, and the slower leading clock made it certain.

**Cause:** The first check after the step came before the client could confirm a later position.

**Fix:** A worker compares its wall clock with its monotonic one, and omits a step from the lag for 30 checks.

**Cost:** After a step, an invalidation is 30 s late. Two simulations let a step stand for a day's lag, and demanded the invalidation at the next check. They now demand it after those 30 s, and not before.

**Limit:** If all workers restart at a step of 25 h, the slot is lost (11 of 12 seeds), as before. They cannot tell that from 25 h of downtime. The first fix also omitted only the largest recent step; now it omits their sum.

**Tests:** `ChangeStream.SingleClockStepInvalidatesNoCurrentSlot`, `ChangeStream.ConsecutiveClockStepsInvalidateNoCurrentSlot` and `ChangeStream.RepeatedClockStepsKeepNoLaggingSlot`.

**A regression of 10691346:** Steps during an outage of the controllers counted 30 s after their return, also if the client had confirmed commits after those steps (`test_steps_during_outage_count_as_lag_later`).
The [timestamp quorum](../timestamp-quorum.md) has fixed it: commit timestamps follow a step without a controller.

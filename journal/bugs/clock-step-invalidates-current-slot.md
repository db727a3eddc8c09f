# One step of all wall clocks invalidated a current slot

**Found by:** an independent model run that checked the clients' record.

**Symptom:** All clocks stepped by more than `tessera.max_slot_lag`, and a client that confirmed each commit lost its slot. 0.7 did so for half of the steps, and the slower leading clock made it certain.

**Cause:** The first check after the step came before the client could confirm a later position.

**Fix:** A worker compares its wall clock with its monotonic one, and omits a step from the lag for 30 checks.

**Cost:** After a step, an invalidation is 30 s late. Two simulations let a step stand for a day's lag, and demanded the invalidation at the next check. They now demand it after those 30 s, and not before.

**Limit:** A restart forgets a step, and only the largest recent step is omitted. In simulations, a current slot was still lost if all workers restarted at a step of 25 h (11 of 12 seeds), or after two such steps 1 s apart (4 of 12). Neither is a regression.

**Tests:** `ChangeStream.SingleClockStepInvalidatesNoCurrentSlot` and `ChangeStream.RepeatedClockStepsKeepNoLaggingSlot`.

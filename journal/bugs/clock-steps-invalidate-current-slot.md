# Steps of the wall clocks invalidated a slot without lag

**Found by:** an independent model run that tested [the fix for steps in a partition](clock-step-inverts-feed.md). No release has the bug.

**Symptom:** Without controllers, all wall clocks stepped 8 times by 5 s. A slot with a limit of 20 s was invalidated, although its client confirmed each commit at once.

**Cause:** Positions ignore steps while the leading clock is frozen, but the lag was their distance from the wall clocks.

**Fix:** `SlotLagClock` subtracts the offset of a worker's wall clock from its hybrid clock. It does so for 30 more checks, because the leading clock later follows all steps at once.

**Cost:** After such steps, an invalidation can be about 30 s late.

**Limit:** A single step of most wall clocks needed [another fix](clock-step-invalidates-current-slot.md).

**Tests:** `ChangeStream.ClockStepsWithoutControllersInvalidateNoCurrentSlot`.

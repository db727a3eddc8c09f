# The default `tessera.max_slot_lag` was no limit, and one wrong clock exceeded any other

**Found by:** an independent model run that tested change feeds.

**Symptom:** A slot outlived the default of one day. A slot with an explicit limit was invalidated within seconds when
one worker's wall clock was two days ahead.

**Cause:** Only the displayed text had the default. The lag was measured with hybrid clocks, which all follow the
highest wall clock.

**Fix:** The value has the default too, and the lag uses the lower median of at least two workers' wall clocks.

**Cost:** A slot that release 0.4 created with the default still has no limit.

**Tests:** `ChangeStream.DefaultLagLimitFollowsTheMajorityOfTheWallClocks`.

# NOWAIT found two speculating transactions past one row lock

Found by an independent model run that reproduced the known bugs.

**Symptom.** With two speculating commits in doubt, `NOWAIT` gave 55P03 for the later rows of both.

**Cause.** The scan's wait for an undecided writer timed out before the locker tested for a window lock.

**Fix.** That wait follows the locker's rule for a writer with window locks: it lasts 1 s, and then gives 40001.

**Cost.** None without speculation.

**Test.** `test_nowait_reveals_speculation` in tests/integration/hot_rows/test_speculation_in_doubt.py, and `SpeculationInDoubt.*` in CI.

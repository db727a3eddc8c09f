# A large UPDATE was repeated without progress

**Found by:** an independent model run that tested [repeated statements](read-committed-fails-after-lock-wait.md).

**Symptom:** Beside 10 writes per second, an update of 400,000 rows with a correlated subquery still ran after 120
s.

**Cause:** The undo of a spilled attempt releases its locks, and 1,000 attempts were allowed.

**Fix:** After five attempts that took over 2 s, the statement gives 40001, as release 0.2 did at once.

**Tests:** `test_slow_repetitions_end` in tests/integration/locks/test_rechecks.py.

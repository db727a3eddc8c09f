# An UPDATE wrote back an equal value after a lock wait

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** One transaction changed a citext from `bob` to `Bob`, or an interval from `1 mon` to `30 days`. A waiting
update that used the column beside a correlated subquery stored the old value again. Release 0.2 does the same.

**Cause:** The guard that repeats such a statement compared the two values with SQL's equality.

**Fix:** It compares their representations.

**Tests:** `test_recheck_guard_ignores_equal_values`.

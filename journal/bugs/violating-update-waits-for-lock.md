# An UPDATE that violates a constraint waited for the row's lock (B73)

**Found by:** the list of known bugs.

**Symptom:** `SET quantity = -1` waited for another transaction before it gave 23514. PostgreSQL fails at once.

**Cause:** The new row is computed from the locked version.

**Fix:** If all values are constants or parameters, a request first tests them against `NOT NULL` and the checks that use only those columns. No version of the row can pass those.

A [speculative increment](../claims.md) tests the row of its snapshot too.

**Open:** Any other `UPDATE` still waits (`test_check_violation_ignores_row_lock[computed]`). By reasoning, PostgreSQL's order would fail a withdrawal on the old balance while a deposit commits,
and a scan before the lock [can return an outdated version](../early-release-stays.md).

**Cost:** One copy of a row, and one more evaluation of those checks, for each such request.

**Tests:** `test_check_violation_ignores_row_lock`.

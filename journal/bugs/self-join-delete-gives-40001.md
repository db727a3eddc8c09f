# A self-join DELETE gave 40001 beside single-row updates

**Found by:** an independent model run that tested the fixes of row locks and key dependencies.

**Symptom:** Under `READ COMMITTED`, `DELETE FROM t a USING t b` without `RETURNING` gave `40001`, or deleted a row that
the awaited transaction had inserted. Release 0.2 does neither.

**Cause:** To reduce the cost of [sending every match](joined-write-rechecks-only-first-match.md), it sent one for each
row, and ran again at a new snapshot whenever an updated row no longer satisfied that one.

**Fix:** It is no longer repeated for that reason. Among matches that differ only in the bound of one inequality, it
sends the minimum or maximum, which a version of the row satisfies if it satisfies any of them.

**Cost:** A self-join by `<>`, or by a type without its own `min` such as `uuid`, sends all distinct matches, like other
joins.

**Tests:** The `self_join` cases of `test_result_after_lock_wait`.

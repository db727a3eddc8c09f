# A recheck skipped a row that still matched an `IN`

**Found by:** An independent model run that tested the fixes of rechecks and row locks.

**Symptom:** After a lock wait, `UPDATE` and `FOR UPDATE` skipped a row whose new value was also in `IN (SELECT ... UNION ALL ...)`, or in an `IN`
that is a column of a derived table. This was a regression of [an earlier fix](in-subquery-recheck-matches-other-row.md).

**Cause:** The recheck took each `IN` conjunct for one that PostgreSQL plans as a join.

**Fix:** The binder marks those that may not be joins. If their operand has changed, the statement runs again, or gives 40001 if it cannot.

**Tests:** The cases `in_union_all` and `in_derived_column` of `test_result_after_lock_wait`.

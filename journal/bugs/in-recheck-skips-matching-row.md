# A recheck skipped a row that still matched an `IN`

**Found by:** An independent model run that tested the fixes of rechecks and row locks.

**Symptom:** After a lock wait, `UPDATE` and `FOR UPDATE` skipped a row whose new value was also in `IN (SELECT ... UNION ALL ...)`, or in an `IN`
that is a column of a derived table. This was a regression of [an earlier fix](in-subquery-recheck-matches-other-row.md).

**Cause:** The recheck took each `IN` conjunct for one that PostgreSQL plans as a join.

**Fix:** The binder marks those that may not be joins. If their operand has changed, the statement runs again, or gives 40001 if it cannot.

**Tests:** The cases `in_union_all` and `in_derived_column` of `test_result_after_lock_wait`.

**Still open:** Another model run found that the binder's rule is not PostgreSQL's. A nested `UNION ALL` still skips the row. An `IN` in `JOIN ... ON`, or with a volatile,
locking or limited `UNION ALL` subquery, now runs again where PostgreSQL skips the row, which gives a serial result or 40001. The fix stays, because
41 of that run's 124 cases differ with it and 60 without. `test_in_recheck_has_other_join_rule` is an expected failure.

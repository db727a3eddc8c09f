# A recheck skipped a row that still matched an `IN`

**Found by:** An independent model run that tested the fixes of rechecks and row locks.

**Symptom:** After a lock wait, `UPDATE` and `FOR UPDATE` skipped a row whose new value was also in `IN (SELECT ... UNION ALL ...)`, or in an `IN`
that is a column of a derived table. This was a regression of [an earlier fix](in-subquery-recheck-matches-other-row.md).

**Cause:** The recheck took each `IN` conjunct for one that PostgreSQL plans as a join.

**Fix:** The statement [runs again](../lock-wait-rule.md) whenever the operand has changed. An earlier fix had the binder mark the conjuncts that may
not be joins. In another model run, 41 of 124 cases differed with it and 60 without.

**Tests:** `test_changed_subquery_operand`.

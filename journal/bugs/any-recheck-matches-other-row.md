# A recheck of `<= ANY (SELECT ...)` matched another row

**Found by:** An independent model run that tested the fixes of rechecks and row locks.

**Symptom:** After a lock wait, `DELETE` removed a row whose new value matched only a subquery row that the same commit had deleted. PostgreSQL keeps it.

**Cause:** The subquery is reduced to its extremes, so the row that matched first is unknown.

**Fix:** The statement [runs again](../lock-wait-rule.md) when the operand has changed. It can then keep a row that PostgreSQL deletes, which is
the result of running after the commit.

**Tests:** The `any_` cases of `test_changed_subquery_operand`.

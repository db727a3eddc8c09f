# A recheck of `<= ANY (SELECT ...)` matches another row (open)

**Found by:** An independent model run that tested the fixes of rechecks and row locks.

**Symptom:** After a lock wait, `DELETE` removes a row whose new value matches only a subquery row that the same commit has deleted. PostgreSQL keeps it.

**Cause:** The subquery is reduced to its extremes, so the row that matched first is unknown.

**Fix:** None. Running the statement again when the operand has changed was built and undone: it kept a row that PostgreSQL deletes
if the first match still holds.

**Tests:** `test_any_recheck_matches_other_row`, an expected failure.

# Modifying a view with an EXISTS column stopped the coordinator

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** `UPDATE view ... WHERE is_paid RETURNING *` ended the process if `is_paid` was a correlated `EXISTS`.
Release 0.2 does the same.

**Cause:** Both uses of the column referred to one subquery. The planner turned it into a join for the first, which
left no plan for the second.

**Fix:** A subquery of a modified view's column becomes a join only if the statement uses it once. A first fix never
made it a join, which an independent model run found to take quadratic time.

**Cost:** With several uses, such a condition runs for each row.

**Tests:** `test_view_update_with_exists_crashes`, `test_single_use_of_view_subquery_becomes_join`.

# Modifying a view with an EXISTS column stopped the coordinator

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** `UPDATE view ... WHERE is_paid RETURNING *` ended the process if `is_paid` was a correlated `EXISTS`.
Release 0.2 does the same.

**Cause:** Both uses of the column referred to one subquery. The planner turned it into a join for the first, which
left no plan for the second.

**Fix:** The subqueries of a modified view's columns never become joins.

**Cost:** Such a condition runs for each row.

**Tests:** `test_view_update_with_exists_crashes`.

# A cursor failed for a row that it never fetched

**Found by:** The manual of release 0.2 listed it as a limit (K45).

**Symptom:** `FETCH 1` gave the division by zero of the second row.

**Cause:** Workers evaluated the select list for a whole batch.

**Fix:** The coordinator evaluates a cursor's select list if it can fail.

**Cost:** The workers send that list's input columns. An error in a filter, or in a row that `ORDER BY` with `LIMIT`
discards, is still raised early, as in some of PostgreSQL's plans.

**Tests:** `test_error_in_row_that_cursor_never_fetches` and tests/sql/cases/row_lookahead.sql.

**Still open:** A branch of `UNION ALL` raises its error early (`test_error_in_row_of_union_that_cursor_never_fetches`).
Planning each branch like a cursor's own select list did not change that, because `can_suspend_plan` makes `DECLARE`
run a plan with several inputs to its end.

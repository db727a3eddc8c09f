# A locking cursor failed if its IN had a set operation, a grouping or a limit (B65)

**Found by:** the list of known bugs.

**Symptom:** `FETCH` gave 40001 after another transaction had changed the operand.

**Cause:** [The first fix](cursor-fails-for-changed-operand.md) assumed that PostgreSQL's answer for such a subquery depends on its plan. For 24 subqueries under 42 combinations of its `enable_` settings, it never did.
It rechecks the one row that has matched, and so skips the changed row, unless it has flattened a `UNION ALL`. That one it scans again.

**Fix:** The cursor skips the row if the subquery has no `UNION ALL`, `WITH` query or function in `FROM`. If the whole subquery is a `UNION ALL` with equal types and no further clause, it compares the new operand with all values.
Of 1,128 combinations of subquery, query, write and distribution, 661 now give PostgreSQL's rows instead of 338, and the others 40001.

**Open:** The other subqueries. For `ANY`, the answer depends on which row the plan has matched first (`test_cursor_rechecks_operand_of_any`).

**Cost:** An `IN` in a request to a worker has a third recheck mode.

**Tests:** `test_cursor_rechecks_operand_of_union`.

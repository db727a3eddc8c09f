# A cursor's condition before a LATERAL function keeps the setting of the first FETCH

**Found by:** the list of known bugs.

**Symptom:** In `FROM items, generate_series(id, id) WHERE id + 0 = current_setting(...)::int`, a `SET` between two `FETCH`es had no effect on the condition.

**Cause:** Workers applied the condition to all rows at once. [Two attempts](cursor-keeps-time-zone.md) moved it above the join, where it no longer guarded the function.

**Fix:** The condition stays below the join. If all later items are `LATERAL` functions, the coordinator evaluates it, and the join reads one row at a time, as it does for calls with side effects.
Of 90 such cursors, 6 agreed with PostgreSQL before and 69 now. For the others PostgreSQL fails, because it tests a cheaper, later conjunct first.

The same holds for `LATERAL` subqueries with `LIMIT` or aggregates. An independent model run that tested this fix found that it had missed `OFFSET`, `DISTINCT`, window calls and set operations, which it now covers.
Other subqueries keep their plans, because PostgreSQL can turn most of them into ordinary joins.

**Cost:** Reading a whole such cursor took 350 ms instead of 45 ms, for a condition that selects a tenth of 200,000 rows (development builds, two runs on a loaded machine). So does a query with a fetch size.
Index lookups of such a subquery are no longer concurrent: 2,000 of them took 898 ms instead of 17 ms (one run).

**Tests:** `test_condition_before_lateral_item_keeps_setting`, `test_condition_before_lateral_subquery_keeps_setting`, `test_condition_before_unmerged_subquery_follows_setting`.

A later run added subqueries with only `ORDER BY` (`test_condition_before_sorted_subquery_follows_setting`).

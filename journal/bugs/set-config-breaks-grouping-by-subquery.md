# `set_config` breaks grouping by a subquery

**Found by:** an independent model run that tested the changes to SQL results.

**How it showed:** Beside a `set_config` of `TimeZone` or of a non-constant name, `GROUP BY` of an expression with a
subquery gave 42803, even within a view, and `DISTINCT` with `ORDER BY` gave 42P10. Release 0.2 accepts both.

**Cause:** Such a call defers every subquery. Deferred subqueries are not shared, so the two expressions compare as
different.

**Fix:** The reference to a deferred subquery without volatile calls or locks holds its text, and references with the
same text are equal. The copies are still not shared, because a `set_config` can run between them.

**Cost:** None.

**Test:** `test_set_config_breaks_grouping_by_subquery` in tests/integration/queries/test_session_call_order.py.

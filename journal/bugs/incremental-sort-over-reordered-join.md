# ORDER BY with LIMIT returned wrong rows of a join

**Found by:** an independent model run that tested drivers. Release 0.3 was right.

**Symptom:** `ORDER BY a, b LIMIT n` over a join, `IN` or `EXISTS` returned other rows if `WHERE` had a volatile call and an index provided only `a`.
A `DELETE` built on it deleted them.

**Cause:** The planner sorted the table by `a` and left an incremental sort above the join. The join took any remaining sort as permission to reorder its rows.

**Fix:** Both tests for that permission, `depends_on_source_order` and `can_reorder_rows`, refuse it once keys are presorted.

**Test:** `test_incremental_sort_keeps_join_order`.

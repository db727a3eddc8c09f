# Calls in WHERE ran for all rows below combined clauses

**Found by:** an independent model run that tested the order of calls.

**Symptom:** With an index and `LIMIT`, a call with side effects ran for every row below grouping together with a window or `DISTINCT`, below several windows, or below several `min` and `max`.

**Cause:** The planner streamed a sorted source only through one such operation.

**Fix:** It derives one order for all of them. Each extreme value reads its own first row.

**Cost:** None.

**Tests:** `test_calls_stop_below_combined_clauses`.

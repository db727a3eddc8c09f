# RETURN QUERY lost the rows before a handled error

**Found by:** an independent model run that tested the suspected faults.

**Symptom:** After a handler caught an error of `RETURN QUERY`, the result lacked the rows that the query had produced.

**Cause:** Rows reached the result in batches.

**Fix:** In a block with handlers, `RETURN QUERY` reads one row at a time, and evaluates outputs that can fail on the coordinator. Outputs below a sort and conditions on the workers are still evaluated ahead, which PostgreSQL does too if it sorts.

**Cost:** `RETURN QUERY` in such a block is planned once more for each call, and has no batches.

**Tests:** `test_return_query_keeps_rows_before_error`.

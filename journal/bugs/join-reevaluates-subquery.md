# A join gave one key different rows of a subquery

**Found by:** An independent model run that tested query plans.

**Symptom:** In a join with `row_number() OVER (PARTITION BY customer ORDER BY priority) ... rn = 1`, the orders of one
customer got different addresses if priorities tied. `string_agg` and volatile calls in a grouped subquery did the same.

**Cause:** A lookup join runs its right input for each chunk of left rows, and the shards respond in another order each time.

**Fix:** A right input that has a volatile call, or a window, aggregate or `LIMIT` that depends on the order of rows, is no
lookup, so it runs once. The join that replaces a `LATERAL` subquery is exempt, since that subquery runs for each row.

**Cost:** With more than 8,192 left rows, such a subquery is computed for all keys, even if its order has no ties.

**Tests:** `test_join_reevaluates_subquery`.

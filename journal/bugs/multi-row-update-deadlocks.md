# A multi-row UPDATE deadlocks with updates in key order

**Found by:** the project's own records (K37).

**Symptom:** `UPDATE ... WHERE id IN` gives 40P01 beside transactions that update the same rows one by one in key
order.

**Cause:** It locks its shards concurrently. It is the preferred victim 16 times, and then the other transaction
can be the victim.

**Fix:** Open, and not attempted. Losing every time would starve it, so it needs a second plan that locks in key
order.

**Tests:** `test_multi_row_update_deadlocks_with_ordered_updates`, an expected failure.

# The order of a row's queue caused a deadlock

**Found by:** an independent model run that tested clients and application transactions.

**Symptom:** A foreign key check, a waiting `FOR UPDATE` and an `UPDATE` gave 40P01. In PostgreSQL, the `UPDATE` does not wait.

**Cause:** Only requests for table and advisory locks could overtake their queue to resolve a cycle.

**Fix:** A row lock request can too, unless the row has pending increments. A revalidation relies on its position there.

**Cost:** None.

**Tests:** `test_update_overtakes_row_queue_in_deadlock`.

# FOR UPDATE with ORDER BY refuses a subquery with side effects

**Found by:** the list of known bugs (W13).

**Symptom:** `SELECT id, (SELECT nextval('s') + id) FROM items ORDER BY id FOR UPDATE` gave 0A000.

**Cause:** PostgreSQL runs such a subquery before its sort. A locking query computes its outputs after the sort and the lock.

**Fix:** A query over one table that waits for its locks runs if that makes no difference: an index provides the order, or all rows are read and no other output has side effects.
In the second case only the order of the rows' calls can differ, which SQL leaves open.

**Cost:** None.

**Tests:** `test_calls_equal_postgres` in `test_postponed_outputs.py`. `test_ordered_calls_are_refused` is an expected failure for a `LIMIT` without an index.

# Replacing an indexed function made scans return rows twice

**Found by:** an independent model run that tested the suspected bugs of 0.4.

**Symptom:** After `CREATE OR REPLACE`, an updated row had two entries, and a deleted one kept its unique key.

**Cause:** A write computes the entry to delete from the old row, and did so with the new body.

**Fix:** The replacement rebuilds each index whose inlined expression changes. It gives 55006 while such an index is being
built concurrently.
A `REPEATABLE READ` block cannot build an index, so it marks it as outdated for the background rebuild of upgrades. A unique index
would then refuse the block's own writes, so it is [rebuilt at once](unique-index-function-needs-read-committed.md).

**Cost:** The replacement takes as long as `REINDEX`, and gives 23505 if the new keys are not unique. PostgreSQL keeps the
stale index.

**Tests:** `test_replaced_function_duplicates_index_rows`, `test_replaced_index_functions.py`.

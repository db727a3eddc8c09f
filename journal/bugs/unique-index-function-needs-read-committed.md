# A REPEATABLE READ block could not replace a unique index's function

**Found by:** an independent model run that tested nested statements.

**Symptom:** `CREATE OR REPLACE FUNCTION` gave 0A000.

**Cause:** The block's snapshot can lack rows, and a rebuild after the commit would refuse the block's own writes.

**Fix:** The statement rebuilds the index from the latest rows, under `READ COMMITTED`. The transaction's later plans do not scan it, because its entries are newer than their snapshot.

**Cost:** Those plans scan the table instead.

**Tests:** `test_block_replaces_function_of_unique_index`.

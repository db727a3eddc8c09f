# FOR KEY SHARE returned half of the transaction that it waited for

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** A transaction locked two accounts `FOR UPDATE` and made a transfer. A waiting `FOR KEY SHARE` query
returned the first new balance and the second old one. Release 0.2 does the same.

**Cause:** As in PostgreSQL, that mode returns a newer version only if its writer had the `UPDATE` lock. The worker
inferred that lock from its own wait, and it waited only for the first row.

**Fix:** A primary keeps the keys and commit timestamps of about 1,100 such writes. Older ones, spilled rows and
commits of an earlier primary are not recorded, and still depend on the wait. A first fix used 128 hash buckets. An
independent model run found that their collisions returned part of an ordinary commit.

**Still open:** A commit of 2,000 such rows on one shard evicts its own entries (`test_key_share_returns_part_of_large_commit`, an
expected failure). An attempt marked the relation's key history incomplete at each eviction, so that the statement runs again. That test
passed, but a `READ COMMITTED` query of 9,000 rows `FOR UPDATE` then got 40001 if 2,000 other rows were deleted during its lock wait.
It was discarded. A separate mark that only `FOR KEY SHARE` reads was not tried, nor was a fix for spills or earlier primaries.

**Cost:** Up to 192 KiB for each primary, and one more pass over a transaction's row locks.

**Tests:** `test_key_share_returns_part_of_commit`, `test_key_share_ignores_writes_of_other_rows`.

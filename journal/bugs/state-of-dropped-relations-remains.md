# Some state of dropped relations is never freed

**Found by:** reading the code.

**Symptom:** Each dropped sequence that was used, and each definition that `ALTER SEQUENCE` has replaced, leaves a row of four
integers. Each relation that is changed while a coordinator is unreachable leaves a revocation count on every shard.

**Cause:** Nothing proves that their last user has ended, and a missing entry means the initial value.

**Fix:** Open, except that dropping a temporary sequence, which only its session can use, now deletes its row.
The other deletions were rejected from the code. Without the row, a running dump would record the position at its snapshot,
and a late `nextval` of an unreachable coordinator would return the first value again. Without the revocation count, shards
would accept a revoked lock. A safe deletion needs every coordinator to report that its older transactions have ended.

**Cost:** Dropping a temporary sequence writes to the shard of its row.

**Tests:** tests/reproductions/concurrency/test_dropped_sequences.py. SQL cannot observe a revocation count.

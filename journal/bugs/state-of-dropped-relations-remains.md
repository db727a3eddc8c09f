# Some state of dropped relations was never freed

**Found by:** reading the code.

**Symptom:** Each dropped sequence that was used, and each definition that `ALTER SEQUENCE` had replaced, left a row of four
integers.

**Cause:** Nothing proved that its last user had ended, and a missing row means the initial value. A late `nextval` of an
unreachable coordinator would have returned the first value again.

**Fix:** Dropping a temporary sequence deletes its row. Dropping another one retires it, as `ALTER SEQUENCE` does. After such
a commit, the coordinator lists all retired rows, and deletes them 25 s later. A caller that gets its row more than 20 s after
it has found the sequence in the catalog starts again. A dump whose row is retired or gone records the position at its snapshot.

A transaction records the sequence ids that it allocates. At its end, the rows of those that a rollback has undone are deleted in
the background. So are all of them after a commit that fails with 40001. [A record](sequence-of-dead-coordinator-remains.md) covers the other failures.

**Still open, not attempted:** the revocation count that a relation
leaves on every shard if it is changed while a coordinator is unreachable. Without that count, shards would accept a revoked lock.

**Cost:** Dropping a sequence writes to the shard of its row.

**Tests:** tests/integration/schema_changes/test_dropped_sequences.py. SQL cannot observe a revocation count.

# A transaction that had lost a row lock got 23505 instead of 40001

**Found by** a recorded history under faults, while I was checking the fixes of the commit protocol.

**Symptom.** `UPDATE ... SET n = n + 1` violated a global unique index on `(u, n)`, which no serial order can do.

**Cause.** Another transaction committed the same increment during the statement, so a move or a reset connection must have
taken its row lock. The index's shard then reported the duplicate before any commit could notice that loss.

**Fix.** Before it reports a constraint violation, the session asks the participants whether they still have the
transaction. The first fix covered only a shard's 23505, so 23503 and 23514 still preceded that discovery.

**Cost.** One more round trip for a violation in a transaction that has other locks.

**Tests.** `LostRowLock.*`.

# A transaction that had lost a row lock got 23505 instead of 40001

**Found by** a recorded history under faults, while I was checking the fixes of the commit protocol.

**Symptom.** `UPDATE ... SET n = n + 1` violated a global unique index on `(u, n)`, which no serial order can do.

**Cause.** Another transaction committed the same increment during the statement, so a move or a reset connection must have
taken its row lock. The index's shard then reported the duplicate before any commit could notice that loss.

**Fix.** Before it reports 23505, the driver asks the other participants whether they still have the transaction. Other
errors, such as 23503, can still precede that discovery.

**Cost.** One more round trip for 23505 in a transaction with several shards.

**Test.** `LostRowLock.GivesARetryableErrorInsteadOfAUniqueViolation`.

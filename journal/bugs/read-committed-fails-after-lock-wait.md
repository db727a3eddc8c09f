# READ COMMITTED gave 40001 after a lock wait

**Found by:** the project's own records (K32).

**Symptom:** Without any fault, a statement got 40001 if the transaction that it waited for had changed a column of
a correlated subquery or an outer join, had moved the row to another shard, or had changed about 500 keys.

**Cause:** A worker cannot evaluate a subquery again, follow a row to another shard, or remember every key change.

**Fix:** The coordinator undoes the writes of the statement, keeps its locks unless they have spilled, and runs it
again at a new snapshot. PostgreSQL keeps the old snapshot for the other rows. The 40001 remains for a cursor or a
suspended portal, after returned rows or a change of the session, beside speculative increments, and for a moved
row or forgotten key change after a one-shard statement has written other rows without an undo mark.

**Cost:** A repeated statement can leave a gap in a sequence. A locking query with such a subquery or join returns
its first row only after its last lock.

**Tests:** tests/integration/locks/test_rechecks.py, `test_read_committed_rechecks_correlated_subquery`.

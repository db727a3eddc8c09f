# READ COMMITTED gives 40001 after a lock wait

**Found by:** the project's own records (K32).

**Symptom:** A statement gets 40001 if the transaction that it waited for has changed a column of a correlated
subquery or an outer join.

**Cause:** A worker cannot evaluate a subquery again.

**Fix:** Open. The shards can undo the statement's writes and keep its locks, but the coordinator does not run it
again yet.

**Tests:** `test_read_committed_rechecks_correlated_subquery`, an expected failure.

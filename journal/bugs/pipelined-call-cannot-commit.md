# A procedure could not commit after another statement of its pipeline

**Found by:** the list of known issues of 0.4 (B76).

**Symptom:** `COMMIT` or `ROLLBACK` in a `CALL` or `DO` gave 2D000 unless the statement was the first one since Sync. So a batch of such calls failed at the second. PostgreSQL 15 runs it.

**Cause:** One flag stood both for a Query message with several statements, which forbids the `COMMIT`, and for the earlier statements of a pipeline, which do not.

**Fix:** `TransactionBlock` distinguishes the two. As in PostgreSQL, the routine commits or undoes the earlier statements too. After such a commit, 25000 replaces the retryable errors until Sync.

**Cost:** None.

**Tests:** tests/integration/protocol/test_pipelined_commits.py.

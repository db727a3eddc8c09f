# An autocommit write beside a swap of table names gets 08007 or 40P01

**Found by:** an independent model run that tested schema changes.

**Symptom:** Three sessions repeat `UPDATE t SET n = n + 1 RETURNING *` while another swaps the names of `t` and `b` in one
transaction. Without any fault, about 5% of the updates get 40P01, and in some runs 2% get 08007 although they have committed.
No write is lost or doubled. PostgreSQL gives neither error.

**Cause:** Both causes come from reading the code, and neither is confirmed.

- 08007: a lock announcement can give the session a lock holder while its committing request is in flight. `run_query` then
  calls `verify_advisory_locks` after the commit, and the shard no longer knows the transaction.
- 40P01: a request without an undo mark that fails with a stale plan keeps its lock on the old table. The new plan waits for the
  other table, which the next swap holds while it waits for the first.

**Fix:** `run_query` skips the verification after a commit. A request commits only if the session has no lock holder when it is sent,
so there is nothing to verify. The effect is unconfirmed: the unchanged binary gave no 08007 in about 8,400 updates, nor in a later run.
The 40P01 is open, and no fix was attempted.

**Tests:** tests/reproductions/concurrency/test_table_swaps.py, as expected failures. Only the case for 40P01 has been seen to fail.

# An autocommit write beside a swap of table names gets 08007 or 40P01

**Found by:** an independent model run that tested schema changes.

**Symptom:** Three sessions repeat `UPDATE t SET n = n + 1 RETURNING *` while another swaps the names of `t` and `b` in one
transaction. Without any fault, about 5% of the updates get 40P01, and in some runs 2% get 08007 although they have committed.
No write is lost or doubled. PostgreSQL gives neither error.

**Cause:** That of 08007 comes from reading the code, and is not confirmed.

- 08007: a lock announcement can give the session a lock holder while its committing request is in flight. `run_query` then
  calls `verify_advisory_locks` after the commit, and the shard no longer knows the transaction.
- 40P01: a statement that has waited for a table keeps its `ACCESS SHARE` lock although the name now means another table. It waits for
  that one, which the next swap holds while it waits for the first.

**Fix:** `run_query` skips the verification after a commit. A request commits only if the session has no lock holder when it is sent,
so there is nothing to verify. The effect is unconfirmed: the unchanged binary gave no 08007 in about 8,400 updates, nor in a later run.
As in PostgreSQL, a statement releases its new locks if one of the relations has lost its name.

**Tests:** tests/integration/schema_changes/test_table_swaps.py. `test_waiter_releases_renamed_table` fails without the fix. The load
of the first report gave no error in 7,800 updates with the fix, but on three cores also none in 6,400 without it, so
another cause is possible.

# `LOCK TABLE` in a trigger waited for its own statement

**Found by:** an independent model run that tested the transaction core.

**Symptom:** One session hung, beyond `lock_timeout`, in the modes from `SHARE` to `EXCLUSIVE`.

**Cause:** The lock waits until no coordinator reports a running statement on the table, and the session reported its
own.

**Fix:** The announcing session reports none of its statements.

**Cost:** None.

**Tests:** `test_trigger_locks_its_own_table` in tests/integration/locks/test_write_table_locks.py.

# A deferred trigger after LOCK TABLE saw later commits

**Found by:** an independent model run that read the code of transactions. It then reproduced beside PostgreSQL.

**Symptom:** Under `REPEATABLE READ`, a query of several statements ended with `LOCK TABLE`. The first statement of its first deferred trigger read a commit from after the snapshot.

**Cause:** `LOCK TABLE` and some index builds run under `READ COMMITTED` until their statement ends, and an implicit transaction commits before that.

**Fix:** The work before a commit starts with the transaction's own level.

**Cost:** None.

**Tests:** `test_deferred_trigger_keeps_snapshot_after_lock_table`.

# The assignment of an equal key takes another lock than in PostgreSQL

**Found by:** An independent model run that tested the fixes of rechecks and row locks.

**Symptom:** A `REPEATABLE READ` foreign key check gets 40001 after an `UPDATE` with `nextval` that left a unique key unchanged, and none after an upsert that assigned one.
PostgreSQL does the reverse. The first is a regression of [an earlier fix](key-share-ignores-exclusive-update.md).

**Cause:** From the code, the `UPDATE` chooses its lock before it knows the value, and the upsert by the value.

**Fix:** The `UPDATE` [corrects its lock](../row-identity.md#the-lock-mode-of-an-update), and the upsert chooses by the assigned columns.

**Tests:** `test_unchanged_key_has_other_lock_mode`.

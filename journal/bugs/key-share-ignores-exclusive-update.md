# REPEATABLE READ's FOR KEY SHARE ignored an update under FOR UPDATE

**Found by:** an independent model run that compared schedules of two sessions with PostgreSQL 15.

**Symptom:** After the snapshot, another transaction locked an order `FOR UPDATE` and updated it. `FOR KEY SHARE` and
the foreign key check of a new payment succeeded, where PostgreSQL gives 40001. The order's key was unchanged.

**Cause:** Only READ COMMITTED consulted the primary's history of writes under the `UPDATE` lock.

**Fix:** Every isolation level does. That alone also gave 40001 if the writer took the lock after its update, so a
write now records whether it precedes the lock.

**Cost:** Such transactions get 40001, as in PostgreSQL.

**Later:** After about 1,000 such writes on the shard, a spilled writer or a change of primary, the lock still
succeeded. The [version header](../row-identity.md#identity-in-the-version-header) has replaced the history.

**Tests:** `test_key_share_ignores_exclusive_update`, and `test_key_share_ignores_evicted_update`.

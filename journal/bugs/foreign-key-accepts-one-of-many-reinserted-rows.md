# A foreign key check accepted one of many reinserted rows

**Found by:** An independent model run that tested the fixes of rechecks and row locks.

**Symptom:** After a `REPEATABLE READ` snapshot, 1,500 orders were deleted and inserted again. A payment then attached to the new order with the same id. PostgreSQL gives 40001.

**Cause:** The history of key changes was incomplete, which only `READ COMMITTED` tested.

**Fix:** Every level tests it, so a row that was merely updated in such a period gives 40001 too.

**Later:** The check still succeeded directly after the large `INSERT` is acknowledged, before that has released its locks. From the code, its changes enter the history only then,
and its locks do not conflict with `KEY SHARE`.

**Tests:** `test_foreign_key_accepts_one_of_many_reinserted_rows`.

**Cost:** Another model run got that needless 40001 after 700 key changes, and after one key change and a shard move.
The [version header](../row-identity.md#identity-in-the-version-header) has fixed both (`test_foreign_key_fails_after_unrelated_key_changes`).

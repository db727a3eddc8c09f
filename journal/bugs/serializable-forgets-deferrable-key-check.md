# SERIALIZABLE forgot a deferrable unique check after ROLLBACK TO

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** A transaction probed a `UNIQUE DEFERRABLE` key with an `INSERT` that it rolled back. It then committed a
write skew with a transaction that inserted that key. Release 0.2 does the same.

**Cause:** The check reads under READ COMMITTED and relies on its locks, which the rollback releases.

**Fix:** After a savepoint, the check is repeated at the transaction's snapshot, which adds its keys to the read set.
A duplicate that only this snapshot has gives 40001.

**Cost:** Such checks take twice as long.

**Tests:** `test_serializable_forgets_deferrable_key_check` and `test_repeated_key_check_reports_no_deleted_key`.
